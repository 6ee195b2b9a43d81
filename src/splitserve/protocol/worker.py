"""Messages between a coordinator and a worker.

A request gets one reply or a `RemoteError`. The other messages are one-way and may be lost.
"""

import time
from array import array
from collections.abc import Iterable
from enum import IntEnum
from typing import Annotated

import msgspec
import numpy as np

from splitserve.protocol.ids import MAX_REPORTED_EPOCH
from splitserve.protocol.message import Message
from splitserve.protocol.nodes import NodeDescription
from splitserve.tensor.device import KvLayout

NO_BLOCK = -1
TRACE_DIGEST_SIZE = 8
BLOCK_KEY_SIZE = 32

Route = tuple[int, ...]  # One worker id per shard.
LayerRange = tuple[int, int]  # The start and the stop of consecutive layers of the model.
Unsigned = Annotated[int, msgspec.Meta(ge=0)]
LayerIndex = Annotated[int, msgspec.Meta(ge=0, lt=2**15)]


class Record(msgspec.Struct, array_like=True, frozen=True, gc=False):
    pass


def pack_records(records: Iterable[tuple[int, ...]], dtype: np.dtype[np.void]) -> bytes:
    """Encode the records that come one per row. Compiled code reads them without decoding."""
    return np.fromiter(records, dtype).tobytes()


# Device commands: requests that are safe to repeat. The reply is `Done` unless one is named.


class Done(Message):
    pass


class CheckLiveness(Message):
    """Answered at once and without a `Hello`, so a standby coordinator can probe a worker."""


class Hello(Message):
    """Make this connection the control connection. The reply is `WorkerInfo` or `TermRefused`."""

    cluster_id: str
    term: int  # The epoch at which the coordinator was elected.
    nonce: int = 0  # Random per election, because a log that was rolled back repeats terms.


class TermRefused(Message):
    """The worker has seen another coordinator reach `epoch`, which `Hello.term` must exceed."""

    epoch: Annotated[int, msgspec.Meta(le=MAX_REPORTED_EPOCH)]


class AttachScheduler(Message):
    """Make this connection the one for `ControlMessage`s and `WorkerEvent`s.

    The worker accepts it, and each later message on it, only while the first three fields
    match, and no scheduler with a later `epoch` has attached.
    """

    term: int  # Of the latest `Hello`.
    incarnation: int
    kv_pool: str  # The handle of the latest `SetKvPool`, which differs between groups.
    epoch: int = 0  # At which the scheduler started.


class Stopping(Message):
    """Repeated on the control connection after SIGTERM. The worker exits once it gets no steps."""


class WorkerInfo(Message):
    incarnation: int  # Random per process.
    memory_limit: int
    memory_used: int
    self_test_digest: str
    buffers: dict[str, int]
    kv_pool: str | None
    defined_layer_count: int  # Of `kv_pool`.
    is_loaded: bool  # It has an assignment, and `AwaitLayers` would complete at once.
    defect: str | None = None  # As in `Report`.
    failure_domain: str = ""  # Workers in one domain may fail together.
    speed: Annotated[float, msgspec.Meta(gt=0, le=1e12)] = 1.0  # Relative to other workers.
    kv_layout: KvLayout | None = None  # Of `kv_pool`. Peers may have other block counts.


class AllocateBuffer(Message):
    handle: str
    size: int


class FreeBuffer(Message):
    handle: str


class SetTensor(Message):
    handle: str
    offset: int
    data: bytes


class GetTensor(Message):
    """The reply is `Data`."""

    handle: str
    offset: int
    size: int


class Data(Message):
    data: bytes
    replied_at: float = msgspec.field(default_factory=time.monotonic)  # For the reader's pacer.


class CopyTensor(Message):
    """Sent to the worker that holds `target`. It pulls the data, so no peer can write to it."""

    source: str
    source_offset: int
    target: str
    target_offset: int
    size: int
    peer: int | None = None  # The member that holds `source`; None for this worker.


class LoadBlob(Message):
    """Put a blob in the disk cache and, unless `handle` is None, in a buffer.

    The worker tries its cache, then sends `ReadBlob` to `peers`, then to the coordinator.
    """

    digest: str  # BLAKE3, hexadecimal.
    size: int
    handle: str | None
    offset: int = 0
    peers: tuple[str, ...] = ()  # Addresses, in order of preference.


class ReadBlob(Message):
    """A worker's request to a peer or to the coordinator.

    The reply is `Data`, which is empty if the peer is still loading and lacks the range so far.
    """

    digest: str
    offset: int
    size: int


class SetKvPool(Message):
    """Replace the KV pool and its layers, unless it has this handle and layout.

    The layout covers the whole model, and only assigned layers take memory. None frees the pool.
    """

    handle: str
    layout: KvLayout | None


