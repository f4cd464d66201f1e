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
([rules](../docs/protocol/clients.md#outcome-of-a-write)). The start time comes from the operators'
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
says that the call must be repeated (`release_pledge_of_the_current_period_without_a_history_index`, expected to fail).
Signing without the proof there would bring back the loss of a later pledge.

These reads are not shared between calls. That model measured 44 s instead of 3.5 s for 10,000 concurrent `releaseReceipt`
calls in JavaScript, and about 140 s for new pledges, of which up to 4,051 failed without effect. `submitOperations` with
stated versions is unaffected. Sharing the proofs was not tried.

## Still open

A leader whose clock is behind dates a pledge before a call that began earlier. With delayed reads, the client then
receives the same bytes at the same times as if that pledge had preceded the call under a correct leader, where the
release must succeed. No rule of a call that names only a receipt serves both; refusing every pledge of the
last seconds would break a release that follows its pledge. A caller that names the version has no such window.
`keep_later_pledge_whose_block_is_dated_before_the_release` is expected to fail.

The estimate of a call's start is early by the time that a response needs to reach the client's code. If that exceeds
the age of the pledge, as in a burst, the pledge looks later than the call, and the caller gets a false `version_conflict`.
`test_release_new_pledge_despite_delayed_responses` shows this in both packages with one call and a proxy that delays
responses, and is expected to fail. It does not measure the duration of a burst. No fix was built: a later estimate would
bring back the loss of a later pledge, and sharing the reads changes that rule's code in each client.
Without the proxy's delay, both releases commit. One later run of the burst of 10,000 had no failure, and took 63 s.
