# A halt with blocks ended all proofs after 70 s

**Finder.** A model that tested the core.

**Symptom.** While a quorum voted but fewer signed, every operator answered `period_expired` for its latest checkpoint and for
the committee.

**Cause.** The ledger kept the views of the last 35 sealed periods, signed or not.

**Fix.** The replica tells the ledger each checkpoint, and the views of the last 32 signed periods stay beside the last 35 sealed
ones. Keeping only three unsigned views was rejected: with a lag of four periods, each view would be gone before its checkpoint.

**Cost.** Up to 32 more views in such a halt, of at most 8 MiB each. They are evicted if they keep more previous records than 70
s of the ordering rate allow requests, 7 million by default.

**Test.** `prove_against_the_last_checkpoints_while_later_periods_are_unsigned`, and
`prove_against_the_latest_checkpoint_throughout_the_outage` in the simulator.
