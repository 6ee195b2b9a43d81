"""What the session layer asks its caller to do. Results come back later, as events."""

from dataclasses import dataclass

from splitserve.protocol.scheduler import GroupCommand
from splitserve.protocol.session import ToGateway


@dataclass(slots=True)
class SendToGateway:
    gateway_id: int
    message: ToGateway


@dataclass(slots=True)
class SendGroupCommand:
    index: int
    command: GroupCommand


@dataclass(slots=True)
class LoadSession:
    """Read a session from the token log, by its id."""

    session_id: str


@dataclass(slots=True)
class LoadTags:
    """Read sessions from the token log, by their tags."""

    tags: list[int]


@dataclass(slots=True)
class CheckTags:
    """Report those of `tags` that the token log lacks as expired."""

    tags: list[int]


SessionEffect = SendToGateway | SendGroupCommand | LoadSession | LoadTags | CheckTags
