# Some results of release 0.1.0 cannot be recovered (open)

**Finder.** history-survival.md records it.

**Symptom.** Proofs of a block with several long requests that failed after their first operation give an error. So
do history queries, if only some approvals of that block added a site. No answer is wrong.

**Cause.** Log format 1 has the failed operation of each request only under the root of the results. Four requests
of 200 operations leave 1.6 billion candidates, and the hash confirms only all of them together.

**Not fixed.** The search that exists is the attempt, and no larger limit ends its exponential growth. The values
follow only from the state before the block. That needs a second execution from the genesis, with a second state in
memory and an unpruned log, which was not built.

**Test.** `recover_results_of_release_0_1_0_with_several_long_rejected_requests` in crates/history/tests/results.rs
is expected to fail.
