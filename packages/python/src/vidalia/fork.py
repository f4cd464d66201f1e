"""State that a child process must not inherit: sockets, and what its parent's threads hold."""

import os
import sys
from collections.abc import Callable
from threading import Lock
from typing import Any, TypeVar
from weakref import WeakKeyDictionary

T = TypeVar("T")

_RESETS: WeakKeyDictionary[object, Callable[[Any], None]] = WeakKeyDictionary()


def reset_after_fork(owner: T, reset_owner: Callable[[T], None]) -> None:
    """Calls `reset_owner(owner)` in each child process that is forked while `owner` exists."""
    _RESETS[owner] = reset_owner


def _reset_owners() -> None:
    for owner, reset_owner in list(_RESETS.items()):
        reset_owner(owner)


if sys.platform != "win32":
    os.register_at_fork(after_in_child=_reset_owners)


class ProcessLock:
    """A lock that is free in a child process, whichever thread of the parent held it."""

    def __init__(self) -> None:
        self._create_lock()
        reset_after_fork(self, ProcessLock._create_lock)

    def _create_lock(self) -> None:
        self._lock = Lock()

    def __enter__(self) -> None:
        self._lock.acquire()

    def __exit__(self, *exception: object) -> None:
        self._lock.release()
