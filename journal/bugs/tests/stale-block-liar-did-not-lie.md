# The operators of `stale_block` sometimes told no lie

**Finder.** CI, on an idle machine.

**Symptom.** `verify_only_fresh_block_proofs_beside_stale_blocks` failed with 640 calls and a `failure_count` of 0.

**Cause.** A faulty operator proved the last block of the previous period, and answered "pending" if that block had no signature. Only blocks with results are signed. A load of 4 s
depends on one or two such blocks, so a run in which they were empty had no lie, and the clients asked the next operator. With `age_ms` 60,000, which names a period before the load, every run
has that result (635 calls, no failure). Ten ordinary runs had 7 to 31 failures. The clients and the operators were right.

**Fix.** The testbed takes the newest earlier period that ends with a signed block. If there is none, a read with a nonce gets the newest block without that nonce.
With `age_ms` 60,000, three runs now had 7 to 17 failures. The test is unchanged.

**Neighbors.** `dropped_nonce`, `other_nonce` and `false_rejection` need no block. The client still draws the operators: all eight reads with a nonce go to the honest one in about one of 65,000 runs.

**Test.** `ignore_the_nonce_if_no_period_ends_with_a_signed_block`.
