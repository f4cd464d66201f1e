# A pledge that its pledgee had locked passed as collateral

**Finder.** A model that tested the page.

**Symptom.** A bank locked the release of a receipt for a sale. `collateral`, portfolios, the gateway and the packages still counted it, although the ledger rejected `enforce` and `release`.

**Cause.** Such a lock is only in the record of its deal. No receipt shows it, and no proof is keyed by the receipt.

**Fix.** `GET /v1/accounts/{id}/locks` lists a pledgee's locks after any block of the last 100 s, and `f + 1` members must sign the same list. Each online check asks for the height of its proof, fails with `encumbered`, and names the deal and its deadline.
A proof whose state has no system table needs no call.

| Other design | Why not |
|---|---|
| The members' latest state | A deal that commits between the proof and the answer removes its lock, so a receipt that was locked and is now released would pass. |
| The state of a checkpoint | A block proof would wait for the end of its period. |
| Proofs of every deal record | Anyone can add records, and each takes a round trip. |
| The lock in the receipt | It would be proved, also offline. But it changes the versions that legs name, and the bank's portfolio would lose the receipt before the bank is paid. |

**Cost.** While the registry has any delegate, deal or hold, a collateral check needs the committee and one more round trip to `f + 1` operators of this release. An operator keeps each lock of a pledge for 100 s after its end, in at most 64 MiB; a flood of locks shortens that time.
An offline check cannot see the lock. Only the pledgee can make one, so no borrower can hide anything with it.
Its proof has the same receipt as without the lock, and only the last design above changes that. Saving the members' signed lists beside the proof would need the committee offline, and a file without them could not fail,
because documented scripts pass such files. `test_refuse_locked_pledge_offline` is expected to fail.

**Tests.** `match_each_collateral_verdict_with_the_ledger` compares the verdict with the ledger's outcome of an enforcement, under random locks, holds and suspensions.
`test_name_lock_of_pledge_in_every_interface` checks the command line, the gateway and both packages.

## Regression: `listCollateral` as a callback listed nothing

A model that tested the fixed clients ran `portfolios.flatMap(listCollateral)`. The index arrived as `locks`, and its `TypeError` was caught as a verdict on each receipt.
An index is now ignored, and any other invalid `locks`, such as an unawaited promise, throws (collateral.test.ts).
