"""Validates and applies an operator's changes. Each function raises `UserError` to refuse one."""

from splitserve.errors import UserError
from splitserve.membership.cluster_state import WorkerMode, WorkerRecord
from splitserve.membership.membership import Membership
from splitserve.protocol.session import ChangeGroup, ChangeWorker
from splitserve.rpc.address import format_address, parse_address
from splitserve.rpc.tls import require_credentials

_MODES: dict[str, WorkerMode] = {"add": "active", "drain": "draining", "remove": "removing"}


def change_worker(membership: Membership, change: ChangeWorker, *, has_credentials: bool) -> None:
    records = membership.record.workers
    address = change.address and format_address(*parse_address(change.address))
    if address and not has_credentials:
        require_credentials(parse_address(address)[0], None)
    for other in membership.workers.values():
        if other.record.address == address and other.record.name != change.name:
            raise UserError(f"address {address} belongs to {other.record.name}")
    names = [record.name for record in records]
    worker_id = names.index(change.name) if change.name in names else len(names)
    if worker_id in membership.workers:
        if address and address != records[worker_id].address:
            raise UserError(f"{change.name} is at {records[worker_id].address}: remove it first")
    elif change.action == "add" and address:
        record = WorkerRecord(change.name, address)
        if worker_id < len(records):  # So that an unchanged --rpc does not revert the address.
            record.configured_addresses = records[worker_id].configured_addresses
        records[worker_id : worker_id + 1] = [record]
        membership.add_worker(worker_id)
    else:
        raise UserError(f"there is no worker named {change.name}; adding one takes an address")
    worker = membership.workers[worker_id]
    if worker.record.mode != "active" and not worker.record.is_member:
        worker.reset_provisioning()  # It may become a spare.
    worker.record.mode = _MODES[change.action]
    membership.publish_role(worker)
    membership.epochs.propose_epoch()


def change_group(membership: Membership, change: ChangeGroup) -> None:
    index, modes, groups = change.index, membership.record.group_modes, membership.groups
    is_present = index in membership.record.list_groups()
    if change.action == "add":
        if not 0 <= index <= len(modes):
            raise UserError(f"the group index is {index}, but the next free one is {len(modes)}")
        if not is_present:
            _check_spare_count(membership)
        modes[index : index + 1] = ["active"]
    elif is_present:
        if not any(
            g.view.is_serving and g.view.is_active for g in groups.values() if g.index != index
        ):
            raise UserError(f"group {index} cannot drain, because no other group is serving")
        modes[index] = "draining"
    elif not 0 <= index < len(modes):
        raise UserError(f"there is no group {index}")
    groups.start_missing_groups(membership.epochs.propose_epoch())


def _check_spare_count(membership: Membership) -> None:
    placement = membership.record.placement
    required_count = placement.topology.shard_count * placement.topology.copy_count
    spare_count = sum(
        worker.is_available
        and not worker.record.slot
        and worker.memory_limit >= min(placement.required_bytes)
        for worker in membership.workers.values()
    )
    if spare_count < required_count:
        raise UserError(
            f"a group needs {required_count} spare workers, but {spare_count} are usable; "
            "add more with `splitserve workers add`"
        )
