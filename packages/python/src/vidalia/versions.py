"""The versions of receipts, as one operator states them or as they were before a call."""

from collections.abc import Sequence
from contextlib import suppress

from vidalia.batcher import Batcher
from vidalia.codec import U32_CODEC, parse_struct, raise_malformed, require_object
from vidalia.errors import RefusedError, UnavailableError, check_equal
from vidalia.expectation import get_period
from vidalia.failover.driver import Exchange, OperatorPool, UnconfirmedError, get_monotonic_ms
from vidalia.formats import Checkpoint, Receipt
from vidalia.freshness import MAX_CLOCK_LEAD_MS, MAX_LIVE_READ_S
from vidalia.history_formats import BatchProof
from vidalia.json_text import get_field, parse_bulk_json
from vidalia.pages import map_pages, split_into_chunks
from vidalia.portfolio import list_receipts
from vidalia.verifier import Verifier

MAX_PAGE_RECEIPTS = 1_000
_QUORUM_READ_TIMEOUT_S = 3
_PROOF_CHUNK_RECEIPTS = 32
"""Their proof takes about 2 s at 256 kbit/s, so it arrives before it is hedged."""


def index_receipts(proof: BatchProof) -> dict[int, Receipt]:
    return {receipt.id: receipt for receipt in list_receipts(proof)}


def fetch_earlier_records(
    pool: OperatorPool, verifier: Verifier, receipts: Sequence[int], monotonic_ms: int
) -> dict[int, Receipt]:
    """Returns one page of proved records of some seconds before `monotonic_ms`, or none."""

    def accept_checkpoint(response: object, _: str) -> int:
        stated = parse_struct(Checkpoint, require_object(response), "checkpoint").period
        return verifier.verify_checkpoint(require_object(response), period=stated).period

    def fetch_chunk(chunk: Sequence[int]) -> list[tuple[int, Receipt]]:
        def accept_proof(response: object, _: str) -> dict[int, Receipt]:
            document = require_object(response)
            return index_receipts(verifier.verify_batch_proof(document, chunk, period=period))

        exchange = Exchange(
            f"/v1/proofs/batch?period={period}",
            accept_proof,
            lambda _: {"receipts": chunk},
            traffic="proof",
            period=period,
            # A whole page may need longer, and its failure costs a request for each receipt.
            timeout_s=pool.timeout_s if len(ids) > 1 else timeout_s,
        )
        return list(pool.run_exchange(exchange).items())

    ids = sorted(set(receipts))
    timeout_s = min(pool.timeout_s, MAX_LIVE_READ_S)
    try:
        path = "/v1/checkpoints/latest"
        latest = pool.run_exchange(
            Exchange(path, accept_checkpoint, traffic="checkpoint", timeout_s=timeout_s)
        )
        period = latest - get_period(get_monotonic_ms() - monotonic_ms + MAX_CLOCK_LEAD_MS) - 1
        return dict(map_pages(split_into_chunks(ids, _PROOF_CHUNK_RECEIPTS), fetch_chunk, 1))
    except (RefusedError, UnavailableError):
        return {}


def fetch_max_versions(pool: OperatorPool, ids: Sequence[int], timeout_s: float) -> dict[int, int]:
    """Returns the lowest versions that a quorum does not exceed, or none.

    They include every acknowledged request. The read continues until an honest operator has stated
    each or a later one, so that faulty ones cannot raise them.
    """
    max_versions, answers = dict[int, int](), dict[str, list[int | None]]()

    def accept_response(response: object, api_url: str) -> None:
        answers[api_url] = _parse_versions(response, ids)
        if is_confirmed := len(answers) >= pool.quorum:
            for index, receipt in enumerate(ids):
                versions = sorted(answer[index] or 0 for answer in answers.values())
                max_versions[receipt] = versions[pool.quorum - 1]
                is_confirmed &= max_versions[receipt] == versions[-pool.agreement_count]
        if not is_confirmed:
            raise UnconfirmedError("the versions are unconfirmed")

    exchange = Exchange(
        "/v1/receipts",
        accept_response,
        lambda _: {"receipts": ids},
        needs_agreement=True,
        timeout_s=min(pool.timeout_s, _QUORUM_READ_TIMEOUT_S, timeout_s),
        parse_body=parse_bulk_json,
    )
    with suppress(RefusedError, UnavailableError):
        pool.run_exchange(exchange)
    return max_versions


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
