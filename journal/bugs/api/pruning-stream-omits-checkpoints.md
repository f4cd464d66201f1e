# A pruning operator's stream omitted checkpoints without notice

**Finder.** A model that tested the core.

**Symptom.** After a partition of 45 s, the open stream continued without the periods that were signed meanwhile.

**Cause.** An operator that prunes backfills no checkpoint. The feed also read only its 4 newest gaps, and those of
halts never close.

**Fix.** A stream ends at a gap that may be signed: 5 periods after it if the operator does not backfill, 300 if the
backfill has not ended, and when the feed forgets it. A new kind of event would have broken programs that parse each one
as a checkpoint. All gaps are read.

**Cost.** A pruning operator cannot tell a halt from a partition, so its streams may also end after a halt. Each poll
looks up to 1,024 gaps up in the log's indexes.

**Test.** `end_the_stream_of_a_pruning_operator_that_missed_checkpoints`,
`end_only_the_streams_that_began_before_an_abandoned_gap` and `fill_a_gap_behind_many_that_stay_empty`.
