"""Fetches request, title, batch and portfolio proofs, which can take several responses."""

import time
from collections.abc import Mapping, Sequence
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
from vidalia.portfolio import check_ascending, check_counts, check_portfolio
from vidalia.title import Title, check_title, check_title_page, rebase_entries
from vidalia.verifier import Verifier

_MIRROR_GRACE_S = 4
_MIRROR_SCHEDULE_S = 16
"""With the grace, a third of the 64 s for which operators keep the state of a period."""


class _MirrorSchedule:
    """Mirrors serve a download only until it has fallen behind."""

    def __init__(self) -> None:
        self._started_at, self._is_behind = time.monotonic(), False

    def allows_mirrors(self, progress: float = 0) -> bool:
        """`progress` is the part of the download that is done."""
        if time.monotonic() - self._started_at >= _MIRROR_GRACE_S + _MIRROR_SCHEDULE_S * progress:
            self._is_behind = True
        return not self._is_behind


def _parse_listed_ids(listing: object) -> list[int]:
    if not isinstance(values := get_field(listing, "receipts"), list):
        raise_malformed("receipts", "an array")
    ids = [U64_CODEC.parse_value(value, "receipt") for value in values]
    check_ascending(ids)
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
        try:
            try:
                return self._assemble_portfolio(account, needs_agreement=False)
            except VerifyError:
                # A false id shows only in its proof. With agreement, that costs only one download.
                return self._assemble_portfolio(account, needs_agreement=True)
        except VerifyError as error:
            raise UnavailableError(f"the operators' answer is inconsistent: {error}") from None

    def _assemble_portfolio(
        self, account_proof: AccountProof, *, needs_agreement: bool
    ) -> PortfolioProof:
        account, checkpoint = account_proof.leaf.id, account_proof.checkpoint
        version, state = account_proof.format_version, account_proof.state
        path = f"/v1/accounts/{account}/portfolio"
        counts, ids = self._fetch_listing(path, account, checkpoint.period + 1)
        # A period without a block repeats the state.
        while counts.checkpoint.root == checkpoint.root:
            counts, ids = self._fetch_listing(path, account, counts.checkpoint.period + 1)
        if needs_agreement:
            ids = self._pool.fetch_agreed_value(
                f"{path}?period={counts.checkpoint.period}", _parse_listed_ids
            )
        if max(ids, default=-1) >= state.receipts.size:
            raise_malformed("receipts", "ids that exist")
        receipts = BatchProof(version, checkpoint, state, self._fetch_pages(ids, checkpoint.period))
        proof = PortfolioProof(version, account, counts, receipts)
        check_portfolio(proof)
        return proof

    def _fetch_listing(self, path: str, account: int, period: int) -> tuple[CountsProof, list[int]]:
        def verify_listing(
            listing: Mapping[str, object], period: int
        ) -> tuple[CountsProof, list[int]]:
            document = require_object(listing.get("counts"))
            proof = parse_struct(CountsProof, document, "counts")
            self._verifier.verify_checkpoint(require_object(document["checkpoint"]), period=period)
            counts, ids = check_counts(proof, account), _parse_listed_ids(listing)
            if not max(counts.held, counts.pledged) <= len(ids) <= counts.held + counts.pledged:
                raise_malformed("receipts", f"the ids of {counts}")
            return proof, ids

        return self._reader.read_proof(
            ProofRoute(path, needs_optional_data=True), verify_listing, period
        )

    def _fetch_pages(self, ids: Sequence[int], period: int) -> tuple[ProofPage, ...]:
        schedule, received_count = _MirrorSchedule(), 0

        def fetch_chunk(chunk: Sequence[int]) -> list[ProofPage]:
            nonlocal received_count
            allows_mirrors = schedule.allows_mirrors(received_count / len(ids))
            proof = self._fetch_batch_page(chunk, period, allows_mirrors=allows_mirrors)
            received_count += len(chunk)
            return list(proof.pages)

        return tuple(map_pages(split_into_chunks(ids, MAX_PROOF_RECEIPTS), fetch_chunk, 1))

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
