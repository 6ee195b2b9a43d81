import contextlib
import os
import random
import select
import socket
import time

import pytest

from splitserve.cluster.link_state import Direction, LinkState
from splitserve.cluster.packet_loss import MIN_RETRANSMISSION_TIMEOUT_S, Packet, apply_packet_loss
from splitserve.cluster.ports import HOST
from splitserve.cluster.socket_owner import find_inode, scan_inode
from tests.cluster.network_fixture import NetworkFixture, measure_transfers, receive_bytes

SILENCE_S = 0.2


@pytest.fixture(params=[1, 3], ids=["one_relay", "three_relays"])
def nodes(request):
    with NetworkFixture(3, request.param) as fixture:
        yield fixture
        fixture.network.check_processes()


def assert_delivered(sender, receiver):
    sender.sendall(b"ping")
    assert receive_bytes(receiver, 4) == b"ping"


def assert_silent(*connections):
    assert select.select(connections, [], [], SILENCE_S)[0] == []


def assert_closed(connection):
    with contextlib.suppress(ConnectionResetError):
        assert connection.recv(1) == b""


def fill_buffers(sender):
    """Send until backpressure stops `sender`. Return the byte count."""
    byte_count = 0
    while select.select([], [sender], [], SILENCE_S)[1]:
        byte_count += sender.send(bytes(2**16))
        assert byte_count < 64 * 2**20, "the proxy buffers without a bound"
    return byte_count


def test_bytes_and_half_close_are_relayed(nodes):
    client, server = nodes.connect_nodes(0, 1)
    measure_transfers([(client, server), (server, client)], 3_000_000)
    client.sendall(b"last")
    client.shutdown(socket.SHUT_WR)
    assert receive_bytes(server, 4) == b"last"
    assert_closed(server)
    assert_delivered(server, client)


@pytest.mark.parametrize("direction", Direction)
def test_all_connections_of_a_node_share_its_cap(nodes, direction):
    # Node 0 opens one connection and accepts the other.
    pairs = [nodes.connect_nodes(0, 1), nodes.connect_nodes(2, 0)[::-1]]
    if direction == Direction.INGRESS:
        pairs = [pair[::-1] for pair in pairs]
    nodes.network.set_link_rate(0, 8_000_000)
    time.sleep(0.1)  # An idle link must not accumulate a burst allowance.
    assert measure_transfers(pairs, 200_000) >= 0.4


def test_transfer_between_capped_nodes_takes_its_time_once(nodes):
    pair = nodes.connect_nodes(0, 1)
    for node in (0, 1):
        nodes.network.set_link_rate(node, 8_000)
    assert 1 <= measure_transfers([pair, pair[::-1]], 1000) < 2


def test_delay_applies_to_what_its_node_sends(nodes):
    pair = nodes.connect_nodes(0, 1)
    nodes.network.set_impairment(0, (300, 400), loss_percent=0)
    assert measure_transfers([pair], 100) >= 0.3
    nodes.network.set_impairment(0, (10_000, 10_000), loss_percent=0)
    assert measure_transfers([pair[::-1]], 100) < 10


def test_loss_delays_bytes_and_keeps_their_order(nodes):
    pair = nodes.connect_nodes(0, 1)
    nodes.network.set_impairment(0, (0, 0), loss_percent=10)
    measure_transfers([pair], 500_000)
    assert any(measure_transfers([pair], 100) >= MIN_RETRANSMISSION_TIMEOUT_S for _ in range(500))


def test_later_packet_triggers_a_fast_retransmission():
    lost, later = Packet(due_at=1.2, is_lost=True), Packet(due_at=1.01)
    apply_packet_loss(later, [lost], 0, random.Random(0))
    assert (lost.due_at, later.due_at) == (pytest.approx(1.012), 1.01)


def test_small_frame_waits_behind_an_earlier_large_frame(nodes):
    first_sender, first_receiver = nodes.connect_nodes(0, 1)
    second_pair = nodes.connect_nodes(0, 1)
    nodes.network.set_link_rate(0, 160_000)
    started_at = time.monotonic()
    first_sender.sendall(bytes(10_000))
    time.sleep(0.1)
    assert_delivered(*second_pair)
    assert time.monotonic() - started_at >= 0.5
    receive_bytes(first_receiver, 10_000)


@pytest.mark.parametrize("is_isolated", [False, True], ids=["frozen", "isolated"])
def test_blocked_receiver_delays_only_its_own_connection(nodes, is_isolated):
    sender, blocked_receiver = nodes.connect_nodes(0, 1)
    other_pair = nodes.connect_nodes(0, 2)
    nodes.network.set_link_rate(0, 400_000_000)
    nodes.network.set_faults(isolated={1} if is_isolated else ())
    byte_count = fill_buffers(sender)
    measure_transfers([other_pair], 500_000)
    nodes.network.set_faults()
    assert receive_bytes(blocked_receiver, byte_count) == bytes(byte_count)


