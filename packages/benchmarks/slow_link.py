"""TCP proxies to local ports that share one link of limited bandwidth."""

import asyncio
import time
from contextlib import suppress
from functools import partial
from threading import Thread

_SEGMENT_BYTES = 1_460
_MAX_BURST_S = 0.01
"""Makes up for late timers."""


class _Direction:
    def __init__(self, bits_per_second: int) -> None:
        self._bits_per_second, self._idle_at_s = bits_per_second, 0.0
        self.byte_count = 0

    async def copy_bytes(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        with suppress(OSError):
            while segment := await reader.read(_SEGMENT_BYTES):
                self.byte_count += len(segment)
                start_s = max(self._idle_at_s, time.monotonic() - _MAX_BURST_S)
                self._idle_at_s = start_s + 8 * len(segment) / self._bits_per_second
                await asyncio.sleep(self._idle_at_s - time.monotonic())
                writer.write(segment)
                await writer.drain()
        writer.close()


class SlowLink:
    """Connections get equal shares of each direction. The proxies run until the process ends."""

    def __init__(self, bits_per_second: int) -> None:
        self.upload, self.download = _Direction(bits_per_second), _Direction(bits_per_second)
        self._loop = asyncio.new_event_loop()
        self._copies: set[asyncio.Future[tuple[None, None]]] = set()
        Thread(target=self._loop.run_forever, daemon=True).start()

    def start_proxy(self, port: int) -> int:
        """Returns the port of a new proxy to `port`."""
        start = asyncio.start_server(partial(self._serve_connection, port), "127.0.0.1", 0)
        server = asyncio.run_coroutine_threadsafe(start, self._loop).result()
        return int(server.sockets[0].getsockname()[1])

    async def _serve_connection(
        self, port: int, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        upstream_reader, upstream_writer = await asyncio.open_connection("127.0.0.1", port)
        copy = asyncio.gather(
            self.upload.copy_bytes(reader, upstream_writer),
            self.download.copy_bytes(upstream_reader, writer),
        )
        self._copies.add(copy)
        copy.add_done_callback(self._copies.discard)
