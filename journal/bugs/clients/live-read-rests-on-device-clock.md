# A corrected or paused clock let released collateral pass

**Finder.** A model that tested the clients. A model that read the code found the backward steps.

**Symptom.** With one lying operator, `checkCollateral` and the gateway's checkpoint proof showed a pledge 5 s after its acknowledged release.
That took a slow clock that was corrected during the call, or a pause of the client's virtual machine. A backward step of under 500 ms also lowered the required period.

**Cause.** The time floor was kept for 60 s as a lead over the device's clock, and was dropped only if the device's two clocks diverged by 500 ms. A pause stops both.
The packages also added a lead that they had measured after a step to a reading from before it.

**Fix.** Each live checkpoint read takes its floor from times that members stated after it began, as they stated them. A counter of measurements decides which reads may share one, so no clock of the device does.
The monotonic clock only subtracts the time that a read waited for its measurement, and a pause makes that smaller.

**Cost.** `f + 1` signed status calls for each live checkpoint read, or for each group of concurrent ones, instead of once a minute. Their round trip overlaps the wait for the end of the period. Block proofs are unchanged.

**Not chosen.** The period of a block with a nonce needs one call and no committee. But a nonce waits in a lane like a write, so a backlog of writes would delay every checkpoint read.

**Tests.** `require_current_period_after_a_pause_of_both_clocks` in crates/client/tests/failover/device_clock.rs, test_device_clock.py and device-clock.test.ts.
Three tests of read-timeout.test.ts replaced the result of the measurement with a lead, and now give the time.
