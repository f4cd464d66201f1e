# A stalled core reported that it signed

Found by a model that tested disk faults on real processes.

## Symptom

Standard error was a full pipe, so the core stopped at its next log line. `status`, `doctor` and the metrics reported health.
With a hung bulk disk, `doctor` never ended.

## Cause

They served the last status that the core had published. The disk checks of `doctor` had no timeout.

## Fix

The restrictions are evaluated when the call arrives, as those of `/readyz` are. The blocked log has [its own fix](../commands/blocked-log-stops-operator.md).
`doctor` gives each disk 20 s, and then skips the checks that read it.

## Test

`report_no_signing_while_the_core_is_stalled` in `crates/simulator/tests/serving/halts.rs`, and
`fail_check_that_outlasts_its_timeout` in `doctor.rs`. Each fails with its fix disabled. They call `compute_current_status` and
`run_with_timeout` directly, so neither checks their callers.

## Cost

None.
