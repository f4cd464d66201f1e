# Two restores during a ceremony lost the group key

**Finder.** A model that tested the operator's tools.

**Symptom.** Operators 3 and 2 of four were restored in turn during a refresh, each once `status` had exited with 0 everywhere.
Only two could decrypt the new sharing, and all erased the old one.

**Cause.** `status` ignored a lost key of the running ceremony. A report could not be taken back, and an operator
voted for the final block and signed the handover whether or not it could decrypt.

**Fix.** Three parts, which [the decision](../../decisions/lost-ceremony-keys.md) explains: the restriction `no_next_share` fails
`/readyz`, `status` and `doctor`; such an operator does not help to end the epoch; and from protocol version 5 it withdraws its report, which restarts the attempt.

**Cost.** `status` fails at that operator until the next resharing, about 75 s by default. A ready refresh now also waits for execution at each multiple of 256 blocks.

**Tests.** crates/simulator/tests/serving/lost_keys.rs and crates/governance/src/tests/withdrawals.rs.
