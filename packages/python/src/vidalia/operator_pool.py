"""The operators of a registry. An answer without a proof needs signatures of its proved members.

One operator can list many URLs of its own in a registry file, but cannot sign for other members.
"""

from collections.abc import Callable
from dataclasses import replace
from threading import Lock
from typing import TypeVar

from vidalia.committee import COMMITTEE_PATH, Committee, verify_committee_proof
from vidalia.errors import UnavailableError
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
from vidalia.registry import Registry
from vidalia.verifier import Verifier

T = TypeVar("T")

_COMMITTEE_LIFETIME_MS = 60_000
_UNPROVED_MESSAGE = "no current proof of the committee"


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

    def close_connections(self) -> None:
        self.listed.close_connections()
        if self._member_driver:
            self._member_driver.close_connections()

    def compute_deadline_ms(self, max_timeout_s: float | None = None) -> int:
        timeout_s = self.timeout_s if max_timeout_s is None else min(max_timeout_s, self.timeout_s)
        return get_monotonic_ms() + int(1_000 * timeout_s)

    def run_exchange(self, exchange: Exchange[T]) -> T:
        """Returns the first accepted result. Raises `RefusedError` or `UnavailableError`."""
        if exchange.committee:
            return self._select_driver(exchange.committee).run_exchange(exchange)
        try:
            return self.listed.run_exchange(exchange)
        except UnsignedRefusalError as refusal:
            deadline_ms = refusal.deadline_ms
        committee = self.fetch_committee(deadline_ms)
        return self.run_exchange(
            replace(exchange, committee=committee, deadline_ms=deadline_ms, prefers_mirrors=False)
        )

    def fetch_agreed_value(
        self,
        path: str,
        select: Callable[[object], T],
        needs_quorum: Callable[[T], bool] = lambda _: False,
        deadline_ms: int | None = None,
    ) -> T:
        """Returns `select` of the response to `path` once an honest member has signed it."""
        committee, tally = self.fetch_committee(deadline_ms or self.compute_deadline_ms()), Tally()

        def accept_response(response: object, call: Call) -> T:
            value = select(response)
            expected = committee.quorum if needs_quorum(value) else committee.agreement_count
            if (actual := tally.add_answer(call.source, value)) < expected:
                raise UnconfirmedError(
                    f"{actual} members have signed the answer, expected {expected}; "
                    "check that the registry file lists every member"
                )
            return value

        exchange = Exchange(path, accept_response, needs_agreement=True, deadline_ms=deadline_ms)
        return self.run_exchange(replace(exchange, committee=committee))

    def fetch_committee(self, deadline_ms: int) -> Committee:
        """Concurrent calls share one proof. Raises `UnavailableError`."""
        timeout_s = max(deadline_ms - get_monotonic_ms(), 0) / 1_000
        if not self._committee_lock.acquire(timeout=timeout_s):
            raise UnavailableError(_UNPROVED_MESSAGE)
        try:
            if self._committee is None or get_monotonic_ms() >= self._expires_at_ms:
                self._committee = self._fetch_current_committee(self.listed, deadline_ms)
                self._expires_at_ms = get_monotonic_ms() + _COMMITTEE_LIFETIME_MS
            return self._committee
        except UnavailableError as error:
            raise UnavailableError(f"{_UNPROVED_MESSAGE}: {error}") from None
        finally:
            self._committee_lock.release()

    def _select_driver(self, committee: Committee) -> FailoverDriver:
        """Returns the listed operators, or the members if the list is shorter than a quorum."""
        if len(self.listed.api_urls) >= committee.quorum:
            return self.listed
        if not (driver := self._member_driver) or driver.api_urls != committee.api_urls:
            driver = FailoverDriver(committee.api_urls, (), self.timeout_s, self._record_date)
            self._member_driver = driver
        return driver

    def _fetch_current_committee(self, driver: FailoverDriver, deadline_ms: int) -> Committee:
        """Former members keep their keys, so an old proof needs the signatures of a quorum.

        A committee may have grown, and a slow clock hides the age of a proof. One that tolerates
        fewer faults than the operators of `driver` must therefore come from an honest one of them.
        """
        signers, senders, committees = Tally(), Tally(), dict[str, Committee]()

        def accept_response(response: object, call: Call) -> Committee | FailoverDriver:
            committee = committees[call.api_url] = verify_committee_proof(self._verifier, response)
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
            return self._fetch_current_committee(result, deadline_ms)
        return result
