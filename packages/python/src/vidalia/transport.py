"""One HTTP call to one operator."""

import os
import ssl
import zlib
from collections.abc import Callable, Sequence
from contextlib import suppress
from email.utils import parsedate_to_datetime
from functools import lru_cache
from threading import Lock
from typing import NoReturn

import httpx

from vidalia.errors import VerifyError, VidaliaError
from vidalia.failover.policy import WRITE_WAIT_MS
from vidalia.json_text import MAX_RESPONSE_BYTES, get_field, parse_json

WAIT_MS = 5_000
"""Longest time for which an operator holds a read until it can answer."""
_SOCKET_TIMEOUT_S = WRITE_WAIT_MS / 1_000 + 2
_GZIP_WINDOW_BITS = 16 + zlib.MAX_WBITS
_LARGE_RESPONSE_BYTES = 8 * 1024
"""A response above this size may fill a slow link."""


class OperatorError(VidaliaError):
    """One operator's unproved error response, or with `code` None an unusable one."""

    def __init__(self, code: str | None, message: str) -> None:
        super().__init__(message)
        self.code = code


@lru_cache(1)
def _get_ssl_context(*_environment: str | None) -> ssl.SSLContext:
    """Clients share it, because loading the root certificates takes tens of milliseconds."""
    return httpx.create_ssl_context()


class Transport:
    """One connection pool for each operator, because `httpx` scans its whole pool at each call."""

    def __init__(self, record_date: Callable[[int], None], mirror_urls: Sequence[str]) -> None:
        self._record_date, self._mirror_urls = record_date, mirror_urls
        self._clients: dict[str, httpx.Client] = {}
        self._clients_lock = Lock()

    def close_connections(self) -> None:
        with self._clients_lock:
            for client in self._clients.values():
                client.close()

    def _get_client(self, api_url: str) -> httpx.Client:
        """Returns a client that follows no redirect."""
        with self._clients_lock:
            if api_url not in self._clients:
                self._clients[api_url] = httpx.Client(
                    headers={"accept-encoding": "gzip"},
                    verify=_get_ssl_context(
                        *map(os.environ.get, ["SSL_CERT_FILE", "SSL_CERT_DIR"])
                    ),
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
        parse_body: Callable[[bytes], object],
        record_head: Callable[[], None],
        record_transfer: Callable[[], None],
    ) -> object:
        """Returns the JSON response to a GET if `body` is None, or else to a POST of `body`."""
        method = "GET" if body is None else "POST"
        with self._get_client(api_url).stream(method, api_url + path, json=body) as response:
            record_head()
            with suppress(ValueError, OverflowError):
                date = parsedate_to_datetime(response.headers.get("date", ""))
                if api_url not in self._mirror_urls:
                    self._record_date(int(1_000 * date.timestamp()))
            content = _read_body(response, record_transfer)
        if not response.is_success:
            _raise_error(response, content)
        return parse_body(content)


def _read_body(response: httpx.Response, record_transfer: Callable[[], None]) -> bytes:
    """Decompresses within `MAX_RESPONSE_BYTES`, which `httpx` cannot do."""
    is_compressed = response.headers.get("content-encoding") == "gzip"
    content, decoder = bytearray(), zlib.decompressobj(_GZIP_WINDOW_BITS)
    received_count = 0
    for chunk in response.iter_raw():
        if received_count >= _LARGE_RESPONSE_BYTES:
            record_transfer()
        received_count += len(chunk)
        content += decoder.decompress(chunk, MAX_RESPONSE_BYTES + 1) if is_compressed else chunk
        if max(len(content), received_count) > MAX_RESPONSE_BYTES:
            raise OperatorError(None, f"expected a response of at most {MAX_RESPONSE_BYTES} bytes")
    return bytes(content)


def _raise_error(response: httpx.Response, content: bytes) -> NoReturn:
    with suppress(VerifyError):  # The error page of a proxy is not JSON.
        value = parse_json(content)
        if isinstance(code := get_field(value, "code"), str):
            # `repr` escapes the control characters of the operator's text.
            raise OperatorError(code, repr(get_field(value, "message")))
    raise OperatorError(None, f"HTTP status {response.status_code}")
