"""What the token log durably holds, decoded from its transactions apart from the writer's state."""

from splitserve.tokenlog.chunks import unpack_chunk
from splitserve.tokenlog.keys import KeySpace, parse_key_suffix
from splitserve.tokenlog.reader import assemble_session
from splitserve.tokenlog.records import (
    BatchRecord,
    ChunkRecord,
    HeaderRecord,
    IndexRecord,
    LeaderRecord,
    Segment,
    StateRecord,
    decode_record,
)
from splitserve.tokenlog.store import Put
from splitserve.tokenlog.tail import unpack_tokens
from tests.simulation.engine import check_promise

CLUSTER_NAME = "cluster"
KEYS = KeySpace(CLUSTER_NAME)
HEADER_SUFFIX = b"/header"


class LogContents:
    def __init__(self):
        self.cluster_state = None
        self.sessions = {}  # By tag.
        self._leader = None
        self._tags = {}  # By session id.

    def find_session(self, session_id):
        return self.sessions.get(self._tags.get(session_id))

    def apply_transaction(self, operations, items):
        """`items` is the store's map, which already has the effects of `operations`."""

        def read_record(key, record_type):
            return decode_record(key, items.find_item(key, items.revision).value, record_type)

        keys = [operation.key for operation in operations if isinstance(operation, Put)]
        batches = [read_record(k, BatchRecord) for k in keys if k.startswith(KEYS.batch_prefix)]
        removed_tags = [tag for batch in batches for tag in batch.removed_tags]
        for key in keys:
            if key == KEYS.leader:
                self._apply_leader(read_record(key, LeaderRecord), KEYS.state in keys)
            elif key == KEYS.state:
                self.cluster_state = read_record(key, StateRecord).cluster_state
            elif key.endswith(HEADER_SUFFIX):
                self._add_session(_read_session(key, read_record), removed_tags)
        for batch in batches:
            self._apply_batch(batch)

    def _apply_leader(self, leader, has_new_state):
        previous, self._leader = self._leader, leader
        if previous and previous.nonce == leader.nonce:
            is_expected = leader.epoch == previous.epoch + has_new_state
        else:
            is_expected = not previous or leader.epoch > previous.epoch
        check_promise(is_expected, "an epoch was repeated or skipped")

    def _add_session(self, session, removed_tags):
        previous = self.find_session(session.request.session_id)
        check_promise(not previous or previous.tag in removed_tags, "a session opened twice")
        self.sessions[session.tag] = session
        self._tags[session.request.session_id] = session.tag

    def _apply_batch(self, batch):
        for tag, position, token_id in unpack_tokens(batch.token_planes).tolist():
            session = self.sessions[tag]
            session.token_ids.append(token_id)
            check_promise(position == len(session.token_ids), "P1: a logged position is wrong")
            check_promise(not session.finish_reason, "P1: a token followed the finish")
        for tag, logprobs in batch.logprobs.items():
            self.sessions[tag].logprobs += logprobs
        for segment in batch.segments:
            self.sessions[segment.tag].finish_reason = segment.finish_reason
        for tag in batch.removed_tags:
            del self.sessions[tag]


def _read_session(header_key, read_record):
    tag = int.from_bytes(parse_key_suffix(header_key.removesuffix(HEADER_SUFFIX)))
    digests = read_record(KEYS.get_index_key(tag), IndexRecord).split_digests()
    chunks = [read_record(KEYS.get_chunk_key(digest), ChunkRecord) for digest in digests]
    prompt = b"".join(map(unpack_chunk, chunks))
    return assemble_session(read_record(header_key, HeaderRecord), prompt, Segment(tag))
