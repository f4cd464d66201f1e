# An operator whose secrets disk hung reported that it signed

**Finder.** A model that checked recorded histories under faults.

**Symptom.** With `fsync` hanging in `secrets_directory`, an operator released no share for 25 s, and `status`
exited with 0. Stopping one other operator then stopped all checkpoints.

**Cause.** Shares wait for the write of `signed-block.public`, and no restriction observed its age. The
operator still combined its peers' shares.

**Fix.** The restriction `secrets_stalled` fails the health check once that write has hung or failed for 3 s.

**Cost.** `/readyz` fails meanwhile.

**Test.** `fail_status_while_a_write_of_the_signed_block_hangs` in crates/vidalia/tests/cluster/health.rs
times out without the fix.
