# `transfer --proof` ignored Ctrl-C after the commit

Suspected by a model that tested the clients.

- **Symptom:** The command waited for its proof until the timeout.
- **Cause:** The write had installed a signal handler, and nothing listened to it afterwards.
- **Fix:** A signal ends the wait, with exit status 3 and the outcome `committed`.
- **Test:** `stop_waiting_for_the_proof_of_a_transfer_after_a_signal` in `crates/vidalia/tests/cluster/bulk_writes.rs`.