@pytest.mark.parametrize("isolated_node", [0, 1], ids=["client", "server"])
def test_isolation_holds_bytes_and_closes_until_it_ends(nodes, isolated_node):
    client, server = nodes.connect_nodes(0, 1)
    nodes.network.set_faults(isolated={isolated_node})
    client.sendall(b"request")
    server.sendall(b"reply")
    server.shutdown(socket.SHUT_WR)
    assert_silent(client, server)
    assert_delivered(*nodes.connect_nodes(1 - isolated_node, 2))
    nodes.network.set_faults()
    assert receive_bytes(server, 7) == b"request"
    assert receive_bytes(client, 5) == b"reply"
    assert_closed(client)


def test_isolation_defers_new_connections_and_drops_abandoned_ones(nodes):
    nodes.network.set_faults(isolated={0})
    abandoned_client, client = nodes.open_client(0, 1), nodes.open_client(0, 1)
    abandoned_client.shutdown(socket.SHUT_WR)
    assert_closed(abandoned_client)
    assert_silent(client, nodes.servers[1])
    nodes.network.set_faults()
    assert_delivered(client, nodes.accept_client(1))


def test_isolation_hides_a_crash(nodes):
    client, server = nodes.connect_nodes(0, 1)
    nodes.network.set_faults(isolated={1})
    server.close()
    nodes.network.set_process_group(1, 0)
    client.sendall(b"request")
    assert_silent(client)
    nodes.network.set_faults()
    assert_closed(client)


def test_cut_link_silences_one_direction_of_every_connection(nodes):
    pairs = [nodes.connect_nodes(0, 1), nodes.connect_nodes(1, 0)[::-1]]
    nodes.network.set_faults(cut_links={(0, 1)})
    for sender, receiver in pairs:
        sender.sendall(b"held")
        assert_delivered(receiver, sender)
    assert_silent(*(receiver for _, receiver in pairs))
    assert_delivered(*nodes.connect_nodes(0, 2))
    nodes.network.set_faults()
    assert [receive_bytes(receiver, 4) for _, receiver in pairs] == [b"held", b"held"]


def test_corruption_changes_only_what_the_node_sends(nodes):
    pairs = [nodes.connect_nodes(0, 1), nodes.connect_nodes(2, 0)[::-1]]
    nodes.network.set_faults(corrupted={0})
    for sender, receiver in pairs:
        sender.sendall(bytes(100))
        assert receive_bytes(receiver, 100) != bytes(100)
        assert_delivered(receiver, sender)
    nodes.network.set_faults()
    assert_delivered(*pairs[0])


def test_crash_closes_connections_without_draining_their_backlog(nodes):
    client, server = nodes.connect_nodes(0, 1)
    nodes.network.set_link_rate(0, 8)
    client.sendall(bytes(10_000))
    nodes.network.set_process_group(0, 0)
    assert_closed(server)


def test_connection_to_a_node_that_does_not_listen_is_closed(nodes):
    nodes.servers[1].shutdown(socket.SHUT_RDWR)
    assert_closed(nodes.open_client(0, 1))


def test_client_that_is_not_a_node_is_relayed(nodes):
    nodes.network.set_faults(isolated={0, 2})
    with socket.create_connection(nodes.routes[1].listener.getsockname()) as client:
        assert_delivered(client, nodes.accept_client(1))


def test_link_reservations_are_first_in_first_out():
    links = LinkState(os.memfd_create("links"), 1)
    links.bytes_per_second[0] = 100
    assert links.reserve_link(0, Direction.EGRESS, 10, 200) == (10, 12)
    assert links.reserve_link(0, Direction.EGRESS, 11, 100) == (12, 13)
    assert links.reserve_link(0, Direction.INGRESS, 11, 100) == (11, 12)
    assert links.reserve_link(0, Direction.EGRESS, 20, 100) == (20, 21)
    os.close(links.descriptor)


@pytest.mark.parametrize("get_inode", [find_inode, scan_inode])
def test_socket_inode_is_found_by_address(get_inode):
    with socket.create_server((HOST, 0)) as server:
        with socket.create_connection(server.getsockname()) as client:
            addresses = client.getsockname(), client.getpeername()
            assert get_inode(*addresses) == os.fstat(client.fileno()).st_ino
        assert get_inode(*addresses) == 0
