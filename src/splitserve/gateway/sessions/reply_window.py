"""Flow control for a coordinator's snapshots, which share a connection with every token."""

import asyncio
from collections.abc import Callable

from splitserve.gateway.limits.semaphore import FairSemaphore, Permit
from splitserve.protocol.session import LOGPROB_PAGE_SIZE

WINDOW_SIZE = 48 * 2**20  # Well below the write buffer at which a coordinator disconnects.
TENANT_WINDOW_SIZE = 16 * 2**20
ABANDONED_REPLY_TIMEOUT_S = 1.0

_ENCODED_TOKEN_SIZE = 5


class ReplyWindow:
    """Delays a request while the replies to earlier ones could fill the window."""

    def __init__(self) -> None:
        self._semaphore = FairSemaphore(WINDOW_SIZE, TENANT_WINDOW_SIZE)
        self._permits: dict[int, Permit] = {}  # By channel.

    def send_request(
        self, channel: int, tenant: str, reply_size: int, send: Callable[[], None]
    ) -> None:
        if reply_size:
            self._permits[channel] = self._semaphore.request_permit(tenant, reply_size, send)
        else:
            send()

    def release_channel(self, channel: int) -> None:
        if channel in self._permits:
            self._semaphore.release_permit(self._permits.pop(channel))

    def abandon_request(self, channel: int) -> None:
        """Stop waiting for a request's reply.

        The reply to a request that was sent may be in transit, or may never come.
        """
        if channel in self._permits and self._permits[channel].is_granted:
            loop = asyncio.get_running_loop()
            loop.call_later(ABANDONED_REPLY_TIMEOUT_S, self.release_channel, channel)
        else:
            self.release_channel(channel)


def estimate_snapshot_size(context_length: int) -> int:
    return context_length * _ENCODED_TOKEN_SIZE + LOGPROB_PAGE_SIZE
