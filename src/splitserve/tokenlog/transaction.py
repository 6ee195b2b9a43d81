"""The fenced transaction, which is the only way that coordinators write to etcd."""

from splitserve.tokenlog.etcd import EtcdClient
from splitserve.tokenlog.etcd_messages import KeyValue, Request, TransactionResponse, select_key
from splitserve.tokenlog.reader import is_intact, read_current_key
from splitserve.tokenlog.records import LeaderRecord, Record, decode_record, encode_record


class LeadershipLostError(Exception):
    """Another coordinator has replaced the leader record."""


class FencedTransaction:
    """Applies its operations only if it can replace `previous_value` with the record `leader`.

    That one comparison fences a deposed coordinator, and rejects a repeated or late attempt.
    """

    def __init__(
        self, leader_key: bytes, previous_value: bytes | None, leader: LeaderRecord
    ) -> None:
        self.leader = leader
        self.operations: list[Request] = []
        self.byte_count = 0
        self._leader_key = leader_key
        self._comparison: Request = select_key(leader_key) | (
            {"target": "VALUE", "value": previous_value}
            if previous_value
            else {"target": "VERSION", "version": 0}
        )

    def put_record(self, key: bytes, record: Record) -> None:
        value = encode_record(key, record)
        self.operations.append({"request_put": {"key": key, "value": value}})
        self.byte_count += len(value)

    def delete_keys(self, selection: Request) -> None:
        self.operations.append({"request_delete_range": selection})

    async def commit(self, client: EtcdClient) -> int:
        """Retry until the outcome is known. Return the revision, or raise `LeadershipLostError`."""
        self.put_record(self._leader_key, self.leader)
        request = {
            "compare": [self._comparison],
            "success": self.operations,
            "failure": [{"request_range": select_key(self._leader_key)}],
        }
        response = await client.retry_operation(
            lambda: client.send_request("kv/txn", request, TransactionResponse)
        )
        if response.succeeded:
            return response.header.revision
        item = next(iter(response.get_ranges()[0]), None)
        if item is None or not self._is_successor(item):  # The responding member may be damaged.
            item = await read_current_key(client, self._leader_key)
        if item is None:
            raise LeadershipLostError(f"{self._leader_key.decode()} was deleted from etcd")
        current = decode_record(item.key, item.value, LeaderRecord)
        if current == self.leader:  # The intact members applied this or an earlier attempt.
            return item.mod_revision
        raise LeadershipLostError(f"{current.node_name} is the leader in epoch {current.epoch}")

    def _is_successor(self, item: KeyValue) -> bool:
        """Return whether `item` is a later leader record than the one that was to be replaced."""
        if not is_intact(item):
            return False
        return decode_record(item.key, item.value, LeaderRecord).sequence >= self.leader.sequence
