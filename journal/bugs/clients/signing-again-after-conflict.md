# A delayed `release` ended a later pledge

Found by a model that tested the clients.

## Symptom

A bank's `release` was delayed in the network. Meanwhile the pledge was released, and the receipt was
sold and pledged to the same bank by its buyer. The ledger rejected the delayed request, but the client
signed another and removed the collateral of the second loan. `enforce` took that receipt.

## Cause

After `version_conflict`, `write_receipt` signed for the newest proved version. It did not tell a stale
or false first read from a change after the call began.

## Fix

It signs again once, and only if a proof shows that the version existed when the call began
([rules](../../../docs/protocol/clients.md#outcome-of-a-write)). The start time comes from the operators'
clocks and the device's monotonic clock. The device's wall clock can be 2 s fast unnoticed, which is
longer than a release, a transfer and a pledge take.

A model that attacked the fix made 4 of 10 consecutive transfers fail with a false version and a leader
whose clock was 400 ms ahead: the previous transfer looked later than the call. The newest request may
now be dated up to 500 ms after the start, but only that one. Losing a pledge and gaining another takes two.
That still failed 2 of 10 in one run, so the start time also advances by the lead that the conflict's own
block shows.

The rule rests on block times. By reading, a leader whose clock is behind moves the start of the call
later by its lag, as a slow read of the version does.

## Test

`write_outcomes::keep_pledge_that_is_newer_than_a_delayed_release` in `crates/vidalia/tests/cluster`.
`sign_again_for_version_that_was_acknowledged_just_before_the_call` checks that a false version still
does not fail a write.

## Cost

A conflict costs `n - f` status reads, a further proof and a title page. If the first read was stale or
false, the receipt changed in the last 2 s and no operator has its title, the caller gets
`version_conflict` and must repeat the call.

## The first request, and the allowance

Two cases remained, which a model that read the fix found. A delayed read of the version returned that of a
later pledge, so the first request ended it. And the allowance of 500 ms let the retry end a pledge that
committed just after the call began. `bundle` had the first case with a longer window, because it waits for a live proof.

A release or an enforcement now signs a proved version from before the call, and its retry has no allowance.
That version is found from the newest checkpoint and the monotonic clock alone. Taking the start time from
`n - f` operators instead would cost 67 calls for each release, and fail for a client that reaches few.
Checking only after a slow read would leave a window as long as the threshold.

Tests: `keep_pledge_that_is_newer_than_a_release_with_a_delayed_read`, `keep_pledge_that_is_newer_than_a_bundle_with_a_delayed_read`
and `keep_pledge_that_commits_just_after_a_release_began` in `crates/vidalia/tests/cluster/write_races.rs`, and
`test_keep_pledge_that_commits_during_first_read` in `packages/end-to-end`.

Cost: two more reads for each release. A pledge of the last 6 s can also cost a rejected request and the wait for a
checkpoint, and one of the last 2 s needs a title. If the leader's clock is ahead, a release within that lead after
its pledge can get `version_conflict`, and must be repeated.

A model that tested this fix got `version_conflict` for a valid release of a new pledge. The packages needlessly read the
request before the pledge, which may be pruned; they no longer do. Without a title or the operators' time, the error now
says that the call must be repeated.
Signing without the proof there would bring back the loss of a later pledge.

These reads were not shared between calls. That model measured 44 s instead of 3.5 s for 10,000 concurrent `releaseReceipt`
calls in JavaScript, and about 140 s for new pledges, of which up to 4,051 failed without effect. `submitOperations` with
stated versions is unaffected.

## The regressions

A simpler rule was considered: sign the version of the first read if it arrives within 1 s, and never sign again. It removes
every failure above, but ends any pledge of that second, also with correct clocks. The proof stays, with these changes:

| Regression | Change | Test |
|---|---|---|
| Bursts were slow | The packages share each read, and date many pledges by one pass over the change feed | `test_share_reads_of_concurrent_releases` |
| A new pledge needed a history index | The feed replaces a missing title | `release_pledge_of_the_current_period_without_a_history_index`, `test_release_new_pledge_with_pruned_or_absent_title` |
| It needed a quorum | `f + 1` clocks also give a time that is not after the start | `release_new_pledge_without_reaching_a_quorum` |
| Delayed responses gave a false conflict | The least delayed recent report of each clock counts | `test_release_new_pledge_despite_delayed_responses` |
| A leader's lag let the retry end a later pledge | No version is signed that a quorum lacked after the start, which needs no clock | `keep_later_pledge_whose_block_is_dated_before_the_release` and its twin for the packages |

With 4 local operators on a busy machine, one run each, 10,000 concurrent releases in JavaScript took 2.4 s for old pledges
and 8.9 s for new ones, and all committed. Cost: each release takes `n - f` more reads, or 3 s more without a quorum.

A model that attacked this change found three regressions. Skipping the quorum's read for an old pledge let one operator replay
a former one into a false conflict, so that shortcut is gone: `test_release_pledge_although_operator_replays_former_one`.
Concurrent calls that used only the feed failed without a quorum, and timed out for 500 lenders; they now use titles there:
`test_release_concurrently_without_feed`.

## An overstated version

A model that attacked the limit removed it with one operator that overstated the version. The `(f + 1)`-th largest of a quorum would instead
let liars and lagging operators refuse a valid release. All three clients now read on until one version is both not exceeded by `n - f`
operators and reached by `f + 1`. That holds once all honest operators agree, or all have answered.
`keep_backdated_pledge_although_an_operator_overstates_the_version` ended 14 of 20 pledges before. It now has one liar among four operators,
because its former list of one tolerated no fault.

A stated version of 2^32 - 1 also equalled that of a first request without a proof, whose conflict then passed for a change:
`test_report_no_change_if_operator_states_version_of_no_pledge` and its twin in JavaScript. Rust has the same guard, without a test.

Cost: more reads while operators disagree, and 3 s if a liar is needed for the quorum.

## Still open

A pledge that commits between the start of a call and its first reads can be dated only by clocks. If the leader's is behind,
the client receives the same bytes at the same times as for an earlier pledge under a correct leader, where the release must
succeed: `keep_backdated_pledge_that_commits_before_the_first_reads_of_a_release` is expected to fail.

Likewise, a client cannot tell a delayed response from a delayed request. If every response is delayed by more than the age
of a pledge, that pledge may be later than the call, and is refused: `test_release_pledge_that_is_younger_than_every_delay` is
expected to fail. A caller that names the version has neither window.

`release_pledge_of_the_current_period_without_an_index_and_a_quorum` is expected to fail too: nothing there dates the pledge.

These cases follow from a call that names no pledge, so no rule removes them all. Programs could already name the version;
the command line now has `--receipt-version` and `release:ID:VERSION`: `end_only_the_pledge_whose_version_is_named`.
