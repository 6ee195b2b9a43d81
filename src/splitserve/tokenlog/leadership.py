"""What an election decides, and the transaction that records it. Does no I/O."""

from dataclasses import dataclass

import msgspec

from splitserve.tokenlog.keys import KeySpace
from splitserve.tokenlog.records import LeaderRecord, StateRecord, decode_record, encode_record
from splitserve.tokenlog.store import Item, Put


@dataclass(frozen=True)
class Candidate:
    node_name: str
    nonce: int  # 63 random bits. The first leader's nonce becomes the cluster id.
    min_epoch: int = 1
    is_collector: bool = False
    vacancy_s: float = 0.0  # A lower bound of the time since the previous leader's last write.


@dataclass(frozen=True)
class Leadership:
    keys: KeySpace
    record: LeaderRecord
    cluster_state: bytes | None

    @property
    def epoch(self) -> int:
        return self.record.epoch

    @property
    def cluster_id(self) -> str:
        return self.record.cluster_id

    def build_first_transaction(self) -> list[Put]:
        """Return the operations that start the term.

        The epoch must not be used until this transaction is committed.
        """
        return [Put(self.keys.leader, encode_record(self.keys.leader, self.record))]


def decide_leadership(
    keys: KeySpace, candidate: Candidate, leader: Item | None, state: Item | None
) -> Leadership:
    """Derive the new term's leadership.

    `leader` and `state` are the stored records, read after the previous leader was fenced.
    """
    cluster_state = None
    if state:
        cluster_state = decode_record(state.key, state.value, StateRecord).cluster_state
    if leader:
        previous = decode_record(leader.key, leader.value, LeaderRecord)
    else:
        previous = LeaderRecord(f"{candidate.nonce:016x}", "", nonce=0, epoch=0, sequence=-1)
    record = msgspec.structs.replace(
        previous,
        node_name=candidate.node_name,
        nonce=candidate.nonce,
        epoch=max(previous.epoch + 1, candidate.min_epoch),
        sequence=previous.sequence + 1,
        log_time=previous.log_time + candidate.vacancy_s,
        is_collector=candidate.is_collector,
        predecessor=(previous.nonce, previous.sequence),
    )
    return Leadership(keys, record, cluster_state)
