"""Intrinsics for groups of 32 quantized columns: decoding, and exact integer dot products.

A decoded group of a panel is a tile of `DECODED_VECTORS`: eight vectors whose lanes each hold four
unsigned quants of a row, then three factors. With `half` as 0 or 1 for each 16 columns, a weight is

    (quant - 32) * factors[half]                   in Q3_K and Q6_K,
    quant * factors[0] - 32 * factors[1 + half]    in Q2_K,
    quant * factors[0] + factors[1]                in the other types.

A group of activations takes `ACTIVATION_BYTES`: 32 int8 quants, their float32 scale, their float32
sum, and for each half the int32 sum times -32, which applies Q6_K's zero point.
"""

from functools import partial, reduce

from llvmlite import ir
from numba.core.types import int64, void

from splitserve.tensor.kernels.compiler import (
    CPU_FEATURES,
    VECTOR,
    Builder,
    Value,
    emit_call,
    intrinsic,
)
from splitserve.tensor.kernels.pointers import I8, I16, I32, I64, emit_prefetch
from splitserve.tensor.kernels.tiles import (
    CONSTANT,
    INT32_VECTOR,
    ROUNDING_BIAS,
    TILE,
    Tile,
    emit_broadcast,
    emit_float16_load,
    emit_fma,
    emit_maximum,
    emit_pointer,
)
from splitserve.tensor.kernels.weights import emit_type_switch
from splitserve.tensor.layout import BLOCK_FORMATS, IQ4_LEVELS, WeightType
from splitserve.tensor.program import ACTIVATION_BYTES, GROUP_COLUMNS, LANES, VECTOR_BYTES

WORD_COUNT = GROUP_COLUMNS // 4
DECODED_VECTORS = WORD_COUNT + 3
Q6_ZERO_POINT = BLOCK_FORMATS[WeightType.Q6_K].zero_point
HAS_VNNI = bool({"avx512vnni", "avxvnni"} & CPU_FEATURES)

_SCALE, _SUM, _HALF_SUMS = 32, 36, 40  # Offsets in a group of activations.
_MAX_QUANT = 127.0
_MIN_MAGNITUDE_BITS = 27 << 23  # 2 ** -100 keeps the inverse scale finite.
_NATIVE_BITS = 512 if "avx512bw" in CPU_FEATURES else 256
_FLOAT, _ZERO = ir.FloatType(), I64(0)


@intrinsic(void, int64, int64)
def quantize_group(builder: Builder, target: Value, source: Value) -> None:
    """A group that holds NaN or infinity gets that as its scale."""

    def store_field(offset: int, value: Value) -> None:
        builder.store(value, emit_pointer(builder, target, I64(offset), value.type), 4)

    def reduce_lanes(operation: str, vector: Value) -> Value:
        return emit_call(builder, f"llvm.vector.reduce.{operation}.v{LANES}i32", I32, vector)

    pointers = (emit_pointer(builder, source, I64(i * VECTOR_BYTES), VECTOR) for i in range(2))
    halves = [builder.load(pointer, align=4) for pointer in pointers]
    magnitudes = INT32_VECTOR(_MIN_MAGNITUDE_BITS)
    for half in halves:
        bits = builder.and_(builder.bitcast(half, INT32_VECTOR), INT32_VECTOR(0x7FFFFFFF))
        magnitudes = emit_call(builder, f"llvm.umax.v{LANES}i32", INT32_VECTOR, magnitudes, bits)
    magnitude = builder.bitcast(reduce_lanes("umax", magnitudes), _FLOAT)
    inverse = emit_broadcast(builder, builder.fdiv(_FLOAT(_MAX_QUANT), magnitude))
    total = I32(0)
    for index, half in enumerate(halves):
        scaled = emit_maximum(builder, builder.fmul(half, inverse), VECTOR(-_MAX_QUANT))
        rounded = builder.fsub(builder.fadd(scaled, VECTOR(ROUNDING_BIAS)), VECTOR(ROUNDING_BIAS))
        quants = builder.fptosi(rounded, INT32_VECTOR)
        half_sum = reduce_lanes("add", quants)
        total = builder.add(total, half_sum)
        store_field(index * LANES, builder.trunc(quants, ir.VectorType(I8, LANES)))
        store_field(_HALF_SUMS + 4 * index, builder.mul(half_sum, I32(-Q6_ZERO_POINT)))
    store_field(_SCALE, builder.fdiv(magnitude, _FLOAT(_MAX_QUANT)))
    store_field(_SUM, builder.sitofp(total, _FLOAT))


