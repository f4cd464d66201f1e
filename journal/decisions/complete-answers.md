# Complete and current answers in the clients

## Problem

Release 0.1.0 took listings from one operator and trusted the device's clock. Each row was
reproduced by a test before the change, on four operators with one of them behind an editing proxy.

| Fault | Result |
|---|---|
| One operator empties its lists | `holdings` printed 0 of 5 receipts, with exit status 0 |
| A split and two transfers between two pages | The second page had 4 receipts instead of 2, and the split grain counted twice |
| One operator changes the first holder | `title` printed it, although the proved terms name another |
| One operator proves a part of a split for a serial | The client returned receipt 203 instead of 202 |
| The warehouse adds its own recovery key | `bind-key` exited with 0 |
| JavaScript or Python fetches a proof | It could be 6 s old; with a wrong clock, requests were dated wrongly |

## Listings

Honest operators are at different heights, so their latest listings differ and cannot be compared.
A query therefore names a checkpoint, and `f + 1` operators must agree.

| Option | Decision |
|---|---|
| Fetch the whole page from `f + 1` operators | Rejected by arithmetic: 34 pages of 1,000 receipts are about 6 MB. |
| Fetch one page, then confirm its digest | Rejected: each false page costs a round of 34 calls. |
| Agree on the digest, then fetch the page from anyone | Chosen. Two round trips, and a false page costs one call. |

The holdings index has only the latest state. Keeping removed ids in it for a minute would add work
to every transfer, and 16 MB at 30,000 transfers a second (an estimate). Instead a listing scans the
undo log that proofs already need, in 64 ranges so that execution never waits for the whole scan.
Its cost under load is not measured.

`f + 1` refusals used to end a read. For pruned history that let `f` faulty operators and one honest
one deny what the others still have, so these refusals now need a quorum, or the timeout.

A cursor of `holdings` must carry its period. `period << 32 | id` needs 62 bits, which JavaScript and
`jq` round, and a string would break scripts that read an integer. It holds the period modulo 48 days.

No proof tells an issued receipt from its parts: all have the same terms, and only the lowest id
among them is the issued one. The id rests on agreement.

## Clocks

**Wrong guess: correct reads by the measured offset.** That would have made a fast clock harmless.
But `f + 1` faulty operators, or whoever controls a plain HTTP path, could then claim any earlier
time and pass an old proof, which 0.1.0 did not allow. Reads only ever wait longer.

**Wrong guess: a flag for the operator's current period.** A call that fails over after the period
has ended would then wait for the next one, 2 s more. `max_age_ms` names the start of the read
without using the device's wall clock.

Waiting for the device's current period alone misses a block that a faulty leader dated 500 ms ahead,
so the bound includes that lead. It adds 500 ms to a live proof on average; a proof of one's own
write (`after`, `ProofTarget::from_acknowledgment`) does not pay it.

| Option for writes | Decision |
|---|---|
| Sign again after `invalid_expiry` | Rejected: with a fast clock the first request becomes valid later, and both can apply. |
| Always ask `f + 1` operators for the time | Rejected: 34 connections for each new client. |
| Let the `Date` header of the version read confirm the clock, and measure only otherwise | Chosen. A correct clock costs no call. |

With a wrong clock and a faulty first operator that confirms it, the write ends as unknown, and the
error names the offset.
