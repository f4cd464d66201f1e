"""Runs the failover policy with HTTP calls, each on a daemon thread."""

import json
import secrets
import time
from collections.abc import Callable, Sequence
from contextlib import suppress
from dataclasses import dataclass
from http import HTTPStatus
from queue import Empty, SimpleQueue
from threading import Event, Lock, Semaphore, Thread
from typing import Generic, TypeVar, get_args

from vidalia.answer_signature import AnswerSignature, append_nonce, split_signature
from vidalia.committee import Committee
from vidalia.errors import RefusedError, UnavailableError, VidaliaError
from vidalia.failover.policy import Attempts, CallResult, Plan
from vidalia.failover.pool import ORDERED_TRAFFIC, Pool, Traffic
from vidalia.json_text import parse_response_json
from vidalia.transport import WAIT_MS, LaggingError, OperatorError, Transport, parse_error

T = TypeVar("T")

_MAX_EXCHANGES = 64
"""Exchanges of one kind of traffic that run together. More would only compete for the CPU."""
_MAX_OPEN_CALLS = 512
_RETRY_AFTER_MS = 1_000
"""The API's `Retry-After`."""
TRANSIENT_CODES = ("overloaded", "rate_limited", "not_ready")
_PENDING_CODES = ("not_signed", "internal")
_LOCAL_CODES = ("period_expired", "disabled")
"""Refusals of a period, history or an index that other operators may still keep."""
_MAX_POLL_INTERVAL_MS = 1_000


class PendingError(VidaliaError):
    """The operator has no answer yet."""


class UnconfirmedError(VidaliaError):
    """An unproved answer that too few operators have given so far."""


class UnsignedRefusalError(Exception):
    """More listed operators than can be faulty have refused a call that had no nonce."""

    def __init__(self, deadline_ms: int) -> None:
        self.deadline_ms = deadline_ms


class Tally:
    """Counts distinct sources per unproved answer."""

    def __init__(self) -> None:
        self._answers: dict[str, object] = {}

    def add_answer(self, source: str, answer: object) -> int:
        """Records `answer`. Returns the number of sources that gave it."""
        self._answers[source] = answer
        return self.count_sources(answer)

    def count_sources(self, *answers: object) -> int:
        """Returns the number of sources that gave any of `answers`."""
        return sum(answer in answers for answer in self._answers.values())


@dataclass(frozen=True)
class Call:
    """The origin of a response. Times are those of `time.monotonic`."""

    api_url: str
    sent_at_s: float = 0
    received_at_s: float = 0
    signature: AnswerSignature | None = None
    committee: Committee | None = None
    member: str | None = None
    """The member of `committee` that has signed the response."""

    @property
    def source(self) -> str:
        return self.member or self.api_url


@dataclass(frozen=True)
class Exchange(Generic[T]):
    path: str | Callable[[], str]
    accept_response: Callable[[object, Call], T]
    """Returns the result that a response establishes, or raises."""
    build_body: Callable[[str], object] | None = None
    """Makes the call a POST."""
    traffic: Traffic = "read"
    period: int | None = None
    """The period that the answer waits for."""
    required_receipt: int | None = None
    """A receipt without which, at exactly `period`, the answer is `not_found`."""
    needs_agreement: bool = False
    """Whether more operators than can be faulty must answer."""
    committee: Committee | None = None
    """Requires a member's signature on each refusal, and with `needs_agreement` on each answer."""
    needs_nonce: bool = False
    """Requests signatures without a `committee`. No refusal then counts."""
    ready_in_s: float = 0
    """Time until an answer can exist. The timeout starts then."""
    timeout_s: float | None = None
    deadline_ms: int | None = None
    """A time of `get_monotonic_ms` that replaces the timeout."""
    parse_body: Callable[[bytes], object] = parse_response_json
    needs_optional_data: bool = False
    """Whether the answer needs history or an index that only some operators keep."""
    prefers_mirrors: bool = False
    """Whether the client verifies the answer, so that a mirror may give it."""
    record_head: Callable[[str], None] | None = None
    """Gets the API URL of each call whose response head has arrived, on the call's thread."""
    cancellation: Event | None = None
    """Ends the exchange like its timeout, at its next response or timer."""
    accept_error: Callable[[OperatorError], T] | None = None
    """Returns the result that an error other than a transient one establishes, or raises."""
    check_committee: Callable[[], None] | None = None
    """Runs at least once a second while the exchange is open, and may end it by raising."""


