"""What the caller requires of a proof.

An authentic proof alone may be for another receipt, or from before the last transfer.
"""

import time
from dataclasses import dataclass
from enum import Enum

from vidalia.codec import U32_CODEC, U64_CODEC
from vidalia.errors import VerifyError, check_equal
from vidalia.formats import Receipt, ReceiptProof

PERIOD_MS = 2_000
MAX_CHECKPOINT_AGE_MS = 30_000
"""Longest time since the end of its period for which a checkpoint is current."""
MAX_CLOCK_SKEW_MS = 2_000
"""Longest time by which the end of a current checkpoint's period may be ahead of the clock."""


class Omitted(Enum):
    """The default of `holder` and `pledgee`. None is an error: it may come from a failed lookup."""

    OMITTED = "omitted"


OMITTED = Omitted.OMITTED


def get_unix_ms() -> int:
    return time.time_ns() // 1_000_000


def get_period(timestamp_ms: int) -> int:
    return timestamp_ms // PERIOD_MS


def get_age_ms(period: int, now_ms: int) -> int:
    """Returns the time from the end of `period` to the Unix time `now_ms`; negative before it."""
    return now_ms - (period + 1) * PERIOD_MS


def check_period(period: int, expected_period: int | None, now_ms: int) -> None:
    """Requires `expected_period`, whatever its age, or else a period that is current."""
    age_ms = get_age_ms(period, now_ms)
    if expected_period is not None:
        check_equal("wrong_period", "period", expected_period, period)
    elif age_ms > MAX_CHECKPOINT_AGE_MS:
        message = (
            f"period {period} ended {age_ms} ms ago by this device's clock, "
            f"limit {MAX_CHECKPOINT_AGE_MS} ms"
        )
        raise VerifyError("stale_checkpoint", message)
    elif -age_ms > MAX_CLOCK_SKEW_MS:
        message = (
            f"period {period} ends in {-age_ms} ms, limit {MAX_CLOCK_SKEW_MS} ms; "
            f"this device's clock is at least {-age_ms} ms behind the signers' clocks"
        )
        raise VerifyError("future_checkpoint", message)


@dataclass(frozen=True)
class Expectation:
    """The claim that a proof must establish. Naming an account also requires an active receipt."""

    receipt: int
    holder: int | Omitted
    pledgee: int | Omitted
    period: int | None

    def __post_init__(self) -> None:
        U64_CODEC.parse_value(self.receipt, "receipt")
        for name, account in [("holder", self.holder), ("pledgee", self.pledgee)]:
            if account is not OMITTED:
                U32_CODEC.parse_value(account, name)

    def check_proof(self, proof: ReceiptProof, now_ms: int) -> None:
        """Checks the claim against `proof`, which is authentic."""
        actual = proof.receipt
        check_equal("wrong_receipt", "receipt", self.receipt, actual.id)
        check_period(proof.checkpoint.period, self.period, now_ms)
        check_accounts(actual, self.holder, self.pledgee)


def check_accounts(actual: Receipt, holder: int | Omitted, pledgee: int | Omitted) -> None:
    """Checks `holder` and `pledgee` against the authentic record `actual`."""
    if holder is not OMITTED or pledgee is not OMITTED:
        check_equal("retired_receipt", "status", "active", actual.status)
    if holder is not OMITTED:
        check_equal("wrong_holder", "holder", holder, actual.holder)
    if pledgee is not OMITTED:
        check_equal("wrong_pledgee", "pledgee", pledgee, actual.pledgee)
