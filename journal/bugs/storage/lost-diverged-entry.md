# Damage revived the records of a diverged state

**Finder.** history-survival.md records it, from reading.

**Symptom.** After a bit flip in a `Diverged` entry or in the summary of the active segment, or the loss of that segment,
the void execution records were served again and were no gap.

**Cause.** Only the active segment had the ranges.

**Fix.** The value file `recovery-diverged` has a second copy. It is in the bulk directory, because void records there
outlive the data directory. Voiding every height after such damage was rejected: it would fetch the whole history again.

**Cost.** A `Diverged` record takes three more syncs. After damage, records that were replaced within the active segment
are fetched from peers.

**Test.** `keep_diverged_records_void_after_any_damage_to_the_active_segment` in crates/storage/tests/log_repair.rs fails
without the fix.
