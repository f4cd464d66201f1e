# A flood of multi-receipt requests shortened the proof window

**Finder.** A model that compared the documents' promises.

**Symptom.** By calculation, proofs reached back 17 periods instead of 32.

**Cause.** Views kept 36 bytes for each changed receipt, so all of them could take 2 GB, and the oldest were evicted above 1 GB.

**Fix.** An operation changes only the holder, pledgee, version and status, and only of an active receipt. Views now keep the first three,
16 bytes with the index, and take the rest from the current record. The limit rises from 4 to 11 changes for each request of the
ordering rate, which is more than its bytes can encode.

**Cost.** By calculation, the worst case rises from 1.0 to 1.2 GB. Any load that kept all views before needs under half the memory.
Neither was measured.

**Test.** `prove_each_recent_period_when_requests_change_many_receipts` in crates/ledger/tests/ledger/proofs.rs was an expected failure.
