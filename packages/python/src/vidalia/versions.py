"""The versions of receipts, as one operator states them."""

from collections.abc import Sequence

from vidalia.codec import U32_CODEC, raise_malformed
from vidalia.errors import check_equal
from vidalia.failover.driver import Exchange
from vidalia.json_text import get_field, parse_bulk_json
from vidalia.operator_pool import OperatorPool

MAX_PAGE_RECEIPTS = 1_000


def _parse_version(record: object, receipt: int) -> int:
    check_equal("wrong_receipt", "receipt", receipt, get_field(record, "id"))
    return U32_CODEC.parse_value(get_field(record, "version"), "version")


def _parse_versions(response: object, ids: Sequence[int]) -> list[int | None]:
    records = get_field(response, "receipts")
    if not isinstance(records, list) or len(records) != len(ids):
        raise_malformed("receipts", f"{len(ids)} records")
    return [
        None if record is None else _parse_version(record, receipt)
        for record, receipt in zip(records, ids, strict=True)
    ]


def fetch_version_page(pool: OperatorPool, ids: Sequence[int]) -> list[int | None]:
    """Returns None for an unknown receipt."""
    return pool.run_exchange(
        Exchange(
            "/v1/receipts",
            lambda response, _: _parse_versions(response, ids),
            lambda _: {"receipts": ids},
            parse_body=parse_bulk_json,
        )
    )


def fetch_version(pool: OperatorPool, receipt: int) -> int:
    """Raises `RefusedError` for an unknown receipt."""
    return pool.run_exchange(
        Exchange(f"/v1/receipts/{receipt}", lambda response, _: _parse_version(response, receipt))
    )
