"""The locks of a pledgee. They change no receipt, so more members state them than can be faulty."""

from vidalia.codec import HASH_CODEC, U32_CODEC, U64_CODEC, raise_malformed
from vidalia.formats import StateSummary
from vidalia.json_text import get_field
from vidalia.operator_pool import OperatorPool
from vidalia.portfolio import PledgeLock, PledgeLocks
from vidalia.system_table import SYSTEM_TABLE_INDEX


def _get_list(value: object, name: str) -> list[object]:
    if not isinstance(items := get_field(value, name), list):
        raise_malformed(name, "an array")
    return items


def _parse_locks(response: object) -> tuple[tuple[int, PledgeLock], ...]:
    locks: list[tuple[int, PledgeLock]] = []
    for entry in _get_list(response, "locks"):
        lock = PledgeLock(
            HASH_CODEC.parse_value(get_field(entry, "deal"), "deal"),
            U64_CODEC.parse_value(get_field(entry, "deadline_ms"), "deadline_ms"),
        )
        ids = (U64_CODEC.parse_value(item, "receipts") for item in _get_list(entry, "receipts"))
        locks.extend((receipt, lock) for receipt in ids)
    return tuple(locks)


def fetch_pledge_locks(pool: OperatorPool, pledgee: int, state: StateSummary) -> PledgeLocks:
    path = f"/v1/accounts/{U32_CODEC.parse_value(pledgee, 'pledgee')}/locks?height={state.height}"
    # The state then proves that the system table is empty.
    if state.system.size <= SYSTEM_TABLE_INDEX:
        return {}
    return dict(pool.fetch_agreed_value(path, _parse_locks))
