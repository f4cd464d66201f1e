"""One HTTP call to one operator."""

from collections.abc import Callable
from contextlib import suppress
from email.utils import parsedate_to_datetime
from threading import Lock

import httpx

from vidalia.errors import VerifyError, VidaliaError
from vidalia.failover.policy import WRITE_WAIT_MS
from vidalia.json_text import MAX_DOCUMENT_BYTES, get_field, parse_json

WAIT_MS = 5_000
"""Longest time for which an operator holds a read until it can answer."""
_SOCKET_TIMEOUT_S = WRITE_WAIT_MS / 1_000 + 2
_LARGE_RESPONSE_BYTES = 8 * 1024
"""A response above this size may fill a slow link."""


class OperatorError(VidaliaError):
    """One operator's unproved error response, or with `code` None an unusable one."""

    def __init__(self, code: str | None, message: str) -> None:
        super().__init__(message)
        self.code = code


class Transport:
    """One connection pool for each operator, because `httpx` scans its whole pool at each call."""

    def __init__(self, record_date: Callable[[int], None]) -> None:
        self._record_date = record_date
        self._ssl_context = httpx.create_ssl_context()
        self._clients: dict[str, httpx.Client] = {}
        self._clients_lock = Lock()

    def close_connections(self) -> None:
        with self._clients_lock:
            for client in self._clients.values():
                client.close()

    def _get_client(self, api_url: str) -> httpx.Client:
        """Returns a client that follows no redirect and accepts no compression."""
        with self._clients_lock:
            if api_url not in self._clients:
                self._clients[api_url] = httpx.Client(
                    headers={"accept-encoding": "identity"},
                    verify=self._ssl_context,
                    timeout=_SOCKET_TIMEOUT_S,
                    limits=httpx.Limits(
                        max_connections=None, max_keepalive_connections=None, keepalive_expiry=10
                    ),
                )
            return self._clients[api_url]

    def fetch_json(
        self,
        api_url: str,
        path: str,
        body: object,
        record_head: Callable[[], None],
        record_transfer: Callable[[], None],
    ) -> object:
        """Returns the JSON response to a GET if `body` is None, or else to a POST of `body`."""
        content, method = bytearray(), "GET" if body is None else "POST"
        with self._get_client(api_url).stream(method, api_url + path, json=body) as response:
            record_head()
            with suppress(ValueError, OverflowError):
                date = parsedate_to_datetime(response.headers.get("date", ""))
                self._record_date(int(1_000 * date.timestamp()))
            for chunk in response.iter_raw():
                if len(content) >= _LARGE_RESPONSE_BYTES:
                    record_transfer()
                content += chunk
                if len(content) > MAX_DOCUMENT_BYTES:
                    raise OperatorError(None, f"abandoned a response after {len(content)} bytes")
        return _parse_response(response, content)


def _parse_response(response: httpx.Response, content: bytearray) -> object:
    if response.is_success:
        return parse_json(bytes(content))
    with suppress(VerifyError):  # The error page of a proxy is not JSON.
        value = parse_json(bytes(content))
        if isinstance(code := get_field(value, "code"), str):
            # `repr` escapes the control characters of the operator's text.
            raise OperatorError(code, repr(get_field(value, "message")))
    raise OperatorError(None, f"HTTP status {response.status_code}")
