# Cheating in deals

A model that wrote none of the code of deals read it, followed `docs/deals.md`, and played each party. This is a model's review, not an outside audit. It used four local operator processes with `--prune-history` and a snapshot every 5 periods, the command line, the Python package for requests that the command line refuses to build, and the command line of release 0.2.0.

## Findings

| Party | What it got | Found by | Fix |
|---|---|---|---|
| Clerk | One of the paying bank's two approvers could withdraw a locked sale alone, also after the payment. The seller kept both money and grain. | reading | A delegate with `approvals` above 1 withdraws only a deal without locks, where a veto costs nobody anything. |
| Clerk | With only `confirm` and a limit of 0 g, it could fill the account's 1,024 records of closed deals, by withdrawing invented deals or committing empty ones. The owner then could not withdraw a signed deal for up to 14 days, although `deal show` said so. | reading, then a failing test | Those records stop at 512. The rest is for the account's key. |
| Former owner | The same, through a change of keys that `bind-key` accepted. | reading, then a failing test | Above 256 such records, the leaf shows the marker of inherited locks. |
| Seller | The packages' check before buying took a receipt, so it passed at a suspended site. | reading | It takes a batch or block proof and checks the site. A receipt is `malformed`. |
| Drafter | `deal show` called a deal `open` that starts in 1,000 days. | the command line | It is `blocked`. |

The block log had gained blocks and results that release 0.2.0 cannot decode, under that release's format version. Its header exists so that an old program refuses such a file instead of treating it as corrupt, so the log now has version 3.

On a registry founded with `--active-receipts`, `changes` of release 0.2.0 failed on a new field inside `test_state` of `/v1/info`. The field is now at the top level, where that release ignores it.

## Decisions

**Withdrawals stay through a change of keys.** Deleting them would revive the other parties' signatures on a deal that they have seen withdrawn. Counting them against the former key would let an account grow without bound by rotating. A marker for any withdrawal would fail `bind-key` after ordinary use.

**Consent stays too.** The former owner cannot change it afterwards, it only rejects requests, and the new owner ends it with one request. Clearing it would open a bank to strangers' pledges at each routine rotation.

**`verify --unencumbered` requires the site.** A receipt or title proof cannot show a suspension, and a first version exited with 0 and a warning, which a program that reads the exit status misses. Refusing all receipt proofs would fail the command on every file of a plain `prove`. The site cannot go into that file, because release 0.2.0 refuses an unknown field in each of its objects. Encoding it in JSON whitespace would pass, but no reader would see it and any reformatting would drop it. So `prove` writes the site proof to `FILE.site`, at the cost of one more read, and the check refuses a receipt proof without that of the same site and checkpoint, and every title. Other claims ignore the second file, since an older `prove` leaves a stale one behind.

## Attempts that failed

| Attempt | Result |
|---|---|
| Remove a leg's operations from a signed file | The file is refused. |
| Move a signature to another deal or leg | `wrong_key` |
| Forge a leg's signature in a submission or a lock | Refused with `invalid_signature`. As a second operation, where lanes do not verify it: `invalid_operation`. |
| Submit a leg alone; submit a `Leg` or `Derived(Commit)` header | `invalid_expiry`; `invalid_operation` |
| Submit again after a commit or a withdrawal, also after pruning and a kill of all operators | Nothing applies. A pruned commit is `unknown`, and release 0.2.0 calls its leg `unknown`, not `expired`. |
| As a locked seller: transfer, split, release, withdraw, draft a second sale, change keys | The sale still commits. Meanwhile `bind-key` of release 0.2.0 fails. |
| As a locked lender: release, enforce, lock the pledge for a second buyer | `pledged` |
| Lock 253 legs and pad the file to 1,016 signatures, so that the submission is too large | It commits. |
| As a clerk: act alone or sign twice under two approvals, use a removed approver's signature, exceed the limit or the operations, change keys, delegates or consent | Rejected. |
| Pledge to an account that requires consent, also in a deal without its signature | Rejected. |
| Use a warehouse's delegate or signed leg after a quorum has replaced its keys | `wrong_key`. Its lock still commits, and `bind-key` of release 0.2.0 fails until then. |
| Name a cancelled receipt, in a registry with files of retired receipts | `deal show` says `blocked`, with `receipt_retired`. |
| Put terminal escapes in a loan reference | `deal show` and `title` print them escaped. |
| Kill an operator and delete its snapshots while locks exist; kill all four | All four sign again, and the locks hold and then commit. An expired lock has freed its receipt. |

`deal show` says `open` for a deal whose pledge another deal has locked, because no proof is keyed by receipt. It is never `open and locked`, so nobody pays against it.

Only read, not run: restarts that declare a loss or reset the time.
