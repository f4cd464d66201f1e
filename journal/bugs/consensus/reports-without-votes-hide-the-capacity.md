# Members that reported but did not vote hid the capacity

Found by a model that tested the limits on seven processes.

## Symptom

Beyond the capacity of a needed voter, admitted writes waited 5 to 10 s, and several honest leaders were replaced.

## Cause

The faulty members' reports completed a quorum with spare capacity, so nothing was refused. They also made batches ready that the slow voter lacked, and the leader ordered those in rounds of 400 ms or more.

## Fix

[The leader follows the members that vote, and the capacity a standing queue](../../decisions/members-that-vote.md).

## Test

`keep_the_rate_and_refuse_the_excess_while_a_quorum_needs_slow_voters`; the same case took 8.9 s from the batch before the fix. Also `wait_for_the_report_of_a_needed_voter_until_the_omission_is_almost_overdue`,
`admit_more_than_the_committed_rate_however_long_batches_wait_for_a_slow_voter` and `measure_no_capacity_while_commits_have_stalled`.

## Cost

If an honest member is absent and a faulty one votes without reporting, a batch can wait about 1 s for its proposal instead of 0.3 to 0.6 s. Under load a request waits up to 40 ms longer for its batch.

## Not fixed

One honest leader still falls at the onset, and several if the voter's disk is slow (`keep_quick_leader_when_a_quorum_needs_a_slow_voter`). Writes still wait if execution is the bottleneck
(`refuse_writes_that_a_slow_voter_cannot_commit_on_time`), and a starved signer still delays checkpoints (`sign_on_time_from_the_onset_of_a_starved_signer`). The decision says what stands in the way.