class BlobSpec(Record, frozen=True):
    digest: str
    size: Unsigned


class BufferSpec(Record, frozen=True):
    handle: str  # Equal handles mean equal contents, so layers can share a buffer.
    blobs: tuple[BlobSpec, ...]  # The contents, in order.

    @property
    def size(self) -> int:
        return sum(blob.size for blob in self.blobs)


class DefineLayer(Message):
    """Describe a layer of the KV pool, so that the worker can load it whenever it is assigned."""

    layer: int
    encoded_graph: bytes
    buffers: tuple[BufferSpec, ...]


class AwaitLayers(Message):
    """The reply is `LoadProgress`, as soon as the served layers are in memory or make progress."""


class LoadProgress(Message):
    is_complete: bool
    missing_bytes: Unsigned  # Of the served layers' weights.


# Membership


class Member(Record, frozen=True):
    """A peer's frame is accepted only from this incarnation, at `join_epoch` or later."""

    worker_id: int
    address: str
    incarnation: int
    join_epoch: int


class KvTarget(Record, frozen=True):
    """A member that hosts `layers`, and so receives the KV that others compute for them."""

    worker_id: int
    layers: LayerRange


class Configure(Message):
    """The worker's role. Ignored unless `version` exceeds the last one, which spans terms."""

    version: int
    epoch: int
    worker_id: int
    shard_boundaries: tuple[LayerIndex, ...]  # The first layer of each shard, then the layer count.
    members: list[Member]  # The worker's group, with the worker itself unless it is fenced.
    replicas: list[KvTarget]
    successors: list[int]  # The members to which it may have to forward a step.


class AssignLayers(Message):
    """The layers that the worker hosts. It erases the KV of all others.

    The longest prefix of `served + backups` that fits is kept in memory, and the rest on disk.
    Loading `served` preempts all other disk work. A step may use any layer that is in memory.
    """

    version: int  # Ignored if lower than the last one for this KV pool.
    served: list[int]
    backups: list[int] = msgspec.field(default_factory=list)
    # By layer, as `LoadBlob.peers`.
    blob_sources: dict[int, tuple[str, ...]] = msgspec.field(default_factory=dict)


class Residency(IntEnum):
    """Where a layer is. In every state but `NONE`, it accepts and reports KV."""

    NONE = 0
    STAGING = 1  # The worker lacks some of its weights.
    DISK = 2
    LOADING = 3  # From the worker's own disk.
    MEMORY = 4  # It runs steps, and its KV can be fetched.


# Steps and KV blocks


class BlockHeader(Record, frozen=True):
    """The immutable identity of one use of a block.

    Parent links replace block tables: a row names only the block that it writes.
    """

    block: int
    generation: int  # Unique, and larger with each allocation, across terms too. 0 is unused.
    parent: int  # The block with the preceding tokens, or NO_BLOCK.
    parent_generation: int
    # These two are opaque to the worker. A new coordinator finds the block's session by the first,
    # and checks by the second that the block holds that session's tokens.
    tag: int
    content_digest: bytes = b""


# Consecutive rows of one sequence within one block.
SEGMENT = np.dtype(
    [
        ("block", "<i4"),
        ("generation", "<i8"),
        ("position", "<i4"),  # Of the first row, counted from the start of the sequence.
        ("row_count", "<i2"),
        ("is_sampled", "u1"),  # Whether the last row has an output.
    ]
)


class SamplingDelta(Record, frozen=True):
    """A long sampling record, which the route's last worker caches under `key`."""

    key: int
    base_key: int | None  # The cached record that this one extends and replaces.
    data: bytes  # The bytes to append or, without a base, the whole record compressed by zlib.


class ConstraintDelta(Record, frozen=True):
    """Generated tokens for the grammar state that the route's last worker caches under `key`."""

    key: int
    position: int  # Of the first of `token_ids`.
    token_ids: bytes  # int32. The input of a chained row is absent: the worker has sampled it.
    grammar: bytes | None = None  # Compressed by zlib. It starts a new state at `position`.


class MaskStatus(IntEnum):
    """Why a constrained row was sampled without its mask, which makes its output invalid."""

    PENDING = -1  # The row is repeated.
    UNKNOWN = -2  # The row is repeated with its grammar and all generated tokens.
    FAILED = -3  # The grammar exceeded a resource limit or allows no token.


