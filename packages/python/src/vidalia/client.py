"""Verified reads and writes through any operator."""

import copy
import secrets
import time
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import suppress
from dataclasses import replace
from functools import cache, partial
from typing import Self, TypeVar, Unpack, cast

from vidalia.batcher import Batcher
from vidalia.block_proof import BlockOptions, BlockProof
from vidalia.block_reader import (
    BlockReader,
    ProvedWrite,
    VerifiedBlockProof,
    parse_proof_ids,
    select_freshness,
)
from vidalia.changes import Change, get_first_cursor
from vidalia.clock import DeviceClock, describe_offset
from vidalia.codec import (
    HASH_CODEC,
    U32_CODEC,
    U64_CODEC,
    JsonInput,
    raise_malformed,
)
from vidalia.committee import COMMITTEE_PATH, verify_committee_proof
from vidalia.document_reader import DocumentReader, PageRecorder
from vidalia.errors import RefusedError, UnavailableError, VerifyError, check_equal
from vidalia.expectation import OMITTED, PERIOD_MS, Expectation, Omitted, get_period, get_unix_ms
from vidalia.failover.driver import Exchange, PendingError
from vidalia.feed import (
    DEFAULT_PAGE_LENGTH,
    advance_tracker,
    build_feed_path,
    fetch_page_since,
    fetch_suspended_sites,
    get_tracker_lock,
    wait_for_change,
)
from vidalia.fork import reset_after_fork
from vidalia.formats import (
    AccountProof,
    Acknowledgment,
    Checkpoint,
    ReceiptProof,
    SiteProof,
    StateSummary,
)
from vidalia.freshness import FreshReader, ProofRoute
from vidalia.history import LookupOutage, RequestFinder, RequestLookup
from vidalia.history_formats import BatchProof, PortfolioProof, RequestProof
from vidalia.json_text import get_field
from vidalia.operations import Enforce, Operation, Pledge, Release, Transfer, VersionedReceipt
from vidalia.operator_pool import OperatorPool
from vidalia.page_sizer import MAX_PAGE_REQUESTS, MIN_PAGE_BYTES, PageSizer
from vidalia.pages import map_pages, split_into_chunks
from vidalia.pledge_locks import fetch_pledge_locks
from vidalia.portfolio import PledgeLocks, check_block_receipt, check_collateral, list_receipts
from vidalia.prior_versions import PriorVersionReader, VersionQuery
from vidalia.registry import parse_registry
from vidalia.signing import (
    AccountSigner,
    RejectedError,
    SignedRequest,
    UnknownOutcomeError,
    sign_request,
)
from vidalia.submission import OutageDetector, PageResult, ProofRequest, Submission
from vidalia.system_table import SystemKey, SystemProof, build_system_path
from vidalia.title import Title
from vidalia.tracker import (
    AccountTracker,
    AccountUpdate,
    ChangePage,
    Reconciliation,
    list_suspended_sites,
)
from vidalia.verifier import Verifier
from vidalia.versions import MAX_PAGE_RECEIPTS, fetch_version_page

T = TypeVar("T")

_REQUEST_LIFETIME_MS = 20_000
"""Time from signing to the expiry of a request."""
_UNPLEDGED_VERSION = 2**32 - 1
"""No pledge gives a receipt this version, so the ledger rejects a release that names it."""

SubmitResult = Acknowledgment | RejectedError | RefusedError | UnknownOutcomeError
"""What `Client.submit_request` returns or raises."""


