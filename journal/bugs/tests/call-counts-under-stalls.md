# Tests of call counts failed when the machine stalled

Found by a model that read the tests.

## Symptom

Five tests in `crates/client/tests/failover` failed in a run that was stopped four times for 2.2 s.

## Cause

They count calls, and a stall fires the real timers of hedges, circuit breakers and timeouts.

## Fix

These tests and the others that count an exact number of calls run on a paused clock, which advances by 1
ms for each turn of the scheduler. Their limits and workloads are unchanged. Automatic advancing would
not do, because it skips time while a packet is in the kernel.

## Test

The same stops no longer fail them.

## Cost

None.
