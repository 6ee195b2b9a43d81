"""Faults that degrade a worker or a link of a `RoverlakeWorld` without stopping it."""

SETTLING_S = 5  # After this, a degraded node must not be worse than a dead one.


def inject_gray_fault(world, worker_id, fault):
    """`fault` is a kind and its values, such as `slow:3`, `delay:20:50` (ms) or `loss:5` (%)."""
    kind, *texts = fault.split(":")
    values = [float(text) for text in texts]
    worker, network = world.workers[worker_id], world.network
    sender = worker.name
    if kind.startswith("link-"):
        sender = worker.name, world.workers[worker_id + 1].name
    match kind:
        case "none":
            pass
        case "dead":
            worker.is_alive = False
            worker.connection.reset()
        case "slow":
            (worker.slowdown,) = values
        case "delay" | "link-delay":
            network.delay_ranges_s[sender] = values[0] / 1000, values[-1] / 1000
        case "loss" | "link-loss":
            network.loss_probabilities[sender] = values[0] / 100
        case "all-loss":
            for node in (world.leader, *world.workers):
                network.loss_probabilities[node.name] = values[0] / 100
        case _:
            raise ValueError(f"fault {fault!r} has an unknown kind")


def heal_gray_faults(world):
    world.network.delay_ranges_s.clear()
    world.network.loss_probabilities.clear()
    for worker in world.workers:
        worker.slowdown = 1
