"""Fetches request, title, batch and portfolio proofs, which can take several responses."""

import json
import time
from collections.abc import Callable, Generator, Iterable, Iterator, Mapping, Sequence
from contextlib import closing
from dataclasses import dataclass, replace
from functools import partial
from typing import cast

from vidalia.codec import (
    HASH_CODEC,
    U64_CODEC,
    ListCodec,
    parse_struct,
    raise_malformed,
    require_object,
)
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
from vidalia.json_text import get_field, parse_bulk_json
from vidalia.operations import VersionedReceipt
from vidalia.operator_pool import OperatorPool
from vidalia.pages import split_into_chunks, stream_pages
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
_MIRROR_GRACE_S = 4
_MIRROR_SCHEDULE_S = 16
"""With the grace, a third of the 64 s for which operators keep the state of a period."""

PageRecorder = Callable[[list[Holding], ProofPage], object]
"""Gets the verified pages of a portfolio by ascending id."""


@dataclass(frozen=True)
class _Listing:
    """A page of the ids of an account, with the proof of their number."""

    counts: CountsProof
    ids: Sequence[int]
    max_count: int
    """The most ids that all pages can have."""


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


def _parse_listed_ids(values: object, cursor: int) -> Sequence[int]:
    """Returns the ids of the page of a listing from `cursor`."""
    ids = cast(Sequence[int], ListCodec(U64_CODEC).parse_value(values, "receipts"))
    check_ascending([cursor - 1, *ids])
    if len(ids) > _MAX_PAGE_IDS:
        raise_malformed("receipts", f"at most {_MAX_PAGE_IDS} ids")
    return ids


def _format_ids(listing: object) -> str:
    """Validating each of the equal answers of 34 members would take as long as the proofs."""
    return json.dumps(get_field(listing, "receipts"))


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
            except (RefusedError, UnavailableError) as error:
                # A silent member leaves that refusal unconfirmed.
                is_other = isinstance(error, RefusedError) and error.code != "period_expired"
                if is_other or not is_period_used:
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
        chunks = split_into_chunks(ids, MAX_PROOF_RECEIPTS)[1:]
        others = self._stream_pages(chunks, len(ids) - MAX_PROOF_RECEIPTS, first.checkpoint.period)
        return replace(first, pages=(*first.pages, *others))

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
        first = self._fetch_listing(account.leaf.id, checkpoint.period + 1, 0)
        # A period without a block repeats the state.
        while first.counts.checkpoint.root == checkpoint.root:
            first = self._fetch_listing(account.leaf.id, first.counts.checkpoint.period + 1, 0)
        receipts = BatchProof(version, checkpoint, account.state, ())
        proof = PortfolioProof(version, account.leaf.id, first.counts, receipts)
        tally = PortfolioTally(proof)
        chunks = self._stream_id_chunks(account, first, needs_agreement)
        with closing(self._stream_pages(chunks, first.max_count, checkpoint.period)) as pages:
            for page in pages:
                tally.add_pages([page])
                record_page(list_page_holdings(page), page)
        tally.check_completeness()
        return proof

    def _stream_id_chunks(
        self, proof: AccountProof, first: _Listing, needs_agreement: bool
    ) -> Iterator[Sequence[int]]:
        """Yields strictly ascending ids, and holds one page of the listing."""
        account, period = proof.leaf.id, first.counts.checkpoint.period
        cursor = id_count = 0
        while True:
            if needs_agreement:
                path = f"/v1/accounts/{account}/portfolio?period={period}&cursor={cursor}"
                text = self._pool.fetch_agreed_value(path, _format_ids, parse_body=parse_bulk_json)
                ids = _parse_listed_ids(json.loads(text), cursor)
            else:
                ids = (self._fetch_listing(account, period, cursor) if cursor else first).ids
            cursor, id_count = max(ids, default=-1) + 1, id_count + len(ids)
            if cursor > proof.state.receipts.size or id_count > first.max_count:
                raise_malformed("receipts", f"at most {first.max_count} ids that exist")
            yield from split_into_chunks(ids, MAX_PROOF_RECEIPTS)
            if len(ids) < _MAX_PAGE_IDS:
                return

    def _fetch_listing(self, account: int, period: int, cursor: int) -> _Listing:
        def verify_listing(listing: Mapping[str, object], period: int) -> _Listing:
            document = require_object(listing.get("counts"))
            proof = parse_struct(CountsProof, document, "counts")
            self._verifier.verify_checkpoint(require_object(document["checkpoint"]), period=period)
            counts = check_counts(proof, account)
            ids = _parse_listed_ids(listing.get("receipts"), cursor)
            min_count = 0 if cursor else min(max(counts.held, counts.pledged), _MAX_PAGE_IDS)
            if not min_count <= len(ids) <= counts.held + counts.pledged:
                raise_malformed("receipts", f"the ids of {counts}")
            return _Listing(proof, ids, counts.held + counts.pledged)

        route = ProofRoute(
            f"/v1/accounts/{account}/portfolio",
            query=f"&cursor={cursor}",
            needs_optional_data=True,
            parse_body=parse_bulk_json,
        )
        return self._reader.read_proof(route, verify_listing, period)

    def _stream_pages(
        self, chunks: Iterable[Sequence[int]], id_count: int, period: int
    ) -> Generator[ProofPage, None, None]:
        """`chunks` have about `id_count` ids."""
        schedule = _MirrorSchedule(id_count)

        def fetch_chunk(chunk: Sequence[int]) -> list[ProofPage]:
            proof = self._fetch_batch_page(chunk, period, allows_mirrors=schedule.allows_mirrors())
            schedule.received_count += len(chunk)
            return list(proof.pages)

        # The wait for a response head uses no bandwidth, so it does not narrow the window.
        get_time_s = self._pool.listed.transfer_clock.get_time_s
        return stream_pages(chunks, fetch_chunk, 1, get_time_s)

    def _fetch_batch_page(
        self, ids: Sequence[int], period: int | None, *, allows_mirrors: bool = True
    ) -> BatchProof:
        route = ProofRoute(
            "/v1/proofs/batch",
            build_body=lambda _: {"receipts": ids},
            allows_mirrors=allows_mirrors,
            parse_body=parse_bulk_json,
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
