"""One HTTP call to one operator."""

import os
import ssl
import zlib
from base64 import b64encode
from collections.abc import Callable, Sequence
from contextlib import suppress
from email.utils import parsedate_to_datetime
from functools import lru_cache
from http import HTTPStatus
from threading import Event, Lock
from urllib.request import getproxies, proxy_bypass

import httpcore
import httpx

from vidalia.errors import VerifyError, VidaliaError
from vidalia.failover.policy import WRITE_WAIT_MS
from vidalia.json_text import MAX_RESPONSE_BYTES, get_field, parse_json
from vidalia.sockets import CALL_END, AbandonableBackend

WAIT_MS = 5_000
"""Longest time for which an operator holds a read until it can answer."""
_SOCKET_TIMEOUT_S = WRITE_WAIT_MS / 1_000 + 2
_MIN_UPLOAD_BYTES_PER_S = 8_000
"""The silence before a response may also last for the upload of the body at this rate."""
_GZIP_WINDOW_BITS = 16 + zlib.MAX_WBITS
_LAGGING_HEADER = "vidalia-lagging"
_LARGE_RESPONSE_BYTES = 8 * 1024
"""A response above this size may fill a slow link."""


class OperatorError(VidaliaError):
    """One operator's unproved error response, or with `code` None an unusable one."""

    def __init__(self, code: str | None, message: str) -> None:
        super().__init__(message)
        self.code = code


class LaggingError(OperatorError):
    """The refusal of an operator that is behind the others."""


@lru_cache(1)
def _get_ssl_context(*_environment: str | None) -> ssl.SSLContext:
    """Clients share it, because loading the root certificates takes tens of milliseconds."""
    return httpx.create_ssl_context()


def _find_proxy(url: httpx.URL) -> httpcore.Proxy | None:
    """Plain HTTP is for local networks, and never uses a proxy."""
    text = getproxies().get("https") if url.scheme == "https" else None
    if not text or proxy_bypass(url.netloc.decode()):
        return None
    proxy = httpx.Proxy(text if "://" in text else f"http://{text}")
    return httpcore.Proxy(str(proxy.url), proxy.raw_auth)


def _build_headers(url: httpx.URL) -> dict[bytes | str, bytes | str]:
    headers: dict[bytes | str, bytes | str] = {
        "host": url.netloc,
        "accept-encoding": "gzip",
        "user-agent": "vidalia-client",
    }
    if url.userinfo:
        headers["authorization"] = b"Basic " + b64encode(f"{url.username}:{url.password}".encode())
    return headers


class Transport:
    """One connection pool for each operator, because `httpcore` scans a whole pool at each call.

    Unlike an `httpx` client, such a pool stores no cookie, and it follows no redirect.
    """

    def __init__(self, record_date: Callable[[int], None], mirror_urls: Sequence[str]) -> None:
        self._record_date, self._mirror_urls = record_date, mirror_urls
        self._pools: dict[str, httpcore.ConnectionPool] = {}
        self._pools_lock = Lock()

    def close_connections(self) -> None:
        with self._pools_lock:
            for pool in self._pools.values():
                pool.close()

    def _get_pool(self, api_url: str) -> httpcore.ConnectionPool:
        with self._pools_lock:
            if api_url not in self._pools:
                self._pools[api_url] = httpcore.ConnectionPool(
                    _get_ssl_context(*map(os.environ.get, ["SSL_CERT_FILE", "SSL_CERT_DIR"])),
                    proxy=_find_proxy(httpx.URL(api_url)),
                    max_connections=None,
                    keepalive_expiry=10,
                    network_backend=AbandonableBackend(),
                )
            return self._pools[api_url]

    def fetch_response(
        self,
        api_url: str,
        path: str,
        payload: bytes | None,
        record_head: Callable[[], None],
        record_transfer: Callable[[], None],
        call_end: Event,
    ) -> tuple[int, bytes]:
        """Returns the status and body of the response to a GET, or to a POST of the JSON `payload`.

        Once `call_end` is set, it fails at the next byte or socket timeout.
        """
        CALL_END.set(call_end)
        url = httpx.URL(api_url + path)
        headers = _build_headers(url)
        if payload is not None:
            headers["content-type"] = "application/json"
        timeout_s = _SOCKET_TIMEOUT_S + len(payload or b"") / _MIN_UPLOAD_BYTES_PER_S
        with self._get_pool(api_url).stream(
            "GET" if payload is None else "POST",
            httpcore.URL(scheme=url.scheme, host=url.raw_host, port=url.port, target=url.raw_path),
            headers=headers,
            content=payload,
            extensions={"timeout": dict.fromkeys(["connect", "read", "write"], timeout_s)},
        ) as response:
            record_head()
            response_headers = httpx.Headers(response.headers)
            with suppress(ValueError, OverflowError):
                date = parsedate_to_datetime(response_headers.get("date", ""))
                if api_url not in self._mirror_urls:
                    self._record_date(int(1_000 * date.timestamp()))
            is_compressed = response_headers.get("content-encoding") == "gzip"
            content = _read_body(response, is_compressed, record_transfer)
        if response.status == HTTPStatus.TOO_MANY_REQUESTS and _LAGGING_HEADER in response_headers:
            raise LaggingError("overloaded", str(parse_error(response.status, content)))
        return response.status, content


def _read_body(
    response: httpcore.Response, is_compressed: bool, record_transfer: Callable[[], None]
) -> bytes:
    """Decompresses within `MAX_RESPONSE_BYTES`."""
    content, decoder = bytearray(), zlib.decompressobj(_GZIP_WINDOW_BITS)
    received_count = 0
    for chunk in response.iter_stream():
        if received_count >= _LARGE_RESPONSE_BYTES:
            record_transfer()
        received_count += len(chunk)
        content += decoder.decompress(chunk, MAX_RESPONSE_BYTES + 1) if is_compressed else chunk
        if max(len(content), received_count) > MAX_RESPONSE_BYTES:
            raise OperatorError(None, f"expected a response of at most {MAX_RESPONSE_BYTES} bytes")
    return bytes(content)


def parse_error(status: int, content: bytes) -> OperatorError:
    with suppress(VerifyError):  # The error page of a proxy is not JSON.
        value = parse_json(content)
        if isinstance(code := get_field(value, "code"), str):
            # `repr` escapes the control characters of the operator's text.
            return OperatorError(code, repr(get_field(value, "message")))
    return OperatorError(None, f"HTTP status {status}")
