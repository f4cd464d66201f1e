"""One HTTP call to one operator."""

from collections.abc import Callable
from contextlib import suppress
from email.utils import parsedate_to_datetime
from threading import Event

import httpx

from vidalia.errors import VerifyError, VidaliaError
from vidalia.json_text import MAX_DOCUMENT_BYTES, get_field, parse_json

WAIT_MS = 5_000
"""Longest time for which an operator holds a call until it can answer."""
_SOCKET_TIMEOUT_S = WAIT_MS / 1_000 + 3


class OperatorError(VidaliaError):
    """One operator's unproved error response, or with `code` None an unusable one."""

    def __init__(self, code: str | None, message: str) -> None:
        super().__init__(message)
        self.code = code


def create_http_client() -> httpx.Client:
    """Returns a client that follows no redirect and accepts no compression."""
    return httpx.Client(
        headers={"accept-encoding": "identity"},
        timeout=_SOCKET_TIMEOUT_S,
        # Calls to stalled operators must not make calls to other operators wait for a connection.
        limits=httpx.Limits(max_connections=None, max_keepalive_connections=8),
    )


def fetch_json(
    http: httpx.Client,
    url: str,
    body: object,
    cancellation: Event,
    record_date: Callable[[int], None],
) -> object:
    """Returns the JSON response to a GET if `body` is None, or else to a POST of `body`."""
    content = bytearray()
    with http.stream("GET" if body is None else "POST", url, json=body) as response:
        with suppress(ValueError, OverflowError):
            date = parsedate_to_datetime(response.headers.get("date", ""))
            record_date(int(1_000 * date.timestamp()))
        for chunk in response.iter_raw():
            content += chunk
            if len(content) > MAX_DOCUMENT_BYTES or cancellation.is_set():
                raise OperatorError(None, f"abandoned a response after {len(content)} bytes")
    if response.is_success:
        return parse_json(bytes(content))
    with suppress(VerifyError):  # The error page of a proxy is not JSON.
        value = parse_json(bytes(content))
        if isinstance(code := get_field(value, "code"), str):
            # `repr` escapes the control characters of the operator's text.
            raise OperatorError(code, repr(get_field(value, "message")))
    raise OperatorError(None, f"HTTP status {response.status_code}")
