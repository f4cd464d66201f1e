"""Connections that end once their caller has abandoned the call, however slowly bytes arrive."""

import ssl
from collections.abc import Iterable
from contextvars import ContextVar
from threading import Event

import httpcore

CALL_END: ContextVar[Event] = ContextVar("CALL_END")
"""The event that abandons the call of the current thread."""
_WRITE_CHUNK_BYTES = 16 * 1024


def _check_call() -> None:
    if CALL_END.get().is_set():
        raise httpcore.ReadTimeout("the call was abandoned")


class _Stream(httpcore.NetworkStream):
    def __init__(self, stream: httpcore.NetworkStream) -> None:
        self._stream = stream

    def read(self, max_bytes: int, timeout: float | None = None) -> bytes:
        _check_call()
        return self._stream.read(max_bytes, timeout)

    def write(self, buffer: bytes, timeout: float | None = None) -> None:
        for start in range(0, len(buffer), _WRITE_CHUNK_BYTES):
            _check_call()
            self._stream.write(buffer[start : start + _WRITE_CHUNK_BYTES], timeout)

    def close(self) -> None:
        self._stream.close()

    def start_tls(
        self,
        ssl_context: ssl.SSLContext,
        server_hostname: str | None = None,
        timeout: float | None = None,
    ) -> httpcore.NetworkStream:
        return _Stream(self._stream.start_tls(ssl_context, server_hostname, timeout))

    def get_extra_info(self, info: str) -> object:
        return self._stream.get_extra_info(info)


class AbandonableBackend(httpcore.SyncBackend):
    def connect_tcp(
        self,
        host: str,
        port: int,
        timeout: float | None = None,
        local_address: str | None = None,
        socket_options: Iterable[httpcore.SOCKET_OPTION] | None = None,
    ) -> httpcore.NetworkStream:
        return _Stream(super().connect_tcp(host, port, timeout, local_address, socket_options))
