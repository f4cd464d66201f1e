# Python calls failed after the main thread had ended

**Finder.** A model that tested the clients on real processes.

**Symptom.** In a worker thread that was not joined, `submit_requests` and the release of a new pledge raised `RuntimeError`.

**Cause.** `ThreadPoolExecutor` refuses tasks once the main thread has returned.

**Fix.** The package runs its tasks on plain threads.

**Cost.** One thread start for each task.

**Test.** `test_submit_requests_after_main_thread_has_ended`.
