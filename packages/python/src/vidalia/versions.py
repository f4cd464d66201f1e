"""The versions of receipts, as one operator states them."""

from collections.abc import Sequence

from vidalia.batcher import Batcher
from vidalia.codec import U32_CODEC, parse_struct, raise_malformed
from vidalia.failover.driver import Exchange, OperatorPool
from vidalia.formats import Receipt
from vidalia.json_text import get_field, parse_bulk_json

MAX_PAGE_RECEIPTS = 1_000


class VersionReader:
    def __init__(self, pool: OperatorPool) -> None:
        self._pool = pool
        self._batcher = Batcher[int, int | None](
            lambda ids: ids[:MAX_PAGE_RECEIPTS],
            lambda ids, deadline_ms: (
                self.fetch_page(ids, deadline_ms)
                if len(ids) > 1
                else [self._fetch_receipt(ids[0], deadline_ms).version]
            ),
            pool.timeout_s,
        )

    def fetch_version(self, receipt: int) -> int:
        """Concurrent calls share pages. Raises `RefusedError` for an unknown receipt."""
        version = self._batcher.run_item(receipt)
        return self._fetch_receipt(receipt).version if version is None else version

    def fetch_page(self, ids: Sequence[int], deadline_ms: int | None = None) -> list[int | None]:
        """Returns None for an unknown receipt."""

        def accept_response(response: object, _: str) -> list[int | None]:
            records = get_field(response, "receipts")
            if not isinstance(records, list) or len(records) != len(ids):
                raise_malformed("receipts", f"{len(ids)} records")
            return [
                None
                if record is None
                else U32_CODEC.parse_value(get_field(record, "version"), "version")
                for record in records
            ]

        return self._pool.run_exchange(
            Exchange(
                "/v1/receipts",
                accept_response,
                lambda _: {"receipts": ids},
                parse_body=parse_bulk_json,
                deadline_ms=deadline_ms,
            )
        )

    def _fetch_receipt(self, receipt: int, deadline_ms: int | None = None) -> Receipt:
        path = f"/v1/receipts/{receipt}"
        return self._pool.run_exchange(
            Exchange(
                path,
                lambda response, _: parse_struct(Receipt, response, "receipt"),
                deadline_ms=deadline_ms,
            )
        )