class Client:
    """A thread-safe client of one registry. No checkpoint is older than its earlier calls."""

    def __init__(
        self,
        registry: JsonInput,
        *,
        timeout_s: float = 20,
        get_time_ms: Callable[[], int] = get_unix_ms,
        record_request: Callable[[SignedRequest], object] | None = None,
    ) -> None:
        """`registry` is the content of a `registry.json` from a source that the caller trusts.

        `record_request` gets each request before it is sent. Store it to resolve a write after an
        interruption. `submit_operations`, and `submit_requests` of over 400 requests, call it on
        other threads.
        """
        self.registry = parse_registry(registry)
        self.verifier = Verifier(self.registry.group_public_key, get_time_ms=get_time_ms)
        self._registry_id = self.registry.registry_id
        self._record_request = record_request
        self._create_readers(timeout_s)
        reset_after_fork(self, Client._replace_readers)

    def _replace_readers(self) -> None:
        """A child process needs its own connections, and has none of the parent's threads."""
        known_period = self._reader.known_period
        self._create_readers(self._pool.timeout_s)
        self._reader.record_period(known_period)

    def _create_readers(self, timeout_s: float) -> None:
        self._pool = OperatorPool(
            self.registry, self.verifier, timeout_s, self._record_date, self._get_corrected_time_ms
        )
        self._clock = DeviceClock(self._pool, self.verifier.get_time_ms)
        self._reader = FreshReader(self._pool, self._clock, self._prove_time_ms)
        self._bulk_sizer, shared_sizer = PageSizer(MIN_PAGE_BYTES), PageSizer(MIN_PAGE_BYTES)
        self._submissions = Batcher[SignedRequest, PageResult](
            lambda requests: shared_sizer.take_page(iter(requests)),
            lambda page, deadline_ms: Submission(
                self._pool, self.verifier, shared_sizer, page
            ).submit_page(deadline_ms),
            timeout_s,
        )
        self._documents = DocumentReader(self._pool, self._reader, self.verifier)
        self._blocks = BlockReader(self._pool, self._reader, self.verifier)
        self._prior_versions = PriorVersionReader(self._pool)
        self._finder = RequestFinder(self._pool, self.verifier)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self._pool.close_connections()

    def fetch_checkpoint(self, period: int | None = None) -> Checkpoint:
        """Returns a verified checkpoint: that of `period`, or else one of the last seconds."""
        return self._reader.read_checkpoint(self.verifier.verify_checkpoint, period)

    def fetch_proof(
        self,
        receipt: int,
        *,
        holder: int | Omitted = OMITTED,
        pledgee: int | Omitted = OMITTED,
        period: int | None = None,
        min_period: int = 0,
        after: Acknowledgment | None = None,
    ) -> ReceiptProof:
        """Returns a verified proof against `period`, or else against `min_period` or a later one.

        The proof then includes every request that was acknowledged before the call, which takes
        until the current period is signed. With `after`, it waits only for that request's effect.
        Raises a `VerifyError` if an authentic proof shows another `holder` or `pledgee`.
        """
        expectation = Expectation(receipt, holder, pledgee, period)
        verify_proof = partial(self.verifier.verify_receipt_proof, receipt=receipt)
        route = ProofRoute(f"/v1/receipts/{receipt}/proof", required_receipt=receipt)
        proof = self._reader.read_proof(route, verify_proof, period, min_period, after)
        expectation = replace(expectation, period=proof.checkpoint.period)
        expectation.check_proof(proof, self.verifier.get_time_ms())
        return proof

    def fetch_batch_proof(
        self, receipts: Sequence[int], *, period: int | None = None
    ) -> BatchProof:
        """Returns one proof of `receipts` with their terms and sites; see `list_holdings`."""
        return self._documents.fetch_batch_proof(receipts, period)

    def check_collateral(self, receipts: Sequence[int], pledgee: int) -> BatchProof:
        """Returns a current proof of `receipts`, if all are collateral for `pledgee`.

        Raises a `VerifyError` unless each is active, pledged to it, not locked and at a site in
        good standing.
        """
        proof = self.fetch_batch_proof(receipts)
        self._check_collateral([proof], pledgee)
        return proof

    def fetch_pledge_locks(self, pledgee: int, state: StateSummary) -> PledgeLocks:
        """Returns the pledges that `pledgee` has locked for deals, for `list_collateral`.

        `state` is that of a verified proof of the last minute.
        """
        return fetch_pledge_locks(self._pool, pledgee, state)

    def _check_collateral(self, proofs: Sequence[BatchProof | BlockProof], pledgee: int) -> None:
        if not any(map(list_receipts, proofs)):
            raise VerifyError("incomplete", "expected at least one receipt")
        for proof in proofs:  # A proved failure needs no members.
            check_collateral(proof, pledgee)
        fetch_locks = cache(partial(self.fetch_pledge_locks, pledgee))
        for proof in proofs:
            check_collateral(proof, pledgee, fetch_locks(proof.state))

    def fetch_block_proof(
        self, receipts: Sequence[int], **options: Unpack[BlockOptions]
    ) -> VerifiedBlockProof:
        """Returns a verified block proof of up to 256 `receipts`; see `list_holdings`.

        By default the client draws a `nonce`, so the proof includes every request that was
        acknowledged before the call, whatever the device's clock says. With `after` or
        `min_height`, it does so only if no block is recent. A `VerifyError` with the code
        `unknown_receipt` is proved too.
        """
        return self._blocks.fetch_page(parse_proof_ids(receipts), select_freshness(options))

    def fetch_block_proofs(
        self, receipts: Sequence[int], **options: Unpack[BlockOptions]
    ) -> list[VerifiedBlockProof]:
        """Like `fetch_block_proof`, for any number. The proofs may be of different blocks."""
        return self._blocks.fetch_proofs(receipts, select_freshness(options))

    def check_block_receipt(
        self,
        receipt: int,
        *,
        holder: int | Omitted = OMITTED,
        pledgee: int | Omitted = OMITTED,
        **options: Unpack[BlockOptions],
    ) -> VerifiedBlockProof:
        """Like `fetch_block_proof`, and raises a `VerifyError` for another `holder` or `pledgee`.

        Naming `pledgee` also requires that the receipt is collateral.
        """
        expectation = Expectation(receipt, holder, pledgee, None)
        verified = self.fetch_block_proof([receipt], **options)
        check_block_receipt(verified.proof, expectation)
        if pledgee is not OMITTED:
            self._check_collateral([verified.proof], pledgee)
        return verified

    def check_block_collateral(
        self, receipts: Sequence[int], pledgee: int, **options: Unpack[BlockOptions]
    ) -> list[VerifiedBlockProof]:
        """Like `check_collateral`, with the proofs of `fetch_block_proofs`."""
        U32_CODEC.parse_value(pledgee, "pledgee")
        proofs = self.fetch_block_proofs(receipts, **options)
        self._check_collateral([verified.proof for verified in proofs], pledgee)
        return proofs

    def fetch_portfolio(self, account: int, *, period: int | None = None) -> PortfolioProof:
        """Returns a verified proof of all active receipts that `account` holds or has in pledge.

        It waits for the checkpoint after `period`, or after the current one.
        """
        return self._documents.fetch_portfolio(self.fetch_account_proof(account, period=period))

    def stream_portfolio(
        self, account: int, record_page: PageRecorder, *, period: int | None = None
    ) -> PortfolioProof:
        """Like `fetch_portfolio`, in bounded memory.

        `record_page` gets the holdings and the proof of each verified page by ascending id, and the
        result has no page. Only a return proves that no receipt is missing.
        """
        return self._documents.stream_portfolio(
            self.fetch_account_proof(account, period=period), record_page
        )

    def fetch_title(self, receipt: int, *, period: int | None = None) -> Title:
        """Returns the verified history of `receipt` since its issue."""
        return self._documents.fetch_title(receipt, period)

    def fetch_request_proof(self, request_id: bytes, *, period: int | None = None) -> RequestProof:
        """Returns a verified proof of the content and the outcome of a request of any age."""
        return self._documents.fetch_request_proof(request_id, period)

    def fetch_changes(
        self,
        cursor: int = 0,
        *,
        cursor_period: int | None = None,
        limit: int = DEFAULT_PAGE_LENGTH,
        account: int | None = None,
        released_by: Sequence[int] = (),
        period: int | None = None,
    ) -> ChangePage:
        """Returns a page of the change feed, up to `period` or else to a current checkpoint.

        With `account`: the changes that name it, every enforcement, and releases of `released_by`.
        """
        path = build_feed_path(cursor, limit, account, released_by)
        proof = self.fetch_account_proof(0, period=period)
        return fetch_page_since(self._pool, path, (cursor, cursor_period), proof)

    def poll_account(self, tracker: AccountTracker) -> AccountUpdate:
        """Waits up to 5 s for a change, and then advances `tracker` to a current checkpoint.

        Returns the changes of its account, and of the standing of its receipts' sites. After an
        error, `tracker` is unchanged.
        """
        wait_for_change(self._pool, tracker)
        proof = self.fetch_account_proof(tracker.account)
        with get_tracker_lock(tracker):
            advanced = copy.copy(tracker)
            changes = advance_tracker(self._pool, advanced, proof)
            sites, recent_sites = self._fetch_suspended_sites(tracker, proof)
            update = AccountUpdate(changes, advanced.apply_suspensions(sites, recent_sites))
            vars(tracker).update(vars(advanced))
            return update

    def _fetch_suspended_sites(
        self, tracker: AccountTracker, proof: AccountProof
    ) -> tuple[frozenset[int], frozenset[int]]:
        """`tracker` is about to advance to `proof`."""
        # A long feed outlasts the time for which operators keep the period of `proof`.
        period, end = self.fetch_checkpoint().period, proof.checkpoint.period
        return fetch_suspended_sites(self._pool, period, tracker.cursor_period, end)

    def poll_account_changes(self, tracker: AccountTracker) -> list[Change]:
        """Like `poll_account`, but leaves the sites to a later call or reconciliation."""
        wait_for_change(self._pool, tracker)
        proof = self.fetch_account_proof(tracker.account)
        with get_tracker_lock(tracker):
            return advance_tracker(self._pool, tracker, proof)

    def reconcile_account(self, tracker: AccountTracker) -> Reconciliation:
        """Advances `tracker` to a current portfolio proof, compares them, and restarts it there.

        Other calls for `tracker` wait until it ends.
        """

        def verify_proof(document: JsonInput, period: int) -> AccountProof:
            proof = self.verifier.verify_account_proof(document, tracker.account, period=period)
            if get_first_cursor(proof.state.height + 1) < tracker.cursor:
                raise PendingError(
                    f"expected a proof at or after cursor {tracker.cursor}, "
                    f"got height {proof.state.height}"
                )
            return proof

        route = ProofRoute(
            f"/v1/accounts/{U32_CODEC.parse_value(tracker.account, 'account')}/proof"
        )
        with get_tracker_lock(tracker):
            proof = self.fetch_account_proof(tracker.account)
            if get_first_cursor(proof.state.height + 1) < tracker.cursor:
                # This only checks the cursor.
                advance_tracker(self._pool, tracker, proof)
                proof = self._reader.read_proof(route, verify_proof, None)
            portfolio = self._documents.fetch_portfolio(proof)
            _, recent_sites = self._fetch_suspended_sites(tracker, proof)
            changes = advance_tracker(self._pool, tracker, proof)
            mismatches = tracker.reconcile_portfolio(portfolio)
            site_changes = tracker.apply_suspensions(list_suspended_sites(portfolio), recent_sites)
            return Reconciliation(portfolio, changes, mismatches, site_changes)

    def fetch_site_proof(
        self,
        site: int,
        *,
        period: int | None = None,
        min_period: int = 0,
        after: Acknowledgment | None = None,
    ) -> SiteProof:
        """Like `fetch_proof`, for the limits and outstanding totals of `site`."""
        path = f"/v1/sites/{U32_CODEC.parse_value(site, 'site')}/proof"
        verify_proof = partial(self.verifier.verify_site_proof, site=site)
        return self._reader.read_proof(ProofRoute(path), verify_proof, period, min_period, after)

    def fetch_account_proof(
        self,
        account: int,
        *,
        period: int | None = None,
        min_period: int = 0,
        after: Acknowledgment | None = None,
    ) -> AccountProof:
        """Like `fetch_proof`, for the keys of `account`."""
        path = f"/v1/accounts/{U32_CODEC.parse_value(account, 'account')}/proof"
        verify_proof = partial(self.verifier.verify_account_proof, account=account)
        return self._reader.read_proof(ProofRoute(path), verify_proof, period, min_period, after)

    def fetch_system_proof(
        self,
        key: SystemKey,
        *,
        period: int | None = None,
        min_period: int = 0,
        after: Acknowledgment | None = None,
    ) -> SystemProof:
        """Like `fetch_proof`, for delegates and consent, locks, or the registrar's records."""
        path = build_system_path(key)
        verify_proof = partial(self.verifier.verify_system_proof, key=key)
        return self._reader.read_proof(ProofRoute(path), verify_proof, period, min_period, after)

    def check_account_keys(
        self, account: int, key: bytes, recovery_key: bytes | None = None
    ) -> AccountProof:
        """Returns a current proof that `account` has exactly these public keys.

        Call it before using a new account: the warehouse chooses both, and either controls it.
        """
        proof = self.fetch_account_proof(account)
        check_equal("wrong_key", "signing key", key, proof.leaf.key)
        check_equal("wrong_recovery_key", "recovery key", recovery_key, proof.leaf.recovery_key)
        return proof

    def fetch_acknowledgment(self, request_id: bytes) -> Acknowledgment:
        """Returns the verified acknowledgment of a request, which may be a rejection."""
        lookup = self.find_request(request_id)
        if lookup.acknowledgment:
            return lookup.acknowledgment
        if lookup.result is None:
            raise UnavailableError(
                f"the outcome of request {request_id.hex()} is unknown: it is not in the kept "
                "history, but may be pending or pruned; see find_request"
            )
        raise UnavailableError(
            f"request {request_id.hex()} has the outcome {lookup.outcome} at height "
            f"{lookup.result.height}, but no operator proves it; see find_request"
        )

    def find_request(
        self, request: SignedRequest | bytes, expires_at_ms: int | None = None
    ) -> RequestLookup:
        """Returns the outcome of a request of any age.

        It can be `expired` only if `request` is the signed request, or its id with `expires_at_ms`.
        """
        if isinstance(request, SignedRequest):
            return self.find_request(request.id, request.expires_at_ms)
        request_id = HASH_CODEC.parse_value(request.hex(), "request_id")
        [lookup] = self._finder.find_requests([(request_id, expires_at_ms)])
        if isinstance(lookup, UnavailableError):
            raise lookup
        if lookup.acknowledgment:
            self._record_acknowledgment(lookup.acknowledgment)
        return lookup

    def fetch_registry_id(self) -> bytes:
        """Returns the registry file's id, or else a proved one."""
        if self._registry_id is None:
            exchange = Exchange(
                COMMITTEE_PATH, lambda proof, _: verify_committee_proof(self.verifier, proof)
            )
            self._registry_id = self._pool.run_exchange(exchange).registry_id
        return self._registry_id

    def sign_operations(self, key: AccountSigner, operations: Sequence[Operation]) -> SignedRequest:
        """Signs `operations`, which apply all or nothing, with an expiry by the operators' time.

        Raises `UnavailableError` if no operator has stated the time.
        """
        self.fetch_registry_id()
        return self._sign_with_offset(key, operations, self._clock.fetch_signing_offset())

    def _sign_with_offset(
        self, key: AccountSigner, operations: Sequence[Operation], offset_ms: int
    ) -> SignedRequest:
        return sign_request(
            key,
            self.fetch_registry_id(),
            operations,
            expires_at_ms=self._clock.get_time_ms() + offset_ms + _REQUEST_LIFETIME_MS,
            nonce=secrets.randbits(32),
        )

    def submit_request(self, request: SignedRequest) -> Acknowledgment:
        """Returns the verified acknowledgment that `request` committed.

        Raises `RejectedError` or `RefusedError` if it can never apply, and `UnknownOutcomeError`
        if it may have.
        """
        return self._submit_request(request, self._submissions.run_item)

    def submit_with_proof(self, request: SignedRequest, receipts: Sequence[int]) -> ProvedWrite:
        """Like `submit_request`, with a block proof of up to 256 `receipts` in the same response.

        Raises `MissingProofError` if only the proof fails.
        """
        proof_request = ProofRequest(parse_proof_ids(receipts))
        submission = Submission(
            self._pool, self.verifier, self._bulk_sizer, [request], proof_request
        )
        acknowledgment = self._submit_request(request, lambda _: submission.submit_page()[0])
        return self._blocks.complete_write(acknowledgment, proof_request)

    def _submit_request(
        self, request: SignedRequest, send_request: Callable[[SignedRequest], PageResult]
    ) -> Acknowledgment:
        if not isinstance(request.encoding, bytes):  # It would fail the others of its page.
            raise_malformed("request.encoding", "bytes")
        try:
            if self._record_request:
                self._record_request(request)
            try:
                answer = send_request(request)
            except UnavailableError as error:
                answer = error
            [result] = self._build_results([(request, answer)])
        except KeyboardInterrupt as interrupt:
            interrupt.add_note(
                f"the outcome of request {request.id.hex()}, which expires at Unix time "
                f"{request.expires_at_ms} ms, is unknown"
            )
            raise
        if isinstance(result, Exception):
            raise result
        return result

    def submit_requests(self, requests: Sequence[SignedRequest]) -> list[SubmitResult]:
        """Submits independent `requests`, which may execute in any order. Returns their results."""
        record_request = self._record_request
        if record_request and len(requests) <= MAX_PAGE_REQUESTS:
            # A recorder may be bound to the caller's thread, as a `sqlite3` connection is.
            for request in requests:
                record_request(request)
            record_request = None
        outage = OutageDetector(self._pool.timeout_s)
        return cast(list[SubmitResult], self._submit_entries(requests, record_request, outage))

    def submit_operations(
        self, key: AccountSigner, operation_lists: Sequence[Sequence[Operation]]
    ) -> list[SubmitResult | Exception]:
        """Like `submit_requests`, for one request of each entry of `operation_lists`.

        Each is signed just before it is sent, so none expires in a long list. If signing fails,
        that error is the result. After a timeout without any answer, the remaining entries get an
        `UnavailableError` unsigned.
        """

        outage = OutageDetector(self._pool.timeout_s)

        def sign_entry(operations: Sequence[Operation]) -> SignedRequest | Exception:
            if outage.error:
                return outage.error
            try:
                return self.sign_operations(key, operations)
            except UnavailableError as error:
                outage.error = error
                return error
            except Exception as error:  # Raising it would lose the results of earlier entries.
                return error

        # This thread signs: many threads would contend for the interpreter lock at each signature.
        return self._submit_entries(map(sign_entry, operation_lists), self._record_request, outage)

    def fetch_versions(self, receipts: Sequence[int]) -> list[VersionedReceipt]:
        """Returns the version of each receipt as one operator states it, and 0 if it knows none.

        The ledger rejects a request with a false version or an unknown receipt.
        """
        ids = [U32_CODEC.parse_value(receipt, "receipt") for receipt in receipts]
        fetch_page = partial(fetch_version_page, self._pool)
        versions = map_pages(split_into_chunks(ids, MAX_PAGE_RECEIPTS), fetch_page)
        return list(map(VersionedReceipt, ids, (version or 0 for version in versions)))

    def write_receipt(
        self,
        key: AccountSigner,
        receipt: int,
        build_operation: Callable[[VersionedReceipt], Operation],
    ) -> Acknowledgment:
        """Submits the operation that `build_operation` returns for the version of `receipt`.

        That is its version when the call began. One operator's statement of it suffices, except for
        a release or an enforcement.
        """
        return self._write_receipt(key, receipt, build_operation, self.submit_request)

    def write_with_proof(
        self,
        key: AccountSigner,
        receipt: int,
        build_operation: Callable[[VersionedReceipt], Operation],
    ) -> ProvedWrite:
        """Like `write_receipt`, with a block proof of `receipt`; see `submit_with_proof`."""
        submit_request = partial(self.submit_with_proof, receipts=[receipt])
        return self._write_receipt(key, receipt, build_operation, submit_request)

    def _write_receipt(
        self,
        key: AccountSigner,
        receipt: int,
        build_operation: Callable[[VersionedReceipt], Operation],
        submit_request: Callable[[SignedRequest], T],
    ) -> T:
        def submit_operation(operation: Operation) -> T:
            return submit_request(self.sign_operations(key, [operation]))

        def submit_first_operation(operation: Operation) -> T:
            if not self._clock.try_confirm_first_write(self._verify_period_end_ms):
                return submit_operation(operation)
            try:
                return submit_request(self._sign_with_offset(key, [operation], 0))
            except RefusedError as error:
                # An old checkpoint has confirmed a slow clock. This code means it never executed.
                if error.code != "invalid_expiry" or self._clock.offset_ms < _REQUEST_LIFETIME_MS:
                    raise
            return submit_operation(operation)

        query = VersionQuery(U64_CODEC.parse_value(receipt, "receipt"))
        stated_version, kind = self._prior_versions.fetch_stated_version(query)
        operation = build_operation(VersionedReceipt(receipt, stated_version))
        if kind != "old" or isinstance(operation, Release | Enforce):
            version = self._prior_versions.fetch_prior_version(query)
            if version != stated_version:
                version = _UNPLEDGED_VERSION if version is None else version
                operation = build_operation(VersionedReceipt(receipt, version))
            return submit_operation(operation)
        try:
            return submit_first_operation(operation)
        except RejectedError as error:
            version = None
            if error.acknowledgment.result.outcome == "version_conflict":
                with suppress(RefusedError, UnavailableError):
                    version = self._prior_versions.fetch_prior_version(query)
            if version is None:
                raise
            if (corrected := build_operation(VersionedReceipt(receipt, version))) == operation:
                raise
        return submit_operation(corrected)

    def _verify_period_end_ms(self, checkpoint: object) -> int:
        period = U64_CODEC.parse_value(get_field(checkpoint, "period"), "period")
        self.verifier.verify_checkpoint(cast(JsonInput, checkpoint), period=period)
        return (period + 1) * PERIOD_MS

    def transfer_receipt(self, key: AccountSigner, receipt: int, to: int) -> Acknowledgment:
        return self.write_receipt(key, receipt, lambda versioned: Transfer(versioned, to))

    def pledge_receipt(self, key: AccountSigner, receipt: int, to: int) -> Acknowledgment:
        return self.write_receipt(key, receipt, lambda versioned: Pledge(versioned, to))

    def transfer_with_proof(self, key: AccountSigner, receipt: int, to: int) -> ProvedWrite:
        return self.write_with_proof(key, receipt, lambda versioned: Transfer(versioned, to))

    def pledge_with_proof(self, key: AccountSigner, receipt: int, to: int) -> ProvedWrite:
        return self.write_with_proof(key, receipt, lambda versioned: Pledge(versioned, to))

    def release_receipt(
        self, key: AccountSigner, receipt: int, *, version: int | None = None
    ) -> Acknowledgment:
        """Ends the pledge that has `version`, or else the one that existed when the call began."""
        if version is None:
            return self.write_receipt(key, receipt, Release)
        release = Release(VersionedReceipt(receipt, version))
        return self.submit_request(self.sign_operations(key, [release]))

    def _submit_entries(
        self,
        entries: Iterable[SignedRequest | Exception],
        record_request: Callable[[SignedRequest], object] | None,
        outage: OutageDetector,
    ) -> list[SubmitResult | Exception]:
        """Takes each of `entries` just before it is sent. An exception is its own result."""
        taken: list[SignedRequest | Exception] = []

        def take_entries() -> Iterator[SignedRequest | Exception]:
            for entry in entries:
                taken.append(entry)
                yield entry

        def submit_page(
            page: list[SignedRequest | Exception],
        ) -> list[tuple[SignedRequest, PageResult]]:
            requests = [entry for entry in page if isinstance(entry, SignedRequest)]
            if outage.error:
                return [(request, outage.error) for request in requests]
            if record_request and requests:
                started_at = time.monotonic()
                for request in requests:
                    record_request(request)
                self._bulk_sizer.record_storage(len(requests), time.monotonic() - started_at)
            submission = Submission(self._pool, self.verifier, self._bulk_sizer, requests)
            return list(zip(requests, outage.submit_page(submission), strict=True))

        pages = iter(partial(self._bulk_sizer.take_page, take_entries()), [])
        answers = map_pages(pages, submit_page)
        # Lookups are CPU-bound, so concurrent chunks would all miss their deadlines.
        chunks = split_into_chunks(answers, MAX_PAGE_REQUESTS)
        lookup_outage = LookupOutage()
        results = (item for chunk in chunks for item in self._build_results(chunk, lookup_outage))
        return [entry if isinstance(entry, Exception) else next(results) for entry in taken]

    def _build_results(
        self,
        answers: Sequence[tuple[SignedRequest, PageResult]],
        outage: LookupOutage | None = None,
    ) -> list[SubmitResult]:
        # A request that is refused for its expiry may have executed earlier.
        expired = [
            request
            for request, answer in answers
            if isinstance(answer, RefusedError) and answer.code == "invalid_expiry"
        ]
        offset_ms = self._clock.check_offset() if expired else 0
        found = self._finder.find_requests(
            [(item.id, item.expires_at_ms) for item in expired], outage
        )
        lookups = dict(zip(expired, found, strict=True))

        def build_result(request: SignedRequest, answer: PageResult) -> SubmitResult:
            if isinstance(answer, UnavailableError):
                return UnknownOutcomeError(request, answer)
            if isinstance(answer, RefusedError):
                if (lookup := lookups.get(request)) is None:
                    return answer
                if offset_ms:
                    answer.args = (f"{answer}; {describe_offset(offset_ms)}",)
                if isinstance(lookup, RequestLookup) and lookup.outcome == "expired":
                    return answer
                if isinstance(lookup, UnavailableError) or lookup.acknowledgment is None:
                    return UnknownOutcomeError(request, answer)
                answer = lookup.acknowledgment
            self._record_acknowledgment(answer)
            return answer if answer.result.outcome == "committed" else RejectedError(answer)

        return [build_result(request, answer) for request, answer in answers]

    def _record_acknowledgment(self, acknowledgment: Acknowledgment) -> None:
        self._reader.record_period(get_period(acknowledgment.block.record.timestamp_ms))

    def _prove_time_ms(self, deadline_ms: int) -> int:
        return self._blocks.prove_time_ms(deadline_ms)

    def _record_date(self, unix_ms: int) -> None:
        self._clock.record_operator_time(unix_ms)

    def _get_corrected_time_ms(self) -> int:
        return self._clock.get_time_ms() + self._clock.offset_ms
