"""The submission of the requests of one HTTP body."""

import time
from collections.abc import Sequence
from dataclasses import dataclass
from typing import cast

from vidalia.codec import raise_malformed
from vidalia.errors import RefusedError, UnavailableError, VidaliaError
from vidalia.failover.driver import (
    TRANSIENT_CODES,
    Call,
    Exchange,
    PendingError,
    Tally,
    UnconfirmedError,
    UnsignedRefusalError,
)
from vidalia.failover.policy import WRITE_WAIT_MS
from vidalia.fork import ProcessLock
from vidalia.formats import Acknowledgment
from vidalia.json_text import get_field, parse_bulk_json
from vidalia.operator_pool import OperatorPool
from vidalia.page_sizer import PageSizer
from vidalia.signing import SignedRequest
from vidalia.transport import OperatorError
from vidalia.verifier import Verifier, verify_in_same_block

_MAX_REQUEST_BYTES = 196_608
_REFUSAL_CODES = ("malformed_request", "invalid_signature", "invalid_expiry", "too_large")
_VERIFICATION_LOCK = ProcessLock()
"""Interleaved pages would finish later, and their objects would reach full garbage collections."""

PageResult = Acknowledgment | RefusedError | UnavailableError


@dataclass
class ProofRequest:
    """Receipts to prove with the acknowledgments of a page, and the last, unverified proof."""

    ids: Sequence[int]
    proof: object = None


class Submission:
    def __init__(
        self,
        pool: OperatorPool,
        verifier: Verifier,
        sizer: PageSizer,
        requests: Sequence[SignedRequest],
        proof_request: ProofRequest | None = None,
    ) -> None:
        self._proof_request = proof_request
        self._pool, self._verifier, self._requests = pool, verifier, requests
        self._results: dict[SignedRequest, PageResult] = {}
        self._last: Acknowledgment | None = None
        self._refusals: dict[tuple[SignedRequest, bool], Tally] = {}
        """Of each request, with and without signatures."""
        self._deadline_ms = 0
        self._sent_requests: dict[str, list[SignedRequest]] = {}
        self._sizer = sizer
        self._call_starts: dict[str, tuple[int, float]] = {}
        self._uploads: dict[str, tuple[int, float]] = {}
        """The bytes of the last call to each API URL, and the seconds until its response head."""

    def submit_page(self, deadline_ms: int | None = None) -> list[PageResult]:
        """Returns the verified acknowledgment of each request, or the reason for its absence."""
        for request in self._requests:
            if (byte_count := len(request.encoding)) > _MAX_REQUEST_BYTES:
                message = f"expected at most {_MAX_REQUEST_BYTES} bytes, got {byte_count}"
                self._results[request] = RefusedError("too_large", message)
        byte_count = sum(len(request.encoding) for request in self._requests)
        self._deadline_ms = deadline_ms or self._pool.compute_deadline_ms()
        route = "block-proof" if self._proof_request else "batch"
        exchange = Exchange(
            f"/v1/requests/{route}?wait_ms={WRITE_WAIT_MS}",
            self._accept_body,
            self._build_body,
            traffic="write",
            parse_body=bytes,
            # A hedge during the upload would only share the uplink with it.
            ready_in_s=self._sizer.estimate_excess_upload_s(byte_count),
            deadline_ms=self._deadline_ms,
            record_head=self._record_head,
        )
        try:
            if any(request not in self._results for request in self._requests):
                self._pool.run_exchange(exchange)
        except UnavailableError as error:
            if uploads := list(self._uploads.values()):
                self._sizer.record_upload(*max(uploads, key=lambda upload: upload[1]))
            return [self._results.get(request, error) for request in self._requests]
        return [self._results[request] for request in self._requests]

    def _build_body(self, api_url: str) -> object:
        requests = [request for request in self._requests if request not in self._results]
        self._sent_requests[api_url] = requests
        self._call_starts[api_url] = sum(len(item.encoding) for item in requests), time.monotonic()
        body = {"requests": [request.encoding.hex() for request in requests]}
        return {**body, "receipts": self._proof_request.ids} if self._proof_request else body

    def _record_head(self, api_url: str) -> None:
        byte_count, started_at = self._call_starts[api_url]
        self._uploads[api_url] = byte_count, time.monotonic() - started_at

    def _accept_body(self, body: object, call: Call) -> None:
        with _VERIFICATION_LOCK:
            try:
                response = parse_bulk_json(cast(bytes, body))
            except (ValueError, RecursionError):
                raise_malformed("response", "JSON")
            self._accept_response(response, call)
            self._sizer.record_upload(*self._uploads[call.api_url])

    def _accept_response(self, response: object, call: Call) -> None:
        requests, statuses = self._sent_requests[call.api_url], get_field(response, "results")
        if not isinstance(statuses, list) or len(statuses) != len(requests):
            raise_malformed("results", f"{len(requests)} statuses")
        if self._proof_request:
            self._proof_request.proof = get_field(response, "proof")
        reasons = [
            reason
            for request, status in zip(requests, statuses, strict=True)
            if request not in self._results
            and (reason := self._accept_status(request, status, call))
        ]
        if reasons:
            raise max(reasons, key=lambda reason: isinstance(reason, OperatorError))

    def _accept_status(
        self, request: SignedRequest, status: object, call: Call
    ) -> VidaliaError | None:
        """Returns why `request` stays open. Raises at a forgery: each could cost a pairing."""
        if isinstance(document := get_field(status, "acknowledgment"), dict):
            if self._last and self._last.signature.hex() == document.get("signature"):
                self._last = verify_in_same_block(document, request.id, self._last)
            else:
                self._last = self._verifier.verify_acknowledgment(document, request.id)
            self._results[request] = self._last
            return None
        if get_field(status, "status") == "pending":
            return PendingError("the request is pending")
        error = get_field(status, "error")
        code, message = str(get_field(error, "code")), repr(get_field(error, "message"))
        if code in TRANSIENT_CODES:
            return OperatorError(code, message)
        if code not in _REFUSAL_CODES:
            raise_malformed("results", "the status of each request")
        if call.committee and call.member is None:
            raise OperatorError(None, f"unsigned {code}: {message}")
        tally = self._refusals.setdefault((request, call.member is None), Tally())
        if (
            tally.add_answer(call.source, code)
            < (call.committee or self._pool.listed).agreement_count
        ):
            return UnconfirmedError(f"{code}: {message}")
        # `invalid_expiry` only starts a lookup, so it needs no signature.
        if call.member is None and code != "invalid_expiry":
            raise UnsignedRefusalError(self._deadline_ms)
        self._results[request] = RefusedError(code, message)
        return None


class OutageDetector:
    """Ends a bulk call, each further page of which would add its own timeout."""

    def __init__(self, timeout_s: float) -> None:
        self._timeout_s, self._answered_page_count = timeout_s, 0
        self.error: UnavailableError | None = None
        """Set once no page had an answer during the timeout of one."""

    def submit_page(self, submission: Submission) -> list[PageResult]:
        previous_count = self._answered_page_count
        results = submission.submit_page()
        if not all(isinstance(result, UnavailableError) for result in results):
            self._answered_page_count += 1
        elif results and self._answered_page_count == previous_count:
            self.error = UnavailableError(f"not sent after {self._timeout_s} s without an answer")
        return results
