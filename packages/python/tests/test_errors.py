"""Errors cross the boundary of a process."""

import pickle

import pytest

from mock_operators import REQUEST
from vectors import TEXTS, VECTORS
from vidalia import (
    RefusedError,
    RejectedError,
    UnavailableError,
    UnknownOutcomeError,
    Verifier,
    VerifyError,
)

ACKNOWLEDGMENT = Verifier(VECTORS["group_key"]).verify_acknowledgment(
    TEXTS["committed"], REQUEST.id
)


@pytest.mark.parametrize(
    "error",
    [
        VerifyError("wrong_holder", "text"),
        RefusedError("not_found", "text"),
        UnavailableError("text", -5_000),
        RejectedError(ACKNOWLEDGMENT),
        UnknownOutcomeError(REQUEST, UnavailableError("text")),
    ],
)
def test_restore_pickled_error(error: Exception) -> None:
    restored = pickle.loads(pickle.dumps(error))
    assert (type(restored), str(restored), vars(restored)) == (type(error), str(error), vars(error))
