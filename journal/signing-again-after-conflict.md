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

## Still open

A command names a receipt, not a version, so two cases remain. No fix was tried. Each has a test in
`crates/vidalia/tests/cluster/write_races.rs` that is expected to fail.

- The read of the version is delayed while the pledge is replaced. The first request then names the later
  pledge and ends it: `keep_pledge_that_is_newer_than_a_release_with_a_delayed_read`.
- The earlier pledge has ended before the call, and another borrower's commits in its first 500 ms. The
  allowance for a leader's clock lets the retry end it: `keep_pledge_that_commits_just_after_a_release_began`.
  The test tries up to 20 receipts, because a loaded machine can miss the 500 ms.

The tests use `release` in the Rust client. By reading, `enforce` and the packages follow the same rules.