def get_monotonic_ms() -> int:
    return time.monotonic_ns() // 1_000_000


def _accept_reply(exchange: Exchange[T], response: object, call: Call) -> T:
    if not isinstance(response, OperatorError):
        return exchange.accept_response(response, call)
    if exchange.accept_error and response.code not in (None, *TRANSIENT_CODES):
        return exchange.accept_error(response)
    raise response


def _classify_error(error: VidaliaError, traffic: Traffic) -> CallResult:
    if isinstance(error, OperatorError) and error.code is not None:
        if error.code in TRANSIENT_CODES:
            return "lagging" if isinstance(error, LaggingError) else _RETRY_AFTER_MS
        if error.code in _PENDING_CODES:
            return "pending"
        # An error of the call, such as an incomplete upload, says nothing about its requests.
        return "failed" if traffic in ORDERED_TRAFFIC else "unconfirmed"
    if isinstance(error, UnconfirmedError):
        return "unconfirmed"
    return "pending" if isinstance(error, PendingError) else "failed"


def _parse_response(exchange: Exchange[T], call: Call, status: int, content: bytes) -> object:
    """Returns the parsed body, or an `OperatorError`."""
    is_unsigned = bool(exchange.committee or exchange.needs_nonce) and call.member is None
    if HTTPStatus.OK <= status < HTTPStatus.MULTIPLE_CHOICES:
        if is_unsigned and exchange.needs_agreement:
            return OperatorError(None, "expected the signature of a member")
        return exchange.parse_body(content)
    error = parse_error(status, content)
    if is_unsigned and _classify_error(error, exchange.traffic) == "unconfirmed":
        return OperatorError(None, f"unsigned {error.code}: {error}")
    return error


