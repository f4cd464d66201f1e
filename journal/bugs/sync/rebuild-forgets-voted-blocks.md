# A rebuild forgot the voted blocks and a conflict

Found by a model that tested storage; a model that read the code found the second case.

## Symptom

All operators rebuilt their state at the same moment. No block committed until a process was restarted.

An operator at `conflicting_chain` started a rebuild when a proof read found corruption, which ended its halt.

## Cause

Both belonged to the state that a rebuild replaces. The lock stayed, so every operator was locked on a block
that only the log files held.

## Fix

`LogWriter` keeps the uncommitted voted blocks beside the lock, and each consensus instance starts with them.
No rebuild starts after a conflict, which also keeps the state as evidence.

## Test

`resume_signing_after_all_operators_rebuild_at_once` and `stay_halted_at_a_conflict_after_a_read_finds_corruption`
in `crates/simulator/tests/serving`.

## Cost

None.
