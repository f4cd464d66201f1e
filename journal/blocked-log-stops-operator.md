# A blocked log collector stopped the operator

**Finder.** A model that tested disk faults on real processes.

**Symptom.** Standard error was a full pipe. The operator stayed at height 61 while its peers reached 329.

**Cause.** Every thread, the core's too, wrote its log lines itself.

**Fix.** One thread of `tracing-appender` writes them from a queue of 16,384 lines, which drops further ones.

**Cost.** A kill or a panic can lose the lines that are still queued. With a blocked stream, the message of a fatal error or panic
still waits, and so does an exit with a full queue if standard output blocks too, because the library reports that there.

**Test.** `serve_although_standard_error_blocks`, for an operator and a mirror. It timed out before the fix.
