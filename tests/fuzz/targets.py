"""Fuzz targets. A decoder may raise only its own error type; any other exception is a crash."""

from contextlib import suppress
from functools import cache

import msgspec
from msgspec import inspect

from splitserve.model.loader import load_model
from splitserve.protocol.peer import ToWorker
from splitserve.protocol.session import FromGateway, ToGateway
from splitserve.protocol.worker.unions import FromWorker
from splitserve.rpc.frame import FrameDecoder, FrameKind, ProtocolError, encode_frame
from splitserve.tensor.device import DeviceError
from splitserve.tensor.validation import decode_graph, validate_graph
from splitserve.tokenlog import records
from splitserve.tokenlog.chunks import unpack_chunk
from splitserve.tokenlog.entries import TokensAppended
from splitserve.tokenlog.tail import LogTail, pack_tokens

MESSAGE_TYPES = (FromGateway, ToGateway, FromWorker, ToWorker)
RECORD_TYPES = records.Record.__subclasses__()
RECORD_KEY = b"key"


def create_example(type_info):
    """Return a value of the type, with no empty collection or absent field."""
    match type_info:
        case inspect.StructType():
            return type_info.cls(*(create_example(field.type) for field in type_info.fields))
        case inspect.UnionType():
            return create_example(type_info.types[0])
        case inspect.LiteralType():
            return type_info.values[0]
        case inspect.EnumType():
            return next(iter(type_info.cls))
        case inspect.BytesType() | inspect.ByteArrayType():
            return bytes(type_info.min_length or 8)
        case inspect.TupleType():
            return list(map(create_example, type_info.item_types))
        case inspect.CollectionType():
            return [create_example(type_info.item_type)] * 2
        case inspect.DictType():
            return {create_example(type_info.key_type): create_example(type_info.value_type)}
    scalars = {inspect.StrType: "text", inspect.BoolType: True}
    return scalars.get(type(type_info), 1)


def encode_example(type_info):
    return msgspec.msgpack.encode(create_example(type_info))


def decode_stream(message_type, stream, read_size):
    """Return the frames before the first error, encoded again so that NaN equals NaN."""
    decoder, envelopes = FrameDecoder(message_type), []
    with suppress(ProtocolError):
        while stream:
            buffer = decoder.get_buffer()
            size = min(len(buffer), len(stream), read_size)
            assert size > 0
            buffer[:size], stream = stream[:size], stream[size:]
            decoder.commit_bytes(size)
            while envelope := decoder.decode_frame():
                envelopes.append(msgspec.msgpack.encode(envelope))
    return envelopes


def fuzz_frames(data):
    """Byte 0 selects the message type, the frame kind and the checksums; byte 1, the read size."""
    selector, read_size = data[:2].ljust(2, b"\0")
    message_type, stream = MESSAGE_TYPES[selector % 4], data[2:]
    if selector < 128:
        stream = encode_frame(selector // 4 % 4, 1, 1, 1, stream) * 2
    envelopes = decode_stream(message_type, stream, len(stream))
    assert decode_stream(message_type, stream, read_size + 1 + len(stream) // 64) == envelopes
    return bool(envelopes)


def list_frame_seeds():
    for selector, union in enumerate(MESSAGE_TYPES):
        for body in map(encode_example, inspect.type_info(union).types):
            yield bytes([selector, 30]) + body
            yield bytes([128 + selector, 30]) + encode_frame(FrameKind.MESSAGE, 1, 1, 1, body)


@cache
def build_shards():
    model = load_model("synthetic:tiny")
    layers = (0, 1, model.config.layer_count - 1)
    return [model.build_shard(range(layer, layer + 1), block_count=2) for layer in layers]


def fuzz_graphs(data):
    """Byte 0 selects the buffers and the KV layout."""
    shard = build_shards()[sum(data[:1]) % len(build_shards())]
    buffer_sizes = {buffer.handle: buffer.size for buffer in shard.buffers}
    try:
        validate_graph(decode_graph(data[1:]), buffer_sizes, shard.kv_layout)
    except DeviceError:
        return False
    return True


def list_graph_seeds():
    return (bytes([index]) + shard.encoded_graph for index, shard in enumerate(build_shards()))


def fuzz_records(data):
    """Byte 0 selects the record type, and whether the value gets a valid version and checksum."""
    selector, value = sum(data[:1]), data[1:]
    if selector < 128:
        checksum = records._compute_checksum(RECORD_KEY, value)
        value = records._PREFIX.pack(records.FORMAT_VERSION, checksum) + value
    try:
        match records.decode_record(RECORD_KEY, value, RECORD_TYPES[selector % len(RECORD_TYPES)]):
            case records.ChunkRecord() as chunk:
                unpack_chunk(chunk)
            case records.IndexRecord() as index:
                index.split_digests()
            case records.BatchRecord() as batch:
                tail = LogTail()
                tail.apply_records(batch)
                tail.list_segments()
    except records.DamagedRecordError:
        return False
    return True


def list_record_seeds():
    for selector, record_type in enumerate(RECORD_TYPES):
        body = encode_example(inspect.type_info(record_type))
        if record_type is records.BatchRecord:  # Its type does not give the number of planes.
            planes = pack_tokens(TokensAppended([1, 2, 1], [1, 1, 2], [7, 8, 9]))
            body = msgspec.msgpack.encode(
                record_type([records.Segment(1, 0, [], "stop")], [2], planes)
            )
        yield bytes([selector]) + body


# Each target returns whether its input was accepted.
TARGETS = {
    "frames": (fuzz_frames, list_frame_seeds),
    "graphs": (fuzz_graphs, list_graph_seeds),
    "records": (fuzz_records, list_record_seeds),
}
