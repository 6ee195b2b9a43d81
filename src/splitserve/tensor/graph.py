"""The graph format: a list of generic ops in static single assignment form.

Op `i` defines value `i`, a float32 matrix with one row per batch row, and names its operands by
their indices. Op 0 is `Input` or `Embedding`. The last value is the graph's output.
"""

import decimal
from collections.abc import Sequence

import blake3
import msgspec

from splitserve.tensor.layout import WeightType

GRAPH_VERSION = 1

_OPERAND_FIELDS = {"source", "query", "key", "value", "gate", "up", "left", "right", "logits"}


class Weight(msgspec.Struct, frozen=True, array_like=True, forbid_unknown_fields=True):
    """A region of a buffer, in the format of `layout.pack_weight`. A vector has one column."""

    buffer: str
    offset: int  # A multiple of `layout.WEIGHT_ALIGNMENT`.
    type: WeightType
    row_count: int
    column_count: int = 1


class _Op(msgspec.Struct, array_like=True, tag=True, forbid_unknown_fields=True):
    @property
    def operands(self) -> list[int]:
        """The indices of the values that the op reads, in field order."""
        return [getattr(self, name) for name in self.__struct_fields__ if name in _OPERAND_FIELDS]


class Input(_Op):
    """The batch's inputs, which are float32 rows."""

    width: int


class Embedding(_Op):
    """The rows of `weight` that the batch's inputs, which are token ids, select."""

    weight: Weight


class RmsNorm(_Op):
    """`source / sqrt(mean(source ** 2) + epsilon) * weight`."""

    source: int
    weight: Weight
    epsilon: float


class Matmul(_Op):
    """`source @ weight.T + bias`."""

    source: int
    weight: Weight
    bias: Weight | None = None


class Rope(_Op):
    """Rotary position embedding of heads of size `2 * len(frequencies)`.

    Elements `i` and `i + len(frequencies)` of a head rotate by `position * frequencies[i]` radians.
    """

    source: int
    frequencies: tuple[float, ...]


class Attention(_Op):
    """Store `key` and `value` in `layer` of the KV pool, then run causal grouped-query attention.

    The pool's layout gives the head size. Scores are scaled by `1 / sqrt(head_size)`.
    """

    query: int
    key: int
    value: int
    layer: int


class SwiGlu(_Op):
    """`gate * sigmoid(gate) * up`."""

    gate: int
    up: int


class Add(_Op):
    left: int
    right: int


class SelectRows(_Op):
    """The batch's `output_rows` of `source`. `Rope` and `Attention` cannot use such a value."""

    source: int


class Sample(_Op):
    """One int32 token id per output row, then any log probabilities: see `tensor.sampling`.

    It must be the last op, and follow a `SelectRows`.
    """

    logits: int
    vocabulary: bytes = b""  # From `grammar.encode_vocabulary`. Constrained rows need it.


Op = Input | Embedding | RmsNorm | Matmul | Rope | Attention | SwiGlu | Add | SelectRows | Sample


class Graph(msgspec.Struct, forbid_unknown_fields=True):
    ops: list[Op] = msgspec.field(default_factory=list)
    version: int = GRAPH_VERSION

    def add_op(self, op: Op) -> int:
        """Append `op` and return the index of its value."""
        self.ops.append(op)
        return len(self.ops) - 1


def link_graphs(graphs: Sequence[Graph]) -> Graph:
    """Return one graph in which each graph's output replaces op 0 of the next."""
    linked = Graph(list(graphs[0].ops))
    for graph in graphs[1:]:
        offset = len(linked.ops) - 1
        for op in graph.ops[1:]:
            names = _OPERAND_FIELDS.intersection(op.__struct_fields__)
            operands = {name: getattr(op, name) + offset for name in names}
            linked.add_op(msgspec.structs.replace(op, **operands))
    return linked


def encode_graph(graph: Graph) -> bytes:
    return msgspec.msgpack.encode(graph)


def hash_graph(encoded_graph: bytes) -> str:
    """Return the digest under which a device registers the graph."""
    return blake3.blake3(encoded_graph).hexdigest()


def compute_rope_frequencies(head_size: int, base: float) -> tuple[float, ...]:
    """Return `base ** (-2 * i / head_size)`, with the same bits on every machine.

    The C library's `pow` differs between platforms; `decimal` rounds `ln` and `exp` correctly.
    Scaling the result with `+ - * /` keeps it reproducible.
    """
    with decimal.localcontext(decimal.Context(prec=34, rounding=decimal.ROUND_HALF_EVEN)):
        logarithm = decimal.Decimal(base).ln()
        return tuple(float((-i * logarithm / head_size).exp()) for i in range(0, head_size, 2))
