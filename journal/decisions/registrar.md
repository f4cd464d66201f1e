# The registrar

## Problem

In a trial season, a death, a lost key and a court's freeze each stranded grain or failed to stop it. Any repair is a power over other people's property, so the design is mostly about its limits. `docs/protocol/registrar.md` has the result.

## Decisions

**Who signs.**

| Option | Why not |
|---|---|
| The appointed account, with delegates that need approvals (the first design) | Its own key adds delegates, so one key has all the power. |
| Keys that only the appointment lists | A stolen officer's key stays until 67 operators agree, and admission, key files and withdrawals would need a second kind of signer. |
| Keys that are both appointed and delegates (chosen) | The setup has two steps, so `registrar show` names a key that lacks one. |

At least two approvals are required, so every act is a deal and has one code path. One officer could have used up the account's records of closed deals by withdrawals, so acts get the half that is reserved for the account's key.

**An act names no version.** With one, a holder evades a freeze by transferring to itself. A split still evades it, but officers sign offline, so the holder learns of the act only when it commits.

**A transfer and a voiding hold at once.** Otherwise the delay is a warning to sell.

**Due acts execute by themselves.** A second act after the delay needs no schedule, but a dismissal must lift holds without the registrar, so the schedule exists anyway. The price: after a halt longer than the delay, the first block executes acts to which no quorum could object. A restart with exclusions cancels them, since a lost block may have.

**Each appointment cancels pending acts and keeps holds.** The delay protects only if the quorum's answer stops the act. A court's freeze must outlast a change of officers. The pass over all records is why they are limited to 16,384.

**A pledged receipt is not voided,** because the pledge could not survive. It can be held for ever.

**A hold breaks a lock.** Waiting for the deadline lets a debtor sell to a friend during the freeze, and lock again in the block that ends the lock.

**A pending rekey hides the recovery key.** A former owner could claim a lost key, sell the account and get it back. If the owner's rotation cancelled the rekey, a thief would cancel it for ever. The marker of inherited locks already fails every deployed check of both keys.

**Old verifiers.** `enforce` alone would show an unpledged receipt where a pledge survives, so the ledger also pledges to itself. A notice on a held receipt repeats both, because only changes reach feeds. The former holder is in a new field, `owner`; `account` would have reached deployed trackers too, but it is documented as the opened account.

## Checks

The ledger's second model has these rules, and runs seeded and mutated acts among deals, with changes of the appointment, snapshots and log application. `packages/end-to-end/test_deals.py` gives holds, a lift, a transfer of a pledged receipt, the voiding of a locked one and a rekey to the verifiers of release 0.2.0.

Simulator seeds from 850,000,000 add delegates, an appointment and acts to the deals. Its model has no governance, so it accepts `wrong_key` for an act until one has committed.

## Cost

Callgrind on the ledger's benchmark, before and after the registrar:

| Function | Arguments | Runs | Instructions before | After |
|---|---|---|---|---|
| `Ledger::execute_block`, mostly hashing | `--receipts 200000 --blocks 30` | 3 each | 16,118 million | 16,114 million |
| `execute_request` | `--receipts 50000 --blocks 6` | 1 each | 11.59 million | 11.61 million |

Acknowledgments in milliseconds, from `vidalia-testbed run --operators 4 --receipts 100000 --accounts 1000 --rate 500 --seconds 15 --deal-percent 30`, with the optimized development build on one 32-core machine at a load average of 44 to 50:

| Seed | Deals, p50 / p99 | Other writes |
|---|---|---|
| 1 | 144 / 197 | 144 / 201 |
| 2 | 146 / 203 | 146 / 204 |
| 3 | 146 / 237 | 147 / 233 |
