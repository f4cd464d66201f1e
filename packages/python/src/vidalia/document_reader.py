"""Fetches request, title, batch and portfolio proofs, which can take several responses."""

import time
from collections.abc import Callable, Mapping, Sequence
from dataclasses import replace
from functools import partial

from vidalia.codec import HASH_CODEC, U64_CODEC, parse_struct, raise_malformed, require_object
from vidalia.errors import RefusedError, UnavailableError, VerifyError, check_equal
from vidalia.formats import AccountProof
from vidalia.freshness import FreshReader, ProofRoute
from vidalia.history_formats import (
    MAX_PROOF_RECEIPTS,
    BatchProof,
    CountsProof,
    PortfolioProof,
    ProofPage,
    RequestProof,
    TitleProof,
)
from vidalia.json_text import get_field
from vidalia.operations import VersionedReceipt
from vidalia.operator_pool import OperatorPool
from vidalia.pages import map_pages, split_into_chunks
from vidalia.portfolio import (
    Holding,
    PortfolioTally,
    check_ascending,
    check_counts,
    list_page_holdings,
)
from vidalia.title import Title, check_title, check_title_page, rebase_entries
from vidalia.verifier import Verifier

_MAX_PAGE_IDS = 65_536
"""The ids in each page of a listing but the last."""
_SEGMENT_RECEIPTS = 16_384
"""Receipts of a portfolio that are downloaded before any of them is passed on."""
_MIRROR_GRACE_S = 4
_MIRROR_SCHEDULE_S = 16
"""With the grace, a third of the 64 s for which operators keep the state of a period."""

PageRecorder = Callable[[list[Holding], ProofPage], object]
"""Gets the verified pages of a portfolio by ascending id."""


class _MirrorSchedule:
    """Mirrors serve a download only until it has fallen behind."""

    def __init__(self, total_count: int = 1) -> None:
        self._started_at, self._is_behind = time.monotonic(), False
        self._total_count, self.received_count = total_count, 0

    def allows_mirrors(self) -> bool:
        progress = self.received_count / self._total_count
        if time.monotonic() - self._started_at >= _MIRROR_GRACE_S + _MIRROR_SCHEDULE_S * progress:
            self._is_behind = True
        return not self._is_behind


def _parse_listed_ids(listing: object, cursor: int) -> list[int]:
    """Returns the ids of the page of a listing from `cursor`."""
    if not isinstance(values := get_field(listing, "receipts"), list):
        raise_malformed("receipts", "an array")
    ids = [U64_CODEC.parse_value(value, "receipt") for value in values]
    check_ascending([cursor - 1, *ids])
    if len(ids) > _MAX_PAGE_IDS:
        raise_malformed("receipts", f"at most {_MAX_PAGE_IDS} ids")
    return ids


