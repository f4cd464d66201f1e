# A blocked log collector prevented the exit after a failed write

**Finder.** A model that attacked the fix for [a blocked log](blocked-log-stops-operator.md).

**Symptom.** Standard error was a full pipe, and the data disk was full for 3 s. The process was alive 30 s later, and
ignored SIGTERM, so no supervisor restarted it.

**Cause.** The message of the fatal error was still written directly to standard error.

**Fix.** The process ends 10 s after a fatal error in any case.

**Cost.** Such an exit has status 4, whatever its cause.

**Test.** `exit_after_a_fatal_error_although_standard_error_blocks`.
