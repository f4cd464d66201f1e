# Deals, delegates and consent

## Problem

In a trial season, a trader enforced an unpaid pledge, one side of a swap kept both receipts, a farmer sold between a release and his presigned pledge, and a clerk took a warehouse with the shared key. Each request had one signer and each account one key.

The verifiers of release 0.2.0 fix the encoding. They refuse an unknown operation, status or outcome, and take the signer of a pledge, split or enforcement for the holder. So new meaning travels in operation 9, and each effect is an existing operation in a request of its usual signer. `docs/protocol/deals.md` has the result.

## Decisions

**The expiry of a leg.** The first design gave a leg the deal's deadline as its expiry. A deployed client calls a request `expired` if an operator has searched the 60 s before its expiry. A leg that commits six days earlier, in blocks that are then pruned, would be called expired.

| Option | Why not |
|---|---|
| Operators report a searched range that starts 7 days later | Ordinary requests lose `expired` for a week after each pruning or state sync. |
| Keep the ids of committed legs in the state | They are needed until the local history starts after the deadline, which differs by operator. |
| An expiry in the year 9999, and the deadline inside the deal (chosen) | No client reaches it. No protocol version executes a leg alone, also not in its last minute, so no rule was needed for that. |

**One outcome for ever.** A failed submission gives legs no result. A deal that uses a receipt version or a serial cannot apply twice, so it needs no record, and a busy trader meets no limit. Only withdrawals, locks and deals without versions have records, until the deadline. A withdrawal of an outdated deal is rejected, because that deal may have committed.

Records do not survive a declared loss, and a reset of block time revives deals whose records a future block has removed. Testing only for overlap with the excluded periods misses the second case, so a restart with exclusions voids every deal that starts before it. The first version left the locks of void deals in the state, where a buyer would have read them as a guarantee; the restart block now ends them.

**Whether a deal has committed** cannot be read from a leg's id, which depends on the signing key. A derived request whose id follows from the deal id gives every party an acknowledgment and a proof through the existing routes.

**Signatures in lanes.** Execution is serial, so it cannot verify them. Each entry states the request id, and the list starts at a fixed offset, so a lane neither decodes nor hashes the deal. An entry has 129 bytes, against the 139 for which the ordering rate pays one signature. Batches that a previous release voted for are restored without verification, so those with legs stay out of the lanes.

**What a lock guarantees.** A lock runs the whole deal as a trial. A locked deal cannot split or issue, since its seller could then use up a quota or a serial after the payment. Consent is checked only at the first lock, since an accomplice could otherwise turn it on later. The lock stores the keys of its legs, so the seller cannot withhold a signature.

**Locks and former owners.** Locks must survive a change of keys, and a former owner must keep no power over an account that passes the deployed `bind-key`. A locked release of a receipt that is pledged to the account breaks one of the two, and no old verifier sees it.

| Option | Why not |
|---|---|
| Refuse `rotate_key` during a lock | A thief prevents recovery for ever. |
| Refuse it unless the recovery key stays | The sponsor can set the buyer's recovery key from the start. |
| End the locks | A locked lender cheats the buyer. |
| Show a marker as the recovery key until those locks end (chosen) | Every check of both keys fails meanwhile. The record has the true key. |

**A delegate's limit** is per UTC day. A limit per request stops nobody who sends two.

**The system table** is a dense RFC 9162 tree whose leaves link to the next key, so snapshots chunk it like the sites, and one leaf proves absence. Hash buckets were rejected because a sender can grind deal ids into one, and a sparse trie because its chunks have no size bound. Copies share nodes, so a view costs two pointers. One bit for each account keeps a search out of plain transfers.

**Inner requests in the log.** Derived requests depend on the state, so the execution record stores them, and legs too, for one code path. A backfill checks them against the results root. Applying the log derives them again. A full block of deals would triple in size and no longer fit a peer message, so a block has at most 1 MiB of them, which is about 3,000 swaps.

## Cost

Instructions of `execute_batches` for each plain transfer, by Callgrind on the ledger's benchmark (`--receipts 200000 --blocks 30`, 180,000 transfers, one run each):

| Version | Instructions |
|---|---|
| Before deals | 2,550 |
| With the system table in every savepoint, and the check of consent | 2,625 |
| With no savepoint for a single transfer, pledge, release or enforcement | 2,423 |

Such a request writes only after its last check, so it never needed a rollback. The table was empty in these runs; with records, a transfer also reads one bit.

Through the command line on four local operators (load average 47), three swaps committed in 0.27, 0.20 and 0.20 s, and three transfers between them in 0.20 s each.

## Checks

A second model of the rules runs seeded and mutated requests against the ledger, with snapshots and log application in between. Simulator seeds from 800,000,000 swap, lock, withdraw and repeat deals under faults. `packages/end-to-end/test_deals.py` gives a season of deals to the packages of release 0.2.0, and to its command line if `VIDALIA_RELEASE_BINARY` names it.
