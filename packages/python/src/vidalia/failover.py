"""Calls operators until one answer is accepted, whichever of them fail, stall or lie."""

import random
import time
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from queue import Empty, SimpleQueue
from threading import Event, Thread
from typing import Generic, TypeVar

import httpx

from vidalia.errors import RefusedError, UnavailableError, VidaliaError
from vidalia.transport import WAIT_MS, OperatorError, create_http_client, fetch_json

T = TypeVar("T")

_HEDGE_DELAY_S = 0.6
"""Time after which the number of operators in use doubles."""
_RETRY_DELAY_S = 1.0
"""Time before an operator is called again; the API's `Retry-After`."""
_PERMANENT_CODES = {
    "malformed_request",
    "invalid_signature",
    "invalid_expiry",
    "too_large",
    "not_found",
    "period_expired",
}
"""Error codes that an honest operator repeats on a retry."""


class UnconfirmedError(VidaliaError):
    """An unproved answer that too few operators have given so far."""


class _Tally:
    """Counts distinct operators per unproved answer."""

    def __init__(self) -> None:
        self._answers: dict[str, object] = {}

    def add_answer(self, api_url: str, answer: object) -> int:
        """Records `answer`. Returns the number of operators that gave it."""
        self._answers[api_url] = answer
        return list(self._answers.values()).count(answer)


@dataclass(frozen=True)
class Exchange(Generic[T]):
    path: str | Callable[[], str]
    accept_response: Callable[[object, str], T]
    """Returns the result that a response from an API URL establishes, or raises."""
    body: object = None
    """Makes the call a POST."""
    needs_agreement: bool = False
    """Whether more operators than can be faulty must answer."""
    ready_in_s: float = 0
    """Time until an answer can exist. The timeout starts then."""
    timeout_s: float | None = None


class _Calls:
    """The calls of one exchange: one daemon thread for each operator in use."""

    def __init__(
        self,
        http: httpx.Client,
        api_urls: Sequence[str],
        exchange: Exchange[T],
        record_date: Callable[[int], None],
    ) -> None:
        self._record_date = record_date
        self._http, self._api_urls = http, api_urls
        self._path, self._body = exchange.path, exchange.body
        self.used_count = 0
        self.responses: SimpleQueue[tuple[str, object]] = SimpleQueue()
        self.cancellation = Event()

    def add_operators(self, count: int) -> None:
        for api_url in self._api_urls[self.used_count : self.used_count + count]:
            self.used_count += 1
            Thread(target=self._call_operator, args=[api_url], daemon=True).start()

    def _call_operator(self, api_url: str) -> None:
        while not self.cancellation.is_set():
            try:
                url = api_url + (self._path if isinstance(self._path, str) else self._path())
                response = fetch_json(
                    self._http, url, self._body, self.cancellation, self._record_date
                )
            except Exception as error:  # Any failure is this operator's, and is reported as such.
                response = (
                    error if isinstance(error, OperatorError) else OperatorError(None, repr(error))
                )
            self.responses.put((api_url, response))
            self.cancellation.wait(_RETRY_DELAY_S)


class OperatorPool:
    """The operators of a registry, in random order at first and then by their last success."""

    def __init__(
        self, api_urls: Sequence[str], timeout_s: float, record_date: Callable[[int], None]
    ) -> None:
        self._api_urls = random.sample(api_urls, len(api_urls))
        self.timeout_s, self._record_date = timeout_s, record_date
        fault_limit = (len(api_urls) - 1) // 3
        self.agreement_count = fault_limit + 1
        """The least number of operators that includes an honest one."""
        self.quorum = len(api_urls) - fault_limit
        self._http = create_http_client()

    def close_connections(self) -> None:
        self._http.close()

    def fetch_agreed_value(
        self,
        path: str,
        select: Callable[[object], T],
        get_required_count: Callable[[T], int] | None = None,
    ) -> T:
        """Returns `select` of the response to `path` once enough operators agree on it."""
        tally = _Tally()

        def accept_response(response: object, api_url: str) -> T:
            value = select(response)
            expected = get_required_count(value) if get_required_count else self.agreement_count
            if (actual := tally.add_answer(api_url, value)) < expected:
                raise UnconfirmedError(f"{actual} operators agree, expected {expected}")
            return value

        return self.run_exchange(Exchange(path, accept_response, needs_agreement=True))

    def run_exchange(self, exchange: Exchange[T]) -> T:
        """Returns the first accepted result. Raises `RefusedError` or `UnavailableError`."""
        calls = _Calls(self._http, self._api_urls, exchange, self._record_date)
        try:
            api_url, result = self._wait_for_result(calls, exchange)
        finally:
            calls.cancellation.set()
        self._api_urls = [api_url, *(other for other in self._api_urls if other != api_url)]
        return result

    def _wait_for_result(self, calls: _Calls, exchange: Exchange[T]) -> tuple[str, T]:
        refusals = _Tally()
        failed_urls: set[str] = set()
        last_error = "no response"
        timeout_s = exchange.timeout_s or self.timeout_s
        ready_at = time.monotonic() + min(max(exchange.ready_in_s, 0), WAIT_MS / 1_000)
        hedge_at, deadline = ready_at + _HEDGE_DELAY_S, ready_at + timeout_s
        calls.add_operators(self.agreement_count if exchange.needs_agreement else 1)
        while (now := time.monotonic()) < deadline:
            if now >= hedge_at:
                calls.add_operators(calls.used_count)
                hedge_at = now + _HEDGE_DELAY_S
            try:
                api_url, response = calls.responses.get(timeout=min(hedge_at, deadline) - now)
            except Empty:
                continue
            if not isinstance(response, OperatorError):
                try:
                    return api_url, exchange.accept_response(response, api_url)
                except VidaliaError as error:
                    response = error
            elif (
                response.code in _PERMANENT_CODES
                and refusals.add_answer(api_url, response.code) >= self.agreement_count
            ):
                raise RefusedError(response.code, str(response))
            last_error = f"{api_url}: {response}"
            if api_url not in failed_urls:
                failed_urls.add(api_url)
                calls.add_operators(1)
        raise UnavailableError(f"no valid answer in {timeout_s} s; last error: {last_error}")
