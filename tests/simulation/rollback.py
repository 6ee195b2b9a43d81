"""A schedule in which the log loses its latest terms, while the workers keep their KV."""

from splitserve.placement.replication import Replication
from splitserve.protocol.session import GetSession
from tests.simulation.client import SimulatedClient
from tests.simulation.model import generate_reference
from tests.simulation.scenarios import WORKER_FAULTS, disturb_network, kill_coordinator
from tests.simulation.worker import SimulatedWorker
from tests.simulation.world import World


class RestoringWorker(SimulatedWorker):
    """Starts with the full blocks of the `previous` process, as from a checkpoint."""

    def __init__(self, world, worker_id, previous=None):
        super().__init__(world, worker_id)
        self._checkpoints = {}  # By pool handle.
        if previous and (replica := previous.core.replica):
            self._checkpoints[replica.cache.handle] = previous.save_blocks()

    def assign_slot(self, *arguments):
        super().assign_slot(*arguments)
        checkpoints, self._checkpoints = self._checkpoints, {}
        if replica := self.core.replica:
            self.restore_blocks(checkpoints.get(replica.cache.handle, ()))


class ResumingClient(SimulatedClient):
    """Replaces `previous`, and first reads its unfinished session in the log from position 0."""

    def __init__(self, world, index, previous):
        super().__init__(world, index)
        previous.is_alive, self._numbers = False, previous._numbers
        self._unfinished_requests = [
            session.request
            for session in world.log.sessions.values()
            if session.request.session_id.startswith(f"{self.name}.") and not session.finish_reason
        ]

    def start_turn(self):
        if not self._unfinished_requests:
            super().start_turn()
            return
        self.request, self._received = self._unfinished_requests.pop(), []
        self._expected = generate_reference(self.request, self._world.shard_count)
        self._send_session_command(GetSession, True)


def roll_back_log(world, backup):
    world.leader.kill()
    world.store.restore_backup(backup)
    world.restart_standby(min_epoch=1)
    world.clients = [ResumingClient(world, *item) for item in enumerate(world.clients)]


def restart_worker(world, worker, *, has_checkpoint):
    worker.is_alive = False
    previous = worker if has_checkpoint else None
    world.workers[worker.worker_id] = RestoringWorker(world, worker.worker_id, previous)


def restart_random_workers(world):
    """Each worker restarts from its checkpoint or stays live, and some return late."""
    rng = world.rng
    restart_probability = rng.choice([0, 0.5, 1, 1])
    for worker_id, worker in enumerate(world.workers):
        if rng.random() < restart_probability:
            restart_worker(world, worker, has_checkpoint=True)
        world.workers[worker_id].pause_for(rng.choice([0, 0, 0, 2, 3]))


def run_log_rollbacks(seed, replication=Replication.STREAM):
    """Sessions may be lost with the log, but no token may be wrong, and service returns unaided."""
    world = World(seed, replication)
    rng = world.rng
    world.start_clients()
    world.engine.run_for(rng.choice([0, 0.5]))
    backup = world.store.create_backup()
    world.leader.kill()
    for _ in range(rng.randint(1, 2)):
        world.engine.run_for(rng.uniform(1.5, 3))
        roll_back_log(world, backup)
        restart_random_workers(world)
        world.engine.run_for(rng.uniform(1.5, 3.5))
        fault = rng.choice([kill_coordinator, disturb_network, rng.choice(WORKER_FAULTS)])
        fault(world, rng.choice(world.workers), 0.5)
    world.engine.run_for(4)
    world.check_recovery()
    return world


def run_repeated_tags(seed):
    """New sessions get the tags of lost ones while every worker is paused with the old KV."""
    world = World(seed, Replication.STREAM, copy_counts=(1,), group_counts=(1,))
    world.wait_until_healthy()
    backup = world.store.create_backup()
    world.leader.kill()
    world.start_clients()
    world.engine.run_for(2)
    roll_back_log(world, backup)
    for worker in world.workers:
        worker.pause_for(1.5)
    world.engine.run_for(5)
    world.check_recovery()
