"""A relay process of the proxy. It runs every stream that its nodes send, in the order sent.

Standard input is a socket. A message with two descriptors is a new stream from the acceptor, and
a message without any is the launcher's notice that the link state has changed.
"""

import json
import select
import socket
import struct
import sys

from splitserve.cluster.event_loop import EventLoop
from splitserve.cluster.link_state import LinkState
from splitserve.cluster.stream import Peer, Stream

_NODE_PAIR = struct.Struct("II")


def send_stream(channel: socket.socket, sender: Peer, receiver: Peer) -> None:
    descriptors = [sender.connection.fileno(), receiver.connection.fileno()]
    socket.send_fds(channel, [_NODE_PAIR.pack(sender.node, receiver.node)], descriptors)


class Relay:
    def __init__(self, loop: EventLoop, links: LinkState, channel: socket.socket) -> None:
        self._loop = loop
        self._links = links
        self._channel = channel
        self._streams: set[Stream] = set()
        loop.watch_socket(channel, select.EPOLLIN, self._read_message)

    def _read_message(self) -> None:
        message, descriptors, _, _ = socket.recv_fds(self._channel, _NODE_PAIR.size, 2)
        if not message:
            sys.exit()
        if not descriptors:
            for stream in list(self._streams):
                stream.handle_state_change()
            return
        sender, receiver = (
            Peer(socket.socket(fileno=descriptor), node)
            for descriptor, node in zip(descriptors, _NODE_PAIR.unpack(message), strict=True)
        )
        stream = Stream(self._loop, self._links, sender, receiver, self._streams.remove)
        self._streams.add(stream)
        stream.handle_state_change()


def main() -> None:
    state_descriptor, node_count, is_polling = json.loads(sys.argv[1])
    loop = EventLoop(is_polling=is_polling)
    Relay(loop, LinkState(state_descriptor, node_count), socket.socket(fileno=sys.stdin.fileno()))
    loop.run_forever()


if __name__ == "__main__":
    main()
