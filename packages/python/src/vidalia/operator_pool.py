"""The operators of a registry. An answer without a proof needs signatures of its proved members.

One operator can list many URLs of its own in a registry file, but cannot sign for other members.
"""

from collections.abc import Callable
from contextlib import suppress
from dataclasses import replace
from functools import partial
from threading import Lock, Thread
from typing import TypeVar

from vidalia.codec import require_object
from vidalia.committee import COMMITTEE_PATH, Committee, verify_committee_proof
from vidalia.errors import RefusedError, UnavailableError
from vidalia.expectation import MAX_CHECKPOINT_AGE_MS, get_age_ms
from vidalia.failover.driver import (
    Call,
    Exchange,
    FailoverDriver,
    Tally,
    UnconfirmedError,
    UnsignedRefusalError,
    get_monotonic_ms,
)
from vidalia.json_text import parse_response_json
from vidalia.registry import Registry
from vidalia.verifier import Verifier

T = TypeVar("T")

_COMMITTEE_LIFETIME_MS = 60_000
_STALLED_READ_MS = 1_000
"""A signed read that is open for this long looks for a later committee."""
_REFRESH_MS = 3_000
"""The timeout of that search, and the least time between two fetches of the committee."""
_UNPROVED_MESSAGE = "no current proof of the committee"


class _CommitteeChangedError(UnavailableError):
    """A proof of other members has replaced the committee of an open read."""


