"""A monotonic clock that only a test advances, so that no result depends on the machine's load."""

import time
from collections.abc import Callable
from contextlib import suppress
from typing import Any

import pytest

from mock_committee import PERIOD, REGISTRY_ID
from vidalia import UnavailableError
from vidalia.committee import Committee
from vidalia.failover.driver import Call, Exchange, FailoverDriver, UnconfirmedError
from vidalia.operator_pool import OperatorPool

COMMITTEE = Committee(tuple(bytes([index]) * 32 for index in range(4)), (), REGISTRY_ID, PERIOD)


class VirtualClock:
    def __init__(self, patch: pytest.MonkeyPatch) -> None:
        self.elapsed_ms, self._patch = 0, patch
        patch.setattr(time, "monotonic", lambda: self.elapsed_ms / 1_000)
        patch.setattr(time, "monotonic_ns", lambda: self.elapsed_ms * 1_000_000)

    def expire_exchanges(self, is_selected: Callable[[Exchange[Any]], bool]) -> None:
        """Lets each selected exchange fail at its deadline."""
        run_real_exchange = FailoverDriver.run_exchange

        def run_exchange(driver: FailoverDriver, exchange: Exchange[object]) -> object:
            if not is_selected(exchange):
                return run_real_exchange(driver, exchange)
            timeout_ms = round(1_000 * (exchange.timeout_s or driver.timeout_s))
            deadline_ms = exchange.deadline_ms or self.elapsed_ms + timeout_ms
            self.elapsed_ms = max(self.elapsed_ms, deadline_ms)
            raise UnavailableError("no operator answered")

        self._patch.setattr(FailoverDriver, "run_exchange", run_exchange)


def replace_exchanges(
    patch: pytest.MonkeyPatch, run_exchange: Callable[[Exchange[object]], object]
) -> None:
    """Every client has `COMMITTEE`, and makes no call. It gets no block proof."""

    def refuse_exchange(*_: object) -> object:
        raise UnavailableError("no operator answered")

    patch.setattr(FailoverDriver, "run_exchange", refuse_exchange)
    patch.setattr(OperatorPool, "fetch_committee", lambda *_: COMMITTEE)
    patch.setattr(OperatorPool, "run_exchange", lambda _, exchange: run_exchange(exchange))


def answer_as_members(exchange: Exchange[object], response: object) -> object:
    """Returns the result of `exchange` if each member of `COMMITTEE` signs `response`."""
    for key in COMMITTEE.identity_keys:
        with suppress(UnconfirmedError):
            return exchange.accept_response(response, Call("", member=key.hex()))
    raise UnavailableError("too few members answered")
