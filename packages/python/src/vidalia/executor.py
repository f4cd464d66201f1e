"""Concurrent tasks. Unlike `ThreadPoolExecutor`, they also start after the main thread's end."""

from collections.abc import Callable
from concurrent.futures import Executor, Future, wait
from threading import Semaphore, Thread
from typing import Any, ParamSpec, TypeVar

P = ParamSpec("P")
T = TypeVar("T")


class ThreadExecutor(Executor):
    """Runs each task on its own thread. `submit` blocks while `max_thread_count` of them run."""

    def __init__(self, max_thread_count: int) -> None:
        self._permits, self._futures = Semaphore(max_thread_count), set[Future[Any]]()

    def submit(self, task: Callable[P, T], /, *args: P.args, **kwargs: P.kwargs) -> Future[T]:
        future = Future[T]()
        future.set_running_or_notify_cancel()

        def run_task() -> None:
            try:
                future.set_result(task(*args, **kwargs))
            except BaseException as error:
                future.set_exception(error)
            finally:
                self._permits.release()

        self._permits.acquire()
        Thread(target=run_task, daemon=True).start()
        self._futures = {future, *(other for other in self._futures if not other.done())}
        return future

    def __exit__(self, *_: object) -> None:
        wait(self._futures)
