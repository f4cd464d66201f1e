# Snapshot downloads kept an operator from catching up

**Finder.** A model that tested the operator's tools on real processes.

**Symptom.** On a link of three times the log's growth, an operator fell further behind for as long as the load lasted. Blocks alone brought it back in 72 s.

**Cause.** Each download took most of the link, and its snapshot was over three intervals old at its arrival, which started the next.

**Fix.** From 20 s after the first download until the state is current, another starts only after 20 s in which blocks were slower than the chain.
A comparison of sizes would need those of the missing blocks and the rate of the link, and the operator knows neither.

**Cost.** The first download can still be useless. An operator whose peers have pruned the blocks after a slow download waits 20 s for the next.

**Test.** `catch_up_by_blocks_after_a_snapshot_that_is_outdated_at_its_arrival` in crates/simulator/tests/catch_up.rs fails without the fix.

**The first download.** In one run of the finder's case after that fix, the operator signed again after 254 s, against 72 s with blocks alone.
The peers do know both sizes, so each now samples eight of the missing blocks and omits an offer that is larger. A peer that has pruned them
still offers, because it cannot tell whether another keeps them; so does a faulty one. After 20 s of slow blocks the operator asks for all offers.
Test: `download_no_snapshot_that_is_larger_than_the_missing_blocks`.
