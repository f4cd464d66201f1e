# An operator that was slow before a halt refused proofs throughout it

**Finder.** A model that tested the core.

**Symptom.** An idle operator at its peers' height answered a proof of a named period with 429.

**Cause.** The average of its execution delay changed only when a block executed.

**Fix.** The average expires 5 s after the last execution. The wait of an unexecuted block still counts.

**Cost.** None.

**Test.** `stop_shedding_in_a_halt_unless_a_block_awaits_execution`.