class OperatorPool:
    def __init__(
        self,
        registry: Registry,
        verifier: Verifier,
        timeout_s: float,
        record_date: Callable[[int], None],
        get_corrected_time_ms: Callable[[], int],
    ) -> None:
        self.timeout_s, self._verifier = timeout_s, verifier
        self._record_date, self._get_corrected_time_ms = record_date, get_corrected_time_ms
        self.listed = FailoverDriver(
            registry.api_urls, registry.mirror_urls, timeout_s, record_date
        )
        """The operators and mirrors of the registry file."""
        self._member_driver: FailoverDriver | None = None
        self._committee: Committee | None = None
        self._committee_lock, self._expires_at_ms = Lock(), 0
        self._refresh_lock, self._refresh_at_ms = Lock(), 0

    def close_connections(self) -> None:
        self.listed.close_connections()
        if self._member_driver:
            self._member_driver.close_connections()

    def compute_deadline_ms(self, max_timeout_s: float | None = None) -> int:
        timeout_s = self.timeout_s if max_timeout_s is None else min(max_timeout_s, self.timeout_s)
        return get_monotonic_ms() + int(1_000 * timeout_s)

    def run_exchange(self, exchange: Exchange[T]) -> T:
        """Returns the first accepted result. Raises `RefusedError` or `UnavailableError`."""
        if committee := exchange.committee:
            if exchange.traffic != "write":
                check = partial(self._check_committee, committee, get_monotonic_ms())
                exchange = replace(exchange, check_committee=check)
            return self._select_driver(committee).run_exchange(exchange)
        try:
            return self.listed.run_exchange(exchange)
        except UnsignedRefusalError as refusal:
            deadline_ms = refusal.deadline_ms
        if exchange.required_receipt is not None and get_monotonic_ms() >= self._expires_at_ms:
            self._check_absence(exchange.required_receipt, exchange.period, deadline_ms)
        signed = replace(exchange, deadline_ms=deadline_ms, prefers_mirrors=False)
        return self.run_signed_read(
            deadline_ms, lambda committee: self.run_exchange(replace(signed, committee=committee))
        )

    def run_signed_read(self, deadline_ms: int, read: Callable[[Committee], T]) -> T:
        """Calls `read` with the committee, and again if the members change meanwhile."""
        while True:
            with suppress(_CommitteeChangedError):
                return read(self.fetch_committee(deadline_ms))

    def fetch_agreed_value(
        self,
        path: str,
        select: Callable[[object], T],
        needs_quorum: Callable[[T], bool] = lambda _: False,
        deadline_ms: int | None = None,
        parse_body: Callable[[bytes], object] = parse_response_json,
    ) -> T:
        """Returns `select` of the response to `path` once an honest member has signed it."""

        def accept_response(committee: Committee, tally: Tally, response: object, call: Call) -> T:
            value = select(response)
            expected = committee.quorum if needs_quorum(value) else committee.agreement_count
            if (actual := tally.add_answer(call.source, value)) < expected:
                raise UnconfirmedError(
                    f"{actual} members have signed the answer, expected {expected}; "
                    "check that the registry file lists every member"
                )
            return value

        def read_value(committee: Committee) -> T:
            accept = partial(accept_response, committee, Tally())
            exchange = Exchange(path, accept, needs_agreement=True, deadline_ms=deadline_ms)
            return self.run_exchange(replace(exchange, committee=committee, parse_body=parse_body))

        return self.run_signed_read(deadline_ms or self.compute_deadline_ms(), read_value)

    def fetch_committee(self, deadline_ms: int) -> Committee:
        """Concurrent calls share one proof. Raises `UnavailableError`."""
        timeout_s = max(deadline_ms - get_monotonic_ms(), 0) / 1_000
        if not self._committee_lock.acquire(timeout=timeout_s):
            raise UnavailableError(_UNPROVED_MESSAGE)
        try:
            if self._committee is None or get_monotonic_ms() >= self._expires_at_ms:
                return self._update_committee(deadline_ms)
            return self._committee
        except UnavailableError as error:
            raise UnavailableError(f"{_UNPROVED_MESSAGE}: {error}") from None
        finally:
            self._committee_lock.release()

    def _check_absence(self, receipt: int, period: int | None, deadline_ms: int) -> None:
        """Raises `RefusedError` if the tree of `period` ends before `receipt`.

        The proof of receipt 0 has that size, and needs no committee, which less than a quorum
        cannot confirm. Half of the remaining time is left for the signatures.
        """

        def accept_response(response: object, _: Call) -> int:
            proof = self._verifier.verify_receipt_proof(
                require_object(response), receipt=0, period=period
            )
            return proof.state.receipts.size

        path, deadline_ms = (
            f"/v1/receipts/0/proof?period={period}",
            (get_monotonic_ms() + deadline_ms) // 2,
        )
        with suppress(UnavailableError, UnsignedRefusalError):
            exchange = Exchange(path, accept_response, traffic="proof", deadline_ms=deadline_ms)
            if receipt >= self.listed.run_exchange(exchange):
                raise RefusedError(
                    "not_found", f"receipt {receipt} does not exist in period {period}"
                )

    def _update_committee(self, deadline_ms: int, min_period: int = 0) -> Committee:
        try:
            committee = self._fetch_current_committee(self.listed, deadline_ms, min_period)
        finally:
            self._refresh_at_ms = get_monotonic_ms() + _REFRESH_MS
        self._committee = committee
        self._expires_at_ms = get_monotonic_ms() + _COMMITTEE_LIFETIME_MS
        return committee

    def _check_committee(self, committee: Committee, started_at_ms: int) -> None:
        """Raises if `committee` was replaced. Starts a refresh for a read that has stalled."""
        cached = self._committee or committee
        if (cached.identity_keys, cached.api_urls) != (committee.identity_keys, committee.api_urls):
            raise _CommitteeChangedError("the members have changed")
        is_due = get_monotonic_ms() >= max(started_at_ms + _STALLED_READ_MS, self._refresh_at_ms)
        if is_due and self._refresh_lock.acquire(blocking=False):
            Thread(target=self._refresh_committee, args=[cached.period + 1], daemon=True).start()

    def _refresh_committee(self, min_period: int) -> None:
        """Releases `_refresh_lock`. After a failure, as in a halt, the cached committee stays."""
        try:
            with suppress(UnavailableError):
                self._update_committee(get_monotonic_ms() + _REFRESH_MS, min_period)
        finally:
            self._refresh_lock.release()

    def _select_driver(self, committee: Committee) -> FailoverDriver:
        """Returns the listed operators, or the members if the list is shorter than a quorum."""
        if len(self.listed.api_urls) >= committee.quorum:
            return self.listed
        if not (driver := self._member_driver) or driver.api_urls != committee.api_urls:
            driver = FailoverDriver(committee.api_urls, (), self.timeout_s, self._record_date)
            self._member_driver = driver
        return driver

    def _fetch_current_committee(
        self, driver: FailoverDriver, deadline_ms: int, min_period: int
    ) -> Committee:
        """Former members keep their keys, so an old proof needs the signatures of a quorum.

        A committee may have grown, and a slow clock hides the age of a proof. One that tolerates
        fewer faults than the operators of `driver` must therefore come from an honest one of them.
        """
        signers, senders, committees = Tally(), Tally(), dict[str, Committee]()

        def accept_response(response: object, call: Call) -> Committee | FailoverDriver:
            committee = verify_committee_proof(self._verifier, response)
            if committee.period < min_period:
                raise UnconfirmedError(
                    f"expected period {min_period} or later, got {committee.period}"
                )
            committees[call.api_url] = committee
            keys, member = committee.identity_keys, committee.find_member(call.signature)
            signer_count = signers.add_answer(member, keys) if member else 0
            sender_count = senders.add_answer(call.api_url, keys)
            if max(committee.agreement_count, sender_count) < driver.agreement_count:
                raise UnconfirmedError(
                    f"{sender_count} operators prove a committee of only {len(keys)} members, "
                    f"expected {driver.agreement_count}"
                )
            age_ms = get_age_ms(committee.period, self._get_corrected_time_ms())
            if age_ms <= MAX_CHECKPOINT_AGE_MS or signer_count >= committee.quorum:
                return committee
            if driver is self.listed and len(committees) >= driver.agreement_count:
                newest = max(committees.values(), key=lambda other: other.period)
                if (member_driver := self._select_driver(newest)) is not driver:
                    return member_driver
            raise UnconfirmedError(
                f"period {committee.period} is not current, and no quorum has signed its members"
            )

        result = driver.run_exchange(
            Exchange(COMMITTEE_PATH, accept_response, needs_nonce=True, deadline_ms=deadline_ms)
        )
        if isinstance(result, FailoverDriver):
            return self._fetch_current_committee(result, deadline_ms, min_period)
        return result
