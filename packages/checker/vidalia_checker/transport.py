"""HTTP calls that are recorded with their times, and failover between operators."""

import asyncio
import contextlib
import itertools
import json
import random
import time
from collections.abc import Callable
from typing import TextIO

import aiohttp

from .protocol import Json, VerificationError
from .record import Exchange, Route, write_entry

WAIT_MS = 3000
CALL_TIMEOUT = aiohttp.ClientTimeout(total=4.5)
# The remaining fields of these responses are diagnostics, whose size grows with the operator count.
RECORDED_FIELDS = {
    "status": ("height", "state_root", "key_epoch", "signing", "phase"),
    "block": ("height", "state_root"),
}
CLOCK_OFFSET_S = time.time() - time.monotonic()


def get_time_ms() -> int:
    """Returns Unix time from the monotonic clock, so a clock step cannot reorder exchanges."""
    return int(1000 * (CLOCK_OFFSET_S + time.monotonic()))


async def sleep_until(time_ms: float) -> None:
    await asyncio.sleep(max(0, time_ms - get_time_ms()) / 1000)


def format_path(route: Route, parameters: dict[str, Json]) -> str:
    match route:
        case "submit":
            return f"/v1/requests?wait_ms={WAIT_MS}"
        case "result":
            return f"/v1/requests/{parameters['request_id']}"
        case "proof":
            query = "".join(
                f"&{name}={value}" for name, value in parameters.items() if name != "receipt"
            )
            return f"/v1/receipts/{parameters['receipt']}/proof?wait_ms={WAIT_MS}{query}"
        case "block_proof":
            name = "nonce" if "nonce" in parameters else "min_height"
            [receipt] = parameters["receipts"]
            return f"/v1/receipts/{receipt}/block-proof?wait_ms={WAIT_MS}&{name}={parameters[name]}"
        case "checkpoint" if parameters:
            return f"/v1/checkpoints/{parameters['period']}?wait_ms={WAIT_MS}"
        case "checkpoint":
            return "/v1/checkpoints/latest"
        case "status":
            return "/v1/status"
        case "block":
            return f"/v1/blocks/{parameters['height']}"


class Transport:
    def __init__(
        self,
        operator_urls: list[str],
        session: aiohttp.ClientSession,
        tasks: asyncio.TaskGroup,
        output: TextIO,
    ) -> None:
        self.operator_urls = operator_urls
        self.operators = range(len(operator_urls))
        self.session = session
        self.tasks = tasks
        self.output = output

    def sample_operators(self, count: int) -> list[int]:
        return random.sample(self.operators, min(count, len(self.operators)))

    async def call_operator(
        self, operator: int, route: Route, parameters: dict[str, Json]
    ) -> Exchange:
        sent_ms = get_time_ms()
        url = self.operator_urls[operator].rstrip("/") + format_path(route, parameters)
        method, body = ("POST", parameters) if route == "submit" else ("GET", None)
        try:
            async with self.session.request(
                method, url, json=body, timeout=CALL_TIMEOUT, allow_redirects=False
            ) as http_response:
                http_status, response = http_response.status, parse_body(await http_response.read())
        except (aiohttp.ClientError, OSError) as error:
            http_status, response = 0, {"code": type(error).__name__}
        if http_status == 200 and route in RECORDED_FIELDS:
            response = {name: response[name] for name in RECORDED_FIELDS[route] if name in response}
        duration_ms = get_time_ms() - sent_ms
        exchange = Exchange(
            route, parameters, operator, http_status, response, sent_ms, duration_ms
        )
        write_entry(self.output, exchange)
        return exchange

    def start_calls(
        self, route: Route, parameters: dict[str, Json], operator_count: int = 1
    ) -> None:
        """Calls random operators in the background; only the checker reads the responses."""
        for operator in self.sample_operators(operator_count):
            self.tasks.create_task(self.call_operator(operator, route, parameters))

    async def fetch_verified(
        self,
        route: Route,
        parameters: dict[str, Json],
        verify_response: Callable[[Json], Json],
        deadline_ms: int,
        initial_count: int = 1,
    ) -> Json:
        """Returns the first verified response, or None after `deadline_ms`.

        Starts with `initial_count` operators and adds one every 0.25 s, or every 1.5 s after 20
        attempts. Outstanding calls are not cancelled, so late responses are recorded too.
        """
        result: asyncio.Future[Json] = asyncio.Future()

        async def try_operator(operator: int) -> None:
            exchange = await self.call_operator(operator, route, parameters)
            if exchange.http_status == 200 and not result.done():
                with contextlib.suppress(VerificationError):
                    result.set_result(verify_response(exchange.response))

        operators = itertools.cycle(self.sample_operators(len(self.operators)))
        attempt_count = 0
        while not result.done() and get_time_ms() < deadline_ms:
            self.tasks.create_task(try_operator(next(operators)))
            attempt_count += 1
            if attempt_count >= initial_count:
                await asyncio.wait([result], timeout=0.25 if attempt_count < 20 else 1.5)
        return result.result() if result.done() else None


def parse_body(body: bytes) -> dict[str, Json]:
    with contextlib.suppress(ValueError):
        if isinstance(document := json.loads(body), dict):
            return document
    return {"unparsed_body": body[:1000].decode(errors="replace")}
