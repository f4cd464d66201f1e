"""The versions of receipts, as one operator states them or as they were before a call."""

from collections.abc import Sequence

from vidalia.batcher import Batcher
from vidalia.codec import U32_CODEC, parse_struct, raise_malformed, require_object
from vidalia.errors import RefusedError, UnavailableError
from vidalia.expectation import get_period
from vidalia.failover.driver import Exchange, OperatorPool, get_monotonic_ms
from vidalia.formats import Checkpoint, Receipt
from vidalia.freshness import MAX_CLOCK_LEAD_MS, MAX_LIVE_READ_S
from vidalia.json_text import get_field, parse_bulk_json
from vidalia.verifier import Verifier

MAX_PAGE_RECEIPTS = 1_000
_UNPLEDGED_VERSION = 2**32 - 1
"""No pledge gives a receipt this version, so the ledger rejects a release that names it."""


def fetch_earlier_version(
    pool: OperatorPool, verifier: Verifier, receipt: int, monotonic_ms: int
) -> int:
    """Returns the proved version of some seconds before `monotonic_ms`, or `_UNPLEDGED_VERSION`."""

    def accept_checkpoint(response: object, _: str) -> int:
        stated = parse_struct(Checkpoint, require_object(response), "checkpoint").period
        return verifier.verify_checkpoint(require_object(response), period=stated).period

    def accept_proof(response: object, _: str) -> int:
        document = require_object(response)
        proof = verifier.verify_receipt_proof(document, receipt=receipt, period=period)
        return proof.receipt.version

    timeout_s = min(pool.timeout_s, MAX_LIVE_READ_S)
    try:
        path = "/v1/checkpoints/latest"
        latest = pool.run_exchange(
            Exchange(path, accept_checkpoint, traffic="checkpoint", timeout_s=timeout_s)
        )
        period = latest - get_period(get_monotonic_ms() - monotonic_ms + MAX_CLOCK_LEAD_MS) - 1
        path = f"/v1/receipts/{receipt}/proof?period={period}"
        return pool.run_exchange(
            Exchange(path, accept_proof, traffic="proof", period=period, timeout_s=timeout_s)
        )
    except (RefusedError, UnavailableError):
        return _UNPLEDGED_VERSION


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
