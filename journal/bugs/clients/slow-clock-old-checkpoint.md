# A slow clock let a lagging mirror's checkpoint pass as the latest

**Finder.** A model that tested the clients.

**Symptom.** The first `fetchCheckpoint` of a client was 22 s old, or failed with `stale_checkpoint`, although all operators were healthy.

**Cause.** The required period came from the device's clock, whose offset was measured only after the answer.

**Fix.** All three clients read again if that measurement finds the clock slow.

**Test.** `refuse_old_checkpoint_of_a_mirror_with_a_slow_clock`, `test_read_checkpoint_again_after_finding_slow_clock` and its twin in JavaScript.
