# A corrupt last write looks torn (open)

**Finder.** block-log.md records it. A test now shows it.

**Symptom.** If a power loss drops the watermark of the last synced write, and that write is also damaged,
the log opens without its vote and reports no damage.

**Cause.** The watermark is written after each sync, and becomes durable with the next.

**Not fixed.** Two remedies were considered, and neither was built. Treating every invalid tail as a lost
vote would make all operators abstain after a common power loss. Syncing the watermark before a vote is sent
would put a second sync in each round.

**Test.** `report_corrupt_last_vote_whose_watermark_a_power_loss_has_dropped` in
crates/storage/tests/log_faults.rs is expected to fail.