class _Refusals:
    """The permanent errors of one exchange, which may bring its deadline forward."""

    def __init__(self, exchange: Exchange[T], listed: "FailoverDriver", deadline_ms: int) -> None:
        self.deadline_ms = self._full_deadline_ms = deadline_ms
        self._exchange, self._group = exchange, exchange.committee or listed
        self._codes, self._messages = Tally(), dict[str, str]()

    def add_refusal(self, source: str, code: str, message: str) -> None:
        """Raises if that ends the exchange."""
        self._codes.add_answer(source, code)
        self._messages[code] = message
        local_codes: tuple[str, ...] = _LOCAL_CODES
        if self._exchange.needs_optional_data:
            # An operator that has pruned a request does not find it.
            local_codes = (*_LOCAL_CODES, "not_found")
        now_ms, committee = get_monotonic_ms(), self._exchange.committee
        if code in local_codes and self._codes.count_sources(*local_codes) < self._group.quorum:
            if committee is None and self.find_agreed_error(_LOCAL_CODES):
                # The other half is for the signatures.
                self.deadline_ms = min(self.deadline_ms, (now_ms + self._full_deadline_ms) // 2)
            return
        error = self.find_agreed_error(local_codes if code in local_codes else (code,))
        if error and not self._may_have_other_holder(error):
            raise error

    def build_timeout_error(self, last_error: object) -> Exception:
        """Returns the result of the exchange at its deadline."""
        error, cause = self.find_agreed_error(_LOCAL_CODES), "no valid answer before the timeout"
        if error and not self._may_have_other_holder(error):
            return error
        if error:
            count = self._codes.count_sources(*self._messages)
            cause = f"{count} members do not keep this history, and the others have not answered"
        return UnavailableError(f"{cause}; last error: {last_error}")

    def _may_have_other_holder(self, error: Exception) -> bool:
        """Returns whether `error` is of history, of which one other member's proof suffices."""
        return (
            self._exchange.needs_optional_data
            and isinstance(error, RefusedError)
            and error.code in _LOCAL_CODES
            and self._codes.count_sources(*self._messages) < len(self._group.api_urls)
        )

    def find_agreed_error(self, codes: Sequence[str]) -> RefusedError | UnsignedRefusalError | None:
        """Returns the first of `codes` that more operators have given than can be faulty."""
        for code in codes:
            if self._codes.count_sources(code) >= self._group.agreement_count:
                if self._exchange.committee is None:
                    return UnsignedRefusalError(self._full_deadline_ms)
                return RefusedError(code, self._messages[code])
        return None


class TransferClock:
    """The total time for which any large response has been arriving."""

    def __init__(self) -> None:
        self._total_s = self._end_s = 0.0
        self._lock = Lock()

    def record_transfer(self, head_at_s: float) -> None:
        with self._lock:
            start_s, self._end_s = max(head_at_s, self._end_s), time.monotonic()
            self._total_s += self._end_s - start_s

    def get_time_s(self) -> float:
        return self._total_s


class _Calls:
    """The calls of one exchange. `lock` guards the pool of `attempts`."""

    def __init__(
        self, attempts: Attempts, lock: Lock, transport: Transport, transfer_clock: TransferClock
    ) -> None:
        self._attempts, self._lock, self._transport = attempts, lock, transport
        self._end, self._transfer_clock = Event(), transfer_clock
        self.responses: SimpleQueue[tuple[int, Call, object]] = SimpleQueue()

    def update_policy(self, method: Callable[..., T], *arguments: object) -> T:
        with self._lock:
            if self._end.is_set():
                raise OperatorError(None, "the exchange has ended")
            return method(self._attempts, get_monotonic_ms(), *arguments)

    def close_calls(self) -> None:
        with self._lock:
            self._end.set()
            self._attempts.close_calls(get_monotonic_ms())

    def send_call(
        self,
        operator: int,
        api_url: str,
        path: str,
        body: object,
        exchange: Exchange[T],
    ) -> None:
        head_at_s = 0.0

        def record_transfer() -> None:
            self._transfer_clock.record_transfer(head_at_s)
            self.update_policy(Attempts.record_transfer, operator)

        def record_head() -> None:
            nonlocal head_at_s
            head_at_s = time.monotonic()
            self.update_policy(Attempts.record_head, operator)
            if exchange.record_head:
                exchange.record_head(api_url)

        call, committee, signature = Call(api_url), exchange.committee, None
        try:
            payload = None if body is None else json.dumps(body, separators=(",", ":")).encode()
            has_nonce, sent_at_s = committee or exchange.needs_nonce, time.monotonic()
            path = append_nonce(path) if has_nonce else path
            status, content = self._transport.fetch_response(
                api_url,
                path,
                payload,
                record_head,
                record_transfer,
                self._end,
            )
            received_at_s = time.monotonic()
            if has_nonce:
                content, signature = split_signature(path, payload, status, content)
            member = committee.find_member(signature) if committee else None
            call = Call(api_url, sent_at_s, received_at_s, signature, committee, member)
            response = _parse_response(exchange, call, status, content)
        except OperatorError as error:
            response = error
        except Exception as error:  # Any failure is this operator's, and is reported as such.
            response = OperatorError(None, repr(error))
        self.responses.put((operator, call, response))


class FailoverDriver:
    """Exchanges with one list of operators."""

    def __init__(
        self,
        api_urls: Sequence[str],
        mirror_urls: Sequence[str],
        timeout_s: float,
        record_date: Callable[[int], None],
    ) -> None:
        self.api_urls, self.timeout_s = api_urls, timeout_s
        self._pool = Pool(len(api_urls), _MAX_OPEN_CALLS, secrets.randbits(32), len(mirror_urls))
        self._server_urls = [*api_urls, *mirror_urls]
        self._pool_lock, self._succeeded_at_ms = Lock(), 0
        self._permits = {traffic: Semaphore(_MAX_EXCHANGES) for traffic in get_args(Traffic)}
        self._transport = Transport(record_date, mirror_urls)
        self.transfer_clock = TransferClock()
        self.agreement_count = self._pool.agreement_count
        """The least number of these operators that includes an honest one, if all are members."""
        self.quorum = len(api_urls) + 1 - self.agreement_count

    def close_connections(self) -> None:
        self._transport.close_connections()

    def wait_for_any_response(self, path: str) -> None:
        """Sends a long poll to a random operator, and returns when it ends in any way."""
        end = Event()

        def send_call() -> None:
            with suppress(Exception):
                api_url = secrets.choice(self.api_urls)
                self._transport.fetch_response(api_url, path, None, lambda: None, lambda: None, end)

        thread = Thread(target=send_call, daemon=True)
        thread.start()
        thread.join(WAIT_MS / 1_000 + 1)
        end.set()

    def run_exchange(self, exchange: Exchange[T]) -> T:
        """Returns the first accepted result.

        Raises `UnavailableError`, and `RefusedError` or without a committee `UnsignedRefusalError`.
        """
        ready_at_ms = get_monotonic_ms() + min(max(int(1_000 * exchange.ready_in_s), 0), WAIT_MS)
        timeout_s = self.timeout_s if exchange.timeout_s is None else exchange.timeout_s
        plan = Plan(
            exchange.traffic,
            exchange.needs_agreement,
            ready_at_ms,
            exchange.period,
            prefers_mirrors=exchange.prefers_mirrors,
        )
        calls = _Calls(
            Attempts(self._pool, plan), self._pool_lock, self._transport, self.transfer_clock
        )
        with self._permits[exchange.traffic]:
            # The wait for a permit counts toward the timeout only while no exchange succeeds.
            deadline_ms = max(ready_at_ms, self._succeeded_at_ms) + int(1_000 * timeout_s)
            try:
                return self._wait_for_result(calls, exchange, exchange.deadline_ms or deadline_ms)
            finally:
                calls.close_calls()

    def _wait_for_result(self, calls: _Calls, exchange: Exchange[T], deadline_ms: int) -> T:
        refusals, last_error = _Refusals(exchange, self, deadline_ms), "no response"
        while (now_ms := get_monotonic_ms()) < refusals.deadline_ms:
            if exchange.cancellation and exchange.cancellation.is_set():
                break
            operators, wake_at_ms = calls.update_policy(Attempts.poll_calls)
            if exchange.check_committee:
                exchange.check_committee()
                wake_at_ms = min(wake_at_ms, now_ms + _MAX_POLL_INTERVAL_MS)
            for operator in operators:
                api_url = self._server_urls[operator]
                path = exchange.path if isinstance(exchange.path, str) else exchange.path()
                body = exchange.build_body(api_url) if exchange.build_body else None
                arguments = (operator, api_url, path, body, exchange)
                Thread(target=calls.send_call, args=arguments, daemon=True).start()
            try:
                operator, call, response = calls.responses.get(
                    timeout=(min(wake_at_ms, refusals.deadline_ms) - now_ms) / 1_000
                )
            except Empty:
                continue
            try:
                value = _accept_reply(exchange, response, call)
            except VidaliaError as error:
                result = _classify_error(error, exchange.traffic)
                last_error = f"{call.api_url}: {error}"
                if result == "unconfirmed" and operator >= len(self.api_urls):
                    result = "pending"  # A mirror does not count toward an agreement.
                calls.update_policy(Attempts.finish_call, operator, result)
                if isinstance(error, OperatorError) and error.code and result == "unconfirmed":
                    refusals.add_refusal(call.source, error.code, str(error))
            else:
                calls.update_policy(Attempts.finish_call, operator, "accepted")
                self._succeeded_at_ms = get_monotonic_ms()
                return value
        raise refusals.build_timeout_error(last_error)
