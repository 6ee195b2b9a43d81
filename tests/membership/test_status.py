from splitserve.membership import events
from splitserve.membership.status import describe_workers
from splitserve.protocol.scheduler import UpdateMember
from tests.membership.harness import Cluster


def list_states(cluster):
    return [worker.state for worker in describe_workers(cluster.membership)]


def test_worker_is_down_after_an_election_only_once_a_connection_has_failed():
    cluster = Cluster()
    cluster.start_term()
    cluster.send_event(events.WorkerDisconnected(0, "connection refused"))
    assert list_states(cluster) == ["down", "connecting", "connecting", "connecting"]


def test_stopping_worker_is_avoided_but_keeps_its_slot_through_a_reboot():
    def is_draining():
        updates = cluster.list_commands(UpdateMember)
        return [update.is_draining for update in updates if update.worker_id == 0][-1]

    cluster = Cluster(spare_count=1)
    cluster.send_event(events.WorkerStopping(0))
    cluster.run_for(2)
    assert is_draining() and list_states(cluster)[0] == "draining"
    cluster.start_worker(0)
    cluster.run_for(2)
    assert not is_draining() and cluster.get_member_ids() == {0, 1, 2, 3}