class DocumentReader:
    """With the `period` None, each method selects a current checkpoint."""

    def __init__(self, pool: OperatorPool, reader: FreshReader, verifier: Verifier) -> None:
        self._pool, self._reader, self._verifier = pool, reader, verifier

    def fetch_request_proof(self, request_id: bytes, period: int | None) -> RequestProof:
        def verify_proof(document: Mapping[str, object], period: int) -> RequestProof:
            proof = self._verifier.verify_request_proof(document, request_id)
            check_equal("malformed", "anchor", "blocks_tree", proof.anchor.name)
            check_equal("wrong_period", "period", period, proof.anchor.value.checkpoint.period)
            return proof

        route = ProofRoute(
            f"/v1/requests/{HASH_CODEC.parse_value(request_id.hex(), 'request_id').hex()}/proof",
            checkpoint_fields=("anchor", "blocks_tree", "checkpoint"),
            needs_optional_data=True,
        )
        return self._reader.read_proof(route, verify_proof, period)

    def fetch_title(self, receipt: int, period: int | None) -> Title:
        schedule = _MirrorSchedule()
        page, reached = self._fetch_title_page(U64_CODEC.parse_value(receipt, "receipt"), period)
        current, pages = page.current, [list(page.requests)]
        period, is_period_used = current.checkpoint.period, True
        while reached:
            later = pages[-1][0]
            try:
                page, reached = self._fetch_title_page(
                    reached.id,
                    period,
                    reached.version,
                    later.request.block.height,
                    allows_mirrors=schedule.allows_mirrors(),
                )
            except RefusedError as error:
                if error.code != "period_expired" or not is_period_used:
                    raise
                # A long title outlasts the time for which operators keep the state of a period.
                period = self._reader.read_checkpoint(self._verifier.verify_checkpoint, None).period
                is_period_used = False
            else:
                pages.append(rebase_entries(page.requests, later, current.state))
                is_period_used = True
        requests = tuple(entry for entries in reversed(pages) for entry in entries)
        return check_title(replace(page, current=current, requests=requests))

    def fetch_batch_proof(self, receipts: Sequence[int], period: int | None) -> BatchProof:
        ids = sorted({U64_CODEC.parse_value(receipt, "receipt") for receipt in receipts})
        first = self._fetch_batch_page(ids[:MAX_PROOF_RECEIPTS], period)
        others = self._fetch_pages(ids[MAX_PROOF_RECEIPTS:], first.checkpoint.period)
        return replace(first, pages=first.pages + others)

    def fetch_portfolio(self, account: AccountProof) -> PortfolioProof:
        """Returns the portfolio of the account of `account` at the checkpoint of that proof."""

        def collect_pages(*, needs_agreement: bool) -> PortfolioProof:
            pages: list[ProofPage] = []
            proof = self.stream_portfolio(
                account, lambda _, page: pages.append(page), needs_agreement
            )
            return replace(proof, receipts=replace(proof.receipts, pages=tuple(pages)))

        try:
            try:
                return collect_pages(needs_agreement=False)
            except VerifyError:
                # A false id shows only in its proof. With agreement, that costs only one download.
                return collect_pages(needs_agreement=True)
        except VerifyError as error:
            raise UnavailableError(f"the operators' answer is inconsistent: {error}") from None

    def stream_portfolio(
        self, account: AccountProof, record_page: PageRecorder, needs_agreement: bool = True
    ) -> PortfolioProof:
        """Returns the proof without its pages."""
        version, checkpoint = account.format_version, account.checkpoint
        counts, ids = self._fetch_portfolio_ids(account, needs_agreement)
        receipts = BatchProof(version, checkpoint, account.state, ())
        proof = PortfolioProof(version, account.leaf.id, counts, receipts)
        tally, schedule = PortfolioTally(proof), _MirrorSchedule(len(ids))
        for segment in split_into_chunks(ids, _SEGMENT_RECEIPTS):
            tally.add_pages(pages := self._fetch_pages(segment, checkpoint.period, schedule))
            for page in pages:
                record_page(list_page_holdings(page), page)
        tally.check_completeness()
        return proof

    def _fetch_portfolio_ids(
        self, proof: AccountProof, needs_agreement: bool
    ) -> tuple[CountsProof, list[int]]:
        account, period, ids = proof.leaf.id, proof.checkpoint.period + 1, list[int]()
        path = f"/v1/accounts/{account}/portfolio"
        while True:
            cursor = ids[-1] + 1 if ids else 0
            counts, page, max_count = self._fetch_listing(path, account, period, cursor)
            # A period without a block repeats the state.
            if counts.checkpoint.root == proof.checkpoint.root:
                period += 1
                continue
            if needs_agreement:
                select = partial(_parse_listed_ids, cursor=cursor)
                page = self._pool.fetch_agreed_value(
                    f"{path}?period={period}&cursor={cursor}", select
                )
            ids += page
            if max(page, default=-1) >= proof.state.receipts.size or len(ids) > max_count:
                raise_malformed("receipts", f"at most {max_count} ids that exist")
            if len(page) < _MAX_PAGE_IDS:
                return counts, ids

    def _fetch_listing(
        self, path: str, account: int, period: int, cursor: int
    ) -> tuple[CountsProof, list[int], int]:
        """Returns the counts, a page of ids, and the most ids that all pages can have."""

        def verify_listing(
            listing: Mapping[str, object], period: int
        ) -> tuple[CountsProof, list[int], int]:
            document = require_object(listing.get("counts"))
            proof = parse_struct(CountsProof, document, "counts")
            self._verifier.verify_checkpoint(require_object(document["checkpoint"]), period=period)
            counts, ids = check_counts(proof, account), _parse_listed_ids(listing, cursor)
            min_count = 0 if cursor else min(max(counts.held, counts.pledged), _MAX_PAGE_IDS)
            if not min_count <= len(ids) <= counts.held + counts.pledged:
                raise_malformed("receipts", f"the ids of {counts}")
            return proof, ids, counts.held + counts.pledged

        route = ProofRoute(path, query=f"&cursor={cursor}", needs_optional_data=True)
        return self._reader.read_proof(route, verify_listing, period)

    def _fetch_pages(
        self, ids: Sequence[int], period: int, shared_schedule: _MirrorSchedule | None = None
    ) -> tuple[ProofPage, ...]:
        schedule = shared_schedule or _MirrorSchedule(len(ids))

        def fetch_chunk(chunk: Sequence[int]) -> list[ProofPage]:
            proof = self._fetch_batch_page(chunk, period, allows_mirrors=schedule.allows_mirrors())
            schedule.received_count += len(chunk)
            return list(proof.pages)

        # The wait for a response head uses no bandwidth, so it does not narrow the window.
        get_time_s = self._pool.listed.transfer_clock.get_time_s
        return tuple(
            map_pages(split_into_chunks(ids, MAX_PROOF_RECEIPTS), fetch_chunk, 1, get_time_s)
        )

    def _fetch_batch_page(
        self, ids: Sequence[int], period: int | None, *, allows_mirrors: bool = True
    ) -> BatchProof:
        route = ProofRoute(
            "/v1/proofs/batch",
            build_body=lambda _: {"receipts": ids},
            allows_mirrors=allows_mirrors,
        )
        return self._reader.read_proof(
            route, partial(self._verifier.verify_batch_proof, receipts=ids), period
        )

    def _fetch_title_page(
        self,
        receipt: int,
        period: int | None,
        version: int | None = None,
        last_height: int = 0,
        *,
        allows_mirrors: bool = True,
    ) -> tuple[TitleProof, VersionedReceipt | None]:
        def verify_page(
            document: Mapping[str, object], period: int
        ) -> tuple[TitleProof, VersionedReceipt | None]:
            page = parse_struct(TitleProof, document, "proof")
            self._verifier.verify_receipt_proof(
                require_object(document["current"]), receipt=receipt, period=period
            )
            return page, check_title_page(page, version)[1]

        route = ProofRoute(
            f"/v1/receipts/{receipt}/title",
            query="" if version is None else f"&version={version}&last_height={last_height}",
            checkpoint_fields=("current", "checkpoint"),
            needs_optional_data=True,
            allows_mirrors=allows_mirrors,
        )
        return self._reader.read_proof(route, verify_page, period)
