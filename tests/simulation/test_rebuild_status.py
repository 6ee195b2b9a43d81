from tests.simulation.harness import RecordingGateway, create_world


def test_cluster_is_not_healthy_while_a_session_waits_for_its_kv():
    world = create_world(copy_count=1)
    gateway = RecordingGateway(world)
    for channel in range(3):
        gateway.open_session(channel)
    world.wait_until(lambda: len(gateway.token_times) == 3, "a session has no token")
    world.kill_worker(0, downtime_s=0.5)
    world.engine.run_for(0.4)
    gateway.token_times.clear()
    reasons = set()
    while (status := world.leader.core.get_status()).state != "healthy":
        reasons.add(status.reason)
        world.engine.run_for(0.005)
    world.engine.run_for(0.1)  # For the last step of the rebuild, and its commit.
    assert len(gateway.token_times) == 3
    assert any("is being rebuilt" in reason for reason in reasons)
