# `status` succeeded in the middle of a backfill

**Finder.** A model that tested the operator's tools. Another, reading the code, found the pruning case.

**Symptom.** With two of four operators pruning, `status` of a rebuilt operator exited with 0 after 42 s,
or after 6 s if the only holder was stopped. The runbook then allowed replacing that holder's disk, which
destroyed the last copy of the history. A pruning operator always reported a complete history.

**Cause.** One flag served `status` and the readiness for a committee switch. A switch needs a deadline,
because the only holders may be faulty. `status` must have none.

**Fix.** `has_required_history` keeps the deadlines and serves the switch. `is_history_complete` needs every
member to deny each gap of blocks. Every log has unsigned periods, so that rule for checkpoints would fail
`status` after each start while any member is down. There, the answers of `f + 1` members that have pruned
nothing suffice too. A pruning operator counts its gaps above the oldest stored block, for both flags.

**Cost.** `status` fails while a member that may hold missing history is unreachable or withholds it. If at
most `f` other members keep the whole history, that includes any start while a member is down. Each survey
of checkpoints sends one more small request to each member.

**Test.** crates/sync/tests/sync/repair/completeness.rs. The tests for the sole holder and for the pruning
operator fail without the fix. The older tests of the deadlines now assert `has_required_history`.