class Step(Message, omit_defaults=True):
    """A micro-batch. Each worker on `route` replaces `inputs` with its output and forwards it.

    A worker runs consecutive shards as one stage, and may have several stages on a route. A segment
    may depend on an earlier segment of the same step.

    Unless `trace` is None, each stage appends one digest of TRACE_DIGEST_SIZE bytes per sampled
    segment: of its output for that segment's last row, or of the token id.
    """

    step_id: int
    epoch: int  # A worker drops a step from before its own or its sender's `join_epoch`.
    route: tuple[int, ...]
    headers: list[BlockHeader]  # For the segments that start at the beginning of their block.
    segments: bytes  # Packed SEGMENT records.
    sampling: list[bytes | SamplingDelta]  # Encoded `SamplingParams` for each sampled segment.
    inputs: bytes
    trace: bytes | None = None
    is_chainable: bool = False  # The last worker sends the token ids to the first one too.
    # By index in `sampling`.
    constraints: dict[int, ConstraintDelta] = msgspec.field(default_factory=dict)
    stage_index: int = 0  # The index in `route` of the first shard that the receiver runs.


class StepResult(Message, omit_defaults=True):
    """From the last worker of the route."""

    step_id: int
    epoch: int  # Of the step.
    outputs: bytes  # One int32 token id per sampled segment.
    trace: bytes | None = None  # Digests, as [hop][output], if the step had a trace.
    logprobs: bytes | None = None  # Of the sampled segments that request them, concatenated.
    # For each of `Step.constraints`: the position whose mask was applied, or a `MaskStatus`.
    mask_positions: dict[int, int] = msgspec.field(default_factory=dict)

    def has_output(self, index: int, position: int) -> bool:
        """Return whether output `index` is the token that follows `position`.

        A chained step that runs twice can repeat a row in only one of the runs, so the sender and
        the receiver of a result may disagree on the position of a constrained row.
        """
        return self.mask_positions.get(index, position) == position


class ChainedStep(Message):
    """A step that waits for the outputs of earlier steps of the same route and epoch.

    The first worker starts it when the last worker has sent them all. This is only a hint: the
    coordinator also sends the complete step, and the worker runs whichever is ready first.
    """

    step: Step
    # By the id of each awaited step: the index of its output that a row of `step` takes as input.
    sources: dict[int, dict[int, int]]

    def apply_result(self, result: StepResult) -> "ChainedStep":
        """Return the step with the inputs that `result` provides, and without that source.

        A row whose source output is invalid moves back by one position, and so repeats the source
        row. Its placeholder input is that row's token.
        """
        if result.step_id not in self.sources:
            return self
        step, sources = self.step, self.sources.copy()
        if output_indices := sources.pop(result.step_id):
            inputs, token_ids = array("i", step.inputs), array("i", result.outputs)
            for row, output_index in output_indices.items():
                if output_index in result.mask_positions:
                    segments = np.frombuffer(step.segments, SEGMENT).copy()
                    segment = segments[segments["row_count"].cumsum().searchsorted(row, "right")]
                    segment["position"] -= 1
                    if not result.has_output(output_index, segment["position"]):
                        step = msgspec.structs.replace(step, segments=segments.tobytes())
                        continue
                inputs[row] = token_ids[output_index]
            step = msgspec.structs.replace(step, inputs=inputs.tobytes())
        return ChainedStep(step, sources)


class RejectionCode(IntEnum):
    MISSING_KV = 0  # A retry starts from the lengths in `block_states`.
    UNKNOWN_RECORD = 1  # The worker lacks the base of a `SamplingDelta`. A retry sends it whole.
    QUEUE_FULL = 2
    NO_KV_POOL = 3  # The worker can run no step.
    INVALID_STEP = 4  # The cause of these two is either the worker or one of the step's rows.
    DEVICE_ERROR = 5
    LAYER_NOT_IN_MEMORY = 6  # The route is based on an outdated `Report.residency`.


class StepRejected(Message):
    """The worker ran no row of the step."""

    step_id: int
    epoch: int  # Of the step.
    code: RejectionCode
    reason: str
    block_states: bytes  # BLOCK_STATE of every block that failed the check.
    inventory_version: int = 0  # As in `Report`, at the time of `block_states`.


class BlockCopy(Record, frozen=True):
    source: int
    source_generation: int
    token_count: int  # The worker copies fewer if fewer are valid.
    target: BlockHeader


class CopyBlocks(Message):
    """Copy-on-write within one worker. Copies take effect in order, before any later step."""

    copies: list[BlockCopy]


class DropBlocks(Message):
    """Erase each block that has exactly the given generation, and reset it to generation 0."""

    blocks: list[tuple[int, int]]
    # If set, each block refuses that generation and older ones until the next term.
    is_final: bool = True


class FetchBlocks(Message):
    """Pull what the worker lacks of `blocks` in `layers`, in order, paced.

    It replaces every earlier fetch whose layers overlap. `source` must have the layers in memory.
    """

    source: int
    blocks: list[tuple[int, int]]  # (block, generation)
    layers: LayerRange