class _GroupDecoder:
    """Emits the decoding of one group of a panel."""

    def __init__(
        self, builder: Builder, weight_type: WeightType, panel: Value, group: Value
    ) -> None:
        self._builder, self._type, self._format = builder, weight_type, BLOCK_FORMATS[weight_type]
        groups_per_block = I64(self._format.column_count // GROUP_COLUMNS)
        block = builder.udiv(group, groups_per_block)
        block_bytes = I64(LANES * self._format.packed.itemsize)
        self._block = builder.add(panel, builder.mul(block, block_bytes))
        self._group = builder.urem(group, groups_per_block)
        # VNNI multiplies whole bytes, so a high nibble needs no shift. Dividing its scale by 16 is
        # exact, and gives the same bits.
        self._omits_shift = HAS_VNNI and weight_type is WeightType.Q4_K

    def emit_tile(self) -> Tile:
        words = (self._emit_quants(word) for word in range(WORD_COUNT))
        tile = [*(self._builder.bitcast(word, VECTOR) for word in words), *self._emit_factors()]
        return tile + [VECTOR(ir.Undefined)] * (DECODED_VECTORS - len(tile))

    def _emit_quants(self, word: int) -> Value:
        get_index, load_word = self._emit_index, partial(self._emit_load, I32)
        if self._type is WeightType.Q8_0:
            return load_word("quants", word)
        if self._type in (WeightType.Q2_K, WeightType.Q3_K):
            return self._emit_narrow_quants(word)
        if self._type in (WeightType.IQ4_NL, WeightType.IQ4_XS):
            words = load_word("quants", word % 4, get_index(4, 8, 16))
            return _emit_iq4_lookup(self._builder, self._emit_bits(words, I64(word // 4 * 4), 4))
        if self._type is WeightType.Q6_K:
            low = load_word("quants", word, get_index(8, 0, 16)), get_index(0, 4)
            high_word, high_index, high_shift = word, get_index(0, 0, 8), get_index(2, 4)
        elif self._format.column_count == GROUP_COLUMNS:
            low = load_word("quants", word % 4), I64(word // 4 * 4)
            high_word, high_index, high_shift = 0, _ZERO, I64(word)
        else:
            low = load_word("quants", word, get_index(0, 8, 16)), get_index(4)
            high_word, high_index, high_shift = word, _ZERO, self._group
        if self._omits_shift:
            return self._builder.and_(low[0], self._emit_by_nibble(I32, 0x0F0F0F0F, 0xF0F0F0F0))
        quants = self._emit_bits(*low, 4)
        if self._format.quant_bits == 4:
            return quants
        high_bits = load_word("high_bits", high_word, high_index)
        high = self._emit_bits(high_bits, high_shift, self._format.quant_bits - 4)
        return self._builder.or_(quants, self._builder.shl(high, INT32_VECTOR(4)))

    def _emit_narrow_quants(self, word: int) -> Value:
        builder, get_index = self._builder, self._emit_index
        words = self._emit_load(I32, "quants", word, get_index(0, 0, 8))
        quants = self._emit_bits(words, get_index(2, 4), 2)
        if self._type is WeightType.Q2_K:  # Times its half's 4-bit scale, a quant has six bits.
            half_factors = self._emit_half_factors(word // 4, get_index(2, 4, 8))
            return builder.mul(quants, self._emit_bits(half_factors, _ZERO, 4))
        high = self._emit_bits(self._emit_load(I32, "high_bits", word), self._group, 1)
        quants = builder.or_(quants, builder.shl(high, INT32_VECTOR(2)))
        bias = Q6_ZERO_POINT - self._format.zero_point
        return builder.add(quants, INT32_VECTOR(bias * 0x01010101))

    def _emit_factors(self) -> Tile:
        builder = self._builder
        scale = self._emit_float16("scale")
        if self._type is WeightType.Q6_K:
            index = self._emit_index(2, 4, 8)
            return [builder.fmul(scale, self._emit_int8("group_scales", i, index)) for i in (0, 1)]
        if self._type is WeightType.Q3_K:
            return [builder.fmul(scale, self._emit_q3_scale(half)) for half in (0, 1)]
        if self._type is WeightType.Q2_K:
            return [scale, *map(self._emit_q2_minimum, (0, 1))]
        if self._type in (WeightType.Q4_1, WeightType.Q5_1):
            return [scale, self._emit_float16("offset")]
        if self._type is WeightType.IQ4_XS:
            scale = builder.fmul(scale, self._emit_int8("group_scales", 0, self._group))
        if self._format.zero_point:
            return [scale, builder.fmul(scale, VECTOR(-float(self._format.zero_point)))]
        if self._omits_shift:
            scale = builder.fmul(scale, self._emit_by_nibble(_FLOAT, 1.0, 1 / 16))
        minimum = builder.fneg(self._emit_float16("minimum"))
        return [
            builder.fmul(scale, self._emit_int8("group_scales", 0, self._group)),
            builder.fmul(minimum, self._emit_int8("group_minimums", 0, self._group)),
        ]

    def _emit_q3_scale(self, half: int) -> Value:
        """Bytes 0 to 7 hold the low four bits of the 16 scales, and bytes 8 to 11 the high two."""
        builder, get_index = self._builder, self._emit_index
        low_byte = self._emit_half_factors(half, get_index(2, 4))
        high_byte = self._emit_half_factors(8 + half, get_index(2))
        low = self._emit_bits(low_byte, get_index(0, 0, 4), 4)
        high = self._emit_bits(high_byte, get_index(0, 2, 4), 2)
        unsigned = builder.or_(low, builder.shl(high, INT32_VECTOR(4)))
        return builder.sitofp(builder.sub(unsigned, INT32_VECTOR(32)), VECTOR)

    def _emit_q2_minimum(self, half: int) -> Value:
        builder = self._builder
        half_factors = self._emit_half_factors(half, self._emit_index(2, 4, 8))
        half_minimum = builder.sitofp(self._emit_bits(half_factors, I64(4), 4), VECTOR)
        minimum = builder.fmul(self._emit_float16("minimum"), VECTOR(1 / Q6_ZERO_POINT))
        return builder.fmul(minimum, half_minimum)

    def _emit_half_factors(self, base: int, index: Value) -> Value:
        return self._builder.zext(self._emit_load(I8, "half_factors", base, index), INT32_VECTOR)

    def _emit_by_nibble(self, element_type: Value, low: float, high: float) -> Value:
        """Return a vector of `high` if the Q4_K group is in the high nibbles, or else of `low`."""
        is_high = self._builder.trunc(self._group, ir.IntType(1))
        selected = self._builder.select(is_high, element_type(high), element_type(low))
        return emit_broadcast(self._builder, selected)

    def _emit_index(self, *steps: int) -> Value:
        """Return the sum of `steps[i]` over each bit `i` that is set in the group's index."""
        builder, index = self._builder, I64(0)
        for position, step in enumerate(steps):
            bit = builder.and_(builder.lshr(self._group, I64(position)), I64(1))
            index = builder.add(index, builder.mul(bit, I64(step)))
        return index

    def _get_offset(self, field: str) -> Value:
        assert self._format.packed.fields is not None
        return I64(LANES * self._format.packed.fields[field][1])

    def _emit_load(self, element_type: Value, field: str, base: int, index: Value = _ZERO) -> Value:
        """Load vector `base + index` of `field`."""
        builder, vector_type = self._builder, ir.VectorType(element_type, LANES)
        start = builder.add(self._block, builder.mul(index, I64(LANES * element_type.width // 8)))
        pointer = emit_pointer(builder, start, self._get_offset(field), vector_type)
        return builder.load(builder.gep(pointer, [I64(base)]), align=1)

    def _emit_float16(self, field: str) -> Value:
        return emit_float16_load(self._builder, self._block, self._get_offset(field))

    def _emit_int8(self, field: str, base: int, index: Value) -> Value:
        return self._builder.sitofp(self._emit_load(I8, field, base, index), VECTOR)

    def _emit_bits(self, words: Value, shift: Value, bit_count: int) -> Value:
        """Return `bit_count` bits, from bit `shift`, of each byte of `words`."""
        builder = self._builder
        shifts = emit_broadcast(builder, builder.trunc(shift, I32))
        mask = INT32_VECTOR((2**bit_count - 1) * 0x01010101)
        return builder.and_(builder.lshr(words, shifts), mask)


def _emit_iq4_lookup(builder: Builder, indices: Value) -> Value:
    """Replace each byte of `indices` with its element of `IQ4_LEVELS`, plus 128."""
    levels = [level ^ -128 for level in IQ4_LEVELS]  # The same bits, as int8.
    if "avx2" in CPU_FEATURES:
        register_type, halves = ir.VectorType(I8, 32), []
        for lanes in range(LANES // 2), range(LANES // 2, LANES):
            half = _emit_shuffle(builder, indices, indices, lanes)
            operands = register_type(levels * 2), builder.bitcast(half, register_type)
            result = emit_call(builder, "llvm.x86.avx2.pshuf.b", register_type, *operands)
            halves.append(builder.bitcast(result, half.type))
        return _emit_shuffle(builder, halves[0], halves[1], range(LANES))
    byte_type = ir.VectorType(I8, VECTOR_BYTES)
    result = byte_type(0)
    for index, level in enumerate(levels):
        is_equal = builder.icmp_unsigned(
            "==", builder.bitcast(indices, byte_type), byte_type(index)
        )
        result = builder.select(is_equal, byte_type(level), result)
    return builder.bitcast(result, INT32_VECTOR)


@intrinsic(TILE, int64, int64, int64, int64, CONSTANT)
def decode_groups(
    builder: Builder, weight_type: Value, panel: Value, stride: Value, group: Value, count: int
) -> Tile:
    """Decode `group` of the panels at `panel + i * stride`, into `count` vectors in all."""
    offsets = (builder.mul(stride, I64(index)) for index in range(count // DECODED_VECTORS))
    panels = [builder.add(panel, offset) for offset in offsets]

    def emit_case(case: WeightType) -> Tile:
        decoders = (_GroupDecoder(builder, case, address, group) for address in panels)
        return [vector for decoder in decoders for vector in decoder.emit_tile()]

    return emit_type_switch(builder, weight_type, BLOCK_FORMATS, emit_case)


def _emit_shuffle(builder: Builder, left: Value, right: Value, lanes: range) -> Value:
    return builder.shuffle_vector(left, right, ir.VectorType(I32, len(lanes))(list(lanes)))


def _emit_register_dot(builder: Builder, total: Value, pairs: list[Tile], bit_count: int) -> Value:
    """`emit_dot` on int32 vectors of one x86 register each."""
    if HAS_VNNI:
        name, chains = f"llvm.x86.avx512.vpdpbusd.{_NATIVE_BITS}", [total, total.type(0)]
        for index, pair in enumerate(pairs):  # Two chains halve the latency.
            chains[index // 4] = emit_call(builder, name, total.type, chains[index // 4], *pair)
        return builder.add(*chains)

    names = "llvm.x86.avx2.pmadd.ub.sw", "llvm.x86.avx2.pmadd.wd"
    if _NATIVE_BITS == 512:
        names = "llvm.x86.avx512.pmaddubs.w.512", "llvm.x86.avx512.pmaddw.d.512"
    int8_type, int16_type = (ir.VectorType(t, _NATIVE_BITS // t.width) for t in (I8, I16))
    # The products are summed as int16 for as long as that is exact, so wide quants take two digits.
    digit_bits = 4 if bit_count == 8 else bit_count
    batch_size, mask = 2 ** (7 - digit_bits), total.type((2**digit_bits - 1) * 0x01010101)
    for shift in range(0, bit_count, digit_bits):
        products = []
        for quants, inputs in pairs:
            digits = builder.and_(builder.lshr(quants, total.type(shift)), mask)
            pair = [quants if digit_bits == bit_count else digits, inputs]
            operands = (builder.bitcast(operand, int8_type) for operand in pair)
            products.append(emit_call(builder, names[0], int16_type, *operands))
        for first in range(0, len(products), batch_size):
            batch = reduce(builder.add, products[first : first + batch_size])
            widened = emit_call(builder, names[1], total.type, batch, int16_type(2**shift))
            total = builder.add(total, widened)
    return total


def emit_dot(builder: Builder, total: Value, pairs: list[Tile], bit_count: int) -> Value:
    """Add to each lane of `total`, for each pair, the dot product of the four unsigned quants of
    `bit_count` bits and the four signed activations in that lane.
    """
    if "avx2" not in CPU_FEATURES:
        for quants, inputs in pairs:
            for shift in range(0, 32, 8):
                left = builder.lshr(builder.shl(quants, INT32_VECTOR(shift)), INT32_VECTOR(24))
                right = builder.ashr(builder.shl(inputs, INT32_VECTOR(shift)), INT32_VECTOR(24))
                total = builder.add(total, builder.mul(left, right))
        return total
    if _NATIVE_BITS == 512:
        return _emit_register_dot(builder, total, pairs, bit_count)
    halves = []
    for lanes in range(LANES // 2), range(LANES // 2, LANES):
        take_half = partial(_emit_shuffle, builder, right=total, lanes=lanes)
        half_pairs = [list(map(take_half, pair)) for pair in pairs]
        halves.append(_emit_register_dot(builder, take_half(total), half_pairs, bit_count))
    return _emit_shuffle(builder, halves[0], halves[1], range(LANES))


@intrinsic(void, int64, TILE, int64, CONSTANT)
def add_group_products(
    builder: Builder, sums: Value, decoded: Tile, activations: Value, bit_count: int
) -> None:
    """Add the product of each decoded group and `activations` to a vector at `sums`.

    `bit_count` is 2 for Q2_K, and 6 for Q3_K and Q6_K. For the other types, any other upper bound
    gives the same bits.
    """

    def load_field(offset: int, field_type: Value) -> Value:
        pointer = emit_pointer(builder, activations, I64(offset), field_type)
        return emit_broadcast(builder, builder.load(pointer))

    # The weights evict the activations from the L1 cache, and the CPU cannot prefetch all rows.
    emit_prefetch(builder, emit_pointer(builder, activations, I64(2 * ACTIVATION_BYTES), I8))
    inputs = [load_field(4 * word, I32) for word in range(WORD_COUNT)]
    scale, input_sum = load_field(_SCALE, _FLOAT), load_field(_SUM, _FLOAT)
    half_sums = [load_field(_HALF_SUMS + 4 * half, I32) for half in range(2)]
    for panel, start in enumerate(range(0, len(decoded), DECODED_VECTORS)):
        *quants, first, second, third = decoded[start : start + DECODED_VECTORS]
        pairs = [[builder.bitcast(quants[i], INT32_VECTOR), inputs[i]] for i in range(WORD_COUNT)]
        if bit_count == 6:
            dot = emit_dot(builder, half_sums[0], pairs[:4], 6)
            high_dot = emit_dot(builder, half_sums[1], pairs[4:], 6)
            addend = builder.fmul(builder.sitofp(high_dot, VECTOR), second)
        elif bit_count == 2:
            dot = emit_dot(builder, INT32_VECTOR(0), pairs, 6)
            low_sum, high_sum = (builder.sitofp(half_sum, VECTOR) for half_sum in half_sums)
            addend = emit_fma(builder, low_sum, second, builder.fmul(high_sum, third))
        else:
            dot = emit_dot(builder, INT32_VECTOR(0), pairs, bit_count)
            addend = builder.fmul(input_sum, second)
        product = emit_fma(builder, builder.sitofp(dot, VECTOR), first, addend)
        pointer = emit_pointer(builder, sums, I64(panel * VECTOR_BYTES), VECTOR)
        builder.store(emit_fma(builder, product, scale, builder.load(pointer)), pointer)
