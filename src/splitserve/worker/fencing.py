"""Fencing: which coordinator and which peers a worker accepts."""

from msgspec.structs import replace

from splitserve.protocol.ids import StaleTermError
from splitserve.protocol.worker.connection import AttachScheduler, Configure, Hello, Member
from splitserve.protocol.worker.steps import Step
from splitserve.worker.interface import CommandError, Origin

_UNCONFIGURED = Configure(
    version=0, epoch=0, worker_id=-1, shard_boundaries=(), members=[], replicas=[], successors=[]
)


class FencingState:
    def __init__(self, incarnation: int) -> None:
        self.configuration = _UNCONFIGURED
        self.peers: dict[int, Member] = {}  # By worker id. Empty while this worker is fenced.
        self._kv_pool = ""  # The handle that the coordinator last asked for.
        self._attachment = AttachScheduler(0, 0, "")  # The last one accepted.
        self._is_attached = False  # Whether `_kv_pool` is unchanged since then.
        self._incarnation = incarnation
        self._hello: Hello | None = None
        self._own_member: Member | None = None
        self._peers_by_incarnation: dict[int, Member] = {}

    def accept_hello(self, hello: Hello, *, has_coordinator: bool) -> bool:
        """Return whether the worker left another cluster.

        Raise `CommandError` or `StaleTermError` to refuse.
        """
        previous = self._hello or hello
        is_other_cluster = hello.cluster_id != previous.cluster_id
        if is_other_cluster:
            if has_coordinator:
                raise CommandError(
                    f"cluster_id is {hello.cluster_id!r}, but the worker is in use by a "
                    f"coordinator of cluster {previous.cluster_id!r}"
                )
            self.set_configuration(_UNCONFIGURED)
            self.set_kv_pool("")
        elif (hello.term, hello.nonce) != (previous.term, previous.nonce):
            epoch = max(previous.term, self.configuration.epoch)
            if hello.term <= epoch:
                raise StaleTermError(epoch)
        self._hello = hello
        return is_other_cluster

    def set_kv_pool(self, handle: str) -> None:
        """Another `handle` fences the attached scheduler, even if the old one returns later."""
        self._is_attached &= handle == self._kv_pool
        self._kv_pool = handle

    def accept_scheduler(self, attachment: AttachScheduler) -> bool:
        """Record the scheduler's `attachment`, or return False to refuse it."""
        if not self.is_scheduler_allowed(attachment):
            return False
        self._attachment, self._is_attached = attachment, True
        return True

    def is_scheduler_current(self) -> bool:
        """Return whether the last accepted scheduler still has this worker's term and KV pool."""
        return self._is_attached and self.is_scheduler_allowed(self._attachment)

    def is_scheduler_allowed(self, attachment: AttachScheduler) -> bool:
        """Groups use the same block generations, so a late message must not reach another's KV."""
        term = self._hello.term if self._hello else -1
        expected = AttachScheduler(term, self._incarnation, self._kv_pool, attachment.epoch)
        is_same_role = replace(self._attachment, epoch=attachment.epoch) == attachment
        return attachment == expected and not (
            is_same_role and attachment.epoch < self._attachment.epoch
        )

    def set_configuration(self, configuration: Configure) -> None:
        self.configuration = configuration
        members = {member.worker_id: member for member in configuration.members}
        own_member = members.pop(configuration.worker_id, None)
        is_listed = own_member is not None and own_member.incarnation == self._incarnation
        self._own_member = own_member if is_listed else None
        self.peers = members if is_listed else {}
        self._peers_by_incarnation = {peer.incarnation: peer for peer in self.peers.values()}

    def leave_group(self) -> None:
        """Fence this worker until its next `Configure`, whose version may then be lower."""
        self.set_configuration(replace(self.configuration, version=0, members=[]))

    def find_sender(self, origin: Origin) -> Member | None:
        """Return the peer that sent a frame, or None if either end is fenced."""
        peer = self._peers_by_incarnation.get(origin.incarnation)
        return peer if peer and origin.epoch >= peer.join_epoch else None

    def is_step_allowed(self, step: Step, origin: Origin | None) -> bool:
        """Check the epochs and the route of a step. `origin` is None for the coordinator."""
        member = self._own_member
        route, index = step.route, step.stage_index
        if not (
            member
            and step.epoch >= member.join_epoch
            and 0 <= index < len(route) == len(self.configuration.shard_boundaries) - 1
            and route[index] == member.worker_id
        ):
            return False
        if origin is None:
            return index == 0
        sender = self.find_sender(origin)
        return (
            sender is not None
            and step.epoch >= sender.join_epoch
            and index > 0
            and route[index - 1] == sender.worker_id
        )