class Scrub(Message):
    """Verify all weights and full KV blocks and repeat the self-test now, without pacing."""


# The disk tier. Each command is safe to repeat, and is answered by a `TierReply`.


class KeyedBlock(Record, frozen=True):
    header: BlockHeader
    # A digest of all that determines the block's KV. It is opaque to the worker.
    key: Annotated[bytes, msgspec.Meta(min_length=BLOCK_KEY_SIZE, max_length=BLOCK_KEY_SIZE)]


class SaveChain(Message):
    """Store the full pages of `blocks` under their keys, until session `tag` is erased."""

    request_id: int
    tag: Unsigned
    blocks: list[KeyedBlock]


class LoadChain(Message):
    """Fill `blocks` with the stored pages, in order, up to the first key that is missing."""

    request_id: int
    blocks: list[KeyedBlock]


class EraseChains(Message):
    """Erase the blocks that only these sessions have saved. There is no reply if that fails."""

    request_id: int
    tags: list[int]
    lists_tags: bool = False


class TierReply(Message):
    request_id: int
    tags: list[int]  # Of all stored chains, for `lists_tags`.
    block_states: bytes  # BLOCK_STATE of the blocks of a `LoadChain`.
    inventory_version: int  # As in `Report`, at the time of `block_states`.


# Progress

# A block has one record for each run of consecutive hosted layers with the same valid length.
BLOCK_STATE = np.dtype(
    [
        ("block", "<i4"),
        ("generation", "<i8"),
        ("valid_length", "<i2"),
        ("start_layer", "<i2"),
        ("stop_layer", "<i2"),
    ]
)


class Poll(Message):
    """Answered at once with a `Report`, also while a step runs."""

    poll_id: int
    since: int  # The last `Report.inventory_version` received; 0 asks for the whole inventory.
    probe: list[int]  # Members to ping, which then list this worker in `Report.probed_by`.
    is_inventory: bool = False  # Implied if `since` is 0. It asks for the headers too.


class FinishedStep(Record, frozen=True):
    step_id: int
    row_count: int
    duration_us: Unsigned  # On the device, without the time in the queue.
    age_us: int  # Since it finished.
    wait_us: Unsigned  # From its arrival until the steps before it had finished.
    stage_index: int = 0


class DiskStatus(Record, frozen=True):
    read_rate: Unsigned = 0  # Of recent large reads, in bytes per second; 0 before the first.
    written_bytes: Unsigned = 0  # By this process.


class Report(Message):
    """While a checkpoint is being restored, `inventory_version` is 0 and no block is listed."""

    poll_id: int
    configuration_version: int
    inventory_version: int  # It starts at 1, and grows with each change to any block.
    block_states: bytes  # BLOCK_STATE of the blocks changed after `since`; for 0, of those in use.
    headers: list[BlockHeader] | None  # Those assigned after `since`, for an inventory; else None.
    pending_steps: list[int]  # Received and not finished, oldest first.
    running_us: int  # How long the first pending step has been first.
    running_row_count: int
    finished_steps: list[FinishedStep]  # Since the previous report.
    probed_by: list[int]  # Since the previous report.
    step_count: int
    overrun_count: int  # Steps whose kernels outlasted the emulated step time.
    defect: str | None = None  # Why the worker runs no steps and sends no KV until it restarts.
    disk_problem: str | None = None  # Why its disk lacks KV or weights. The worker still serves.
    disk: DiskStatus = DiskStatus()
    pending_stage_indices: list[int] = msgspec.field(default_factory=list)  # Of `pending_steps`.
    assignment_version: int = 0
    served_layers: list[int] | None = None  # Of that assignment, whenever `headers` is not None.
    residency: bytes = b""  # One `Residency` per layer of the KV pool.
    has_disk_tier: bool = False


DeviceCommand = (
    AllocateBuffer
    | FreeBuffer
    | SetTensor
    | GetTensor
    | CopyTensor
    | LoadBlob
    | SetKvPool
    | DefineLayer
    | AwaitLayers
)
BlockCommand = CopyBlocks | DropBlocks | FetchBlocks
TierCommand = SaveChain | LoadChain | EraseChains
ControlMessage = (
    Configure | AssignLayers | Step | ChainedStep | BlockCommand | Scrub | Poll | TierCommand
)
WorkerEvent = StepResult | StepRejected | Report | TierReply
FromWorker = (
    WorkerEvent
    | WorkerInfo
    | Stopping
    | NodeDescription
    | TermRefused
    | Done
    | Data
    | LoadProgress
    | ReadBlob
)
