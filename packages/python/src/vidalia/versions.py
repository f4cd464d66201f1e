"""The versions of receipts, as one operator states them."""

from collections.abc import Sequence

from vidalia.batcher import Batcher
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


class VersionReader:
    def __init__(self, pool: OperatorPool) -> None:
        self._pool = pool
        self._batcher = Batcher[int, int | None](
            lambda ids: ids[:MAX_PAGE_RECEIPTS],
            lambda ids, deadline_ms: (
                self.fetch_page(ids, deadline_ms)
                if len(ids) > 1
                else [self._fetch_single_version(ids[0], deadline_ms)]
            ),
            pool.timeout_s,
        )

    def fetch_version(self, receipt: int) -> int:
        """Concurrent calls share pages. Raises `RefusedError` for an unknown receipt."""
        version = self._batcher.run_item(receipt)
        return self._fetch_single_version(receipt) if version is None else version

    def fetch_page(self, ids: Sequence[int], deadline_ms: int | None = None) -> list[int | None]:
        """Returns None for an unknown receipt."""
        return self._pool.run_exchange(
            Exchange(
                "/v1/receipts",
                lambda response, _: _parse_versions(response, ids),
                lambda _: {"receipts": ids},
                parse_body=parse_bulk_json,
                deadline_ms=deadline_ms,
            )
        )

    def _fetch_single_version(self, receipt: int, deadline_ms: int | None = None) -> int:
        path = f"/v1/receipts/{receipt}"
        return self._pool.run_exchange(
            Exchange(
                path,
                lambda response, _: _parse_version(response, receipt),
                deadline_ms=deadline_ms,
            )
        )
