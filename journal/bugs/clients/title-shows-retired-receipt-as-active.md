# A title showed a cancelled receipt as active

**Finder.** A model that checked histories.

**Symptom.** In a test registry with `--test-active-receipts`, `verify --at --holder` accepted a receipt that was cancelled from the start.

**Cause.** All three verifiers gave each generated receipt the status `active` at time 0.

**Fix.** A generated receipt that still has version 0 had its proved status from the start. One with a later version was active, because a retired receipt never changes.

**Test.** `test_show_generated_cancellation_in_title`, for the command line and both packages.
