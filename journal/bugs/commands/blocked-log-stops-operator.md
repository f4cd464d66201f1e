# A blocked log collector stopped the operator

**Finder.** A model that tested disk faults on real processes.

**Symptom.** Standard error was a full pipe. The operator stayed at height 61 while its peers reached 329.

**Cause.** Every thread, the core's too, wrote its log lines itself.

**Fix.** One thread of `tracing-appender` writes them from a queue of 16,384 lines, which drops further ones.
A model that attacked this fix showed that the message of a fatal error still blocked, so that the service was not restarted. The
process now ends 10 s after a fatal error or a panic in any case. Another model found that this timer began only after the configuration
had been read; it now begins before. An invalid argument still waits for standard error, as in any program, and SIGTERM ends that wait.

**Cost.** A kill or a panic can lose the lines that are still queued. An exit by that timeout has status 4, whatever its cause.

**Test.** `serve_although_standard_error_blocks`, for an operator and a mirror,
`exit_after_a_fatal_error_although_standard_error_blocks` and `exit_after_a_configuration_error_although_standard_error_blocks`. Each timed out before its fix. `abort_after_a_panic_although_its_output_blocks` was added later, and fails with the timer removed.
