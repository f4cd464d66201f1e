# The page named a false cause if it reached too few operators

**Finder.** A model that attacked the [fixes for wrong clocks](../clients/slow-clock-and-faulty-operator.md).

**Symptom.** With 1 of 4 operators in reach, the page said "Waiting for the next checkpoint", and then that no
operator had returned a proof.

**Cause.** `diagnoseOutage` did not know that a live proof now needs the time of `f + 1` operators.

**Fix.** It says that the device reaches too few operators, if they are at most `f`.

**Test.** The case "This device reaches too few operators" in packages/web/test/diagnosis.test.ts, which was not run
without the fix.
