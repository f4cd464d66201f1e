"""Errors of verification and of reads."""

from typing import Literal

VerifyErrorCode = Literal[
    "malformed",
    "invalid_group_key",
    "invalid_signature",
    "format_version",
    "state_root",
    "invalid_path",
    "terms_index",
    "wrong_receipt",
    "wrong_request",
    "wrong_holder",
    "wrong_pledgee",
    "encumbered",
    "wrong_key",
    "wrong_recovery_key",
    "retired_receipt",
    "wrong_period",
    "stale_checkpoint",
    "future_checkpoint",
    "wrong_nonce",
    "wrong_height",
    "stale_block",
    "future_block",
    "unknown_receipt",
    "incomplete",
    "wrong_account",
    "site_inactive",
    "time_not_covered",
]


class VidaliaError(Exception):
    """The base class of this package's errors."""

    def __reduce__(self) -> tuple[object, ...]:
        """Lets `pickle` skip the constructor, whose parameters are not `args`."""
        return _restore_error, (type(self), self.args), vars(self)


def _restore_error(error_class: type[VidaliaError], args: tuple[object, ...]) -> VidaliaError:
    return error_class.__new__(error_class, *args)


class VerifyError(VidaliaError):
    """Input that is malformed, is not authentic or does not establish the expected claim."""

    def __init__(self, code: VerifyErrorCode, message: str) -> None:
        super().__init__(message)
        self.code = code


class RefusedError(VidaliaError):
    """An API error that more members signed than can be faulty. It is not proved."""

    def __init__(self, code: str, message: str) -> None:
        super().__init__(f"{code}: {message}")
        self.code = code


class UnavailableError(VidaliaError):
    """No operator returned a valid answer before the timeout."""

    def __init__(self, message: str, clock_offset_ms: int | None = None) -> None:
        super().__init__(message)
        self.clock_offset_ms = clock_offset_ms
        """The operators' time minus the device's, if a wrong clock is the cause."""


def check_equal(code: VerifyErrorCode, field: str, expected: object, actual: object) -> None:
    """Raises a `VerifyError` with `code` unless `actual` equals `expected`."""
    if expected != actual:
        expected, actual = (
            value.hex() if isinstance(value, bytes) else value for value in (expected, actual)
        )
        raise VerifyError(code, f"expected {field} {expected}, got {actual}")
