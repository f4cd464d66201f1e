# Many releases of old pledges failed on a slow link

**Finder.** A model that tested the clients on real processes.

**Symptom.** At 512 kbit/s, a `bundle` of 255 releases failed with `period_expired`. At 256 kbit/s, most of 250 concurrent releases
of a package failed.

**Cause.** A regression of the [proof before a release](signing-again-after-conflict.md). Rust downloaded a full proof of each receipt
within 5 s, and the packages one large batch proof, with its hedges, within one timeout. After that failure, each receipt needed further proofs.

**Fix.** Rust reads a batch proof with the normal timeout. The packages read 32 receipts at a time through a download window, within three timeouts.

**Cost.** Up to three more round trips for a page of releases in the packages, and seven if each takes over 2 s. They still download about 2 KB for each release,
which must arrive within the 64 s for which operators keep a period.

**Test.** `date_old_pledges_of_a_bundle_with_one_slow_read`, `test_prove_earlier_versions_on_slow_link` and "prove the versions of concurrent releases on a slow link".
