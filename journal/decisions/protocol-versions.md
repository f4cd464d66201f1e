# Protocol versions

## Problem

Release 0.1.0 had no version of its execution rules. A build with one changed rule replayed the log to
other roots, compared them with its own checkpoints, and discarded both snapshots. Every operator did
so at the same restart. Several fixes of this release change execution.

## Where the version is

| Question | Options | Choice and reason |
|---|---|---|
| Where in the state | A fourth leaf of `system`; the first governance leaf | The governance leaf. It already began with a format byte, and the manifest and the snapshot stay as they are. |
| How a new registry starts at 2 with a frozen `Genesis` | Activate automatically after key generation; a marker in the name; `format_version` | `format_version`. The automatic activation would run key generation under the old rules. The fields and their encoding do not change, and 0.1.0 refuses the file clearly. |
| When a version applies | Within the activating block; from the next block | The next. An older release can then compute the last root that it understands, and no block has two sets of rules. |

Wrong guess: that no client sees the genesis. `/v1/info` copied its `format_version`, and reported 2 for a
few commits. It now reports the version of the client formats.

## Activation from version 1

An invalid activation must leave no trace, so it cannot be charged to the rate limit that protects
other expensive operations. A faulty member could then submit as many as its lane carries.

| Option | Cost of an invalid activation (estimates) | Verdict |
|---|---|---|
| One BLS multisignature | A pairing for about 200 bytes | Rejected |
| 67 Ed25519 signatures, in order | Up to 66 verifications for 4.4 KB | Rejected |
| Check one activation in each block, or only the leader's | Bounded | Rejected: a faulty member or leader can block the real one |
| Ed25519, unknown signers first | One verification, amortized, until a quorum has signed | Chosen. The memory of known signers is local and affects only the order. |

Approvals bind the epoch. If they simply lapsed, each of 33 faulty members could void days of
collection with one `RequestReshare`. A running operator therefore signs again at each new epoch. Approvals
are not written to disk: peers return them after a restart, and a joint restart costs one repeated
command. At first they were sent only every 2 s, and the third of three quick approvals printed a stale
list. The own approval is now sent at once.

## Keeping version 1 exact

Each operation and change names its first version in an exhaustive `match`, and the two dispatchers treat
a newer one as undecodable. New state is in `StateExtension`, which must be default while a version 1 leaf
is encoded.

A differential run linked the ledger of commit 5719279 and that of 57d35a0 into one program. It executed
100 seeds of 300 blocks on both: 291,753 requests and 1,580 epoch switches, with shrinking rosters, bound
proposals, withdrawals, invalid activations, splits and mutated tags. All outcomes and roots were equal.
It did not cover `ReseedLeaders`, issuing or account operations; the stored registry does. The program
needs the old source, so it is not in the repository.

## The stored registry

The 0.1.0 binary ran four operators under `faketime`, dated 2024-01-01, because an operator cannot continue
a chain from the future. One operator was replaced, and then all got SIGKILL just after an acknowledgment.
A separate Python parser read the expected votes from the logs.

Wrong guess: that the last locked block would be unacknowledged. The first recording showed the opposite.
The commit record is not synced before the acknowledgment leaves, so after a power loss five acknowledged
transfers exist only in a locked, uncommitted block. That is the stronger test, and it was kept.

The ports are in the replicated state, so the tests that start this registry take turns.

## Divergence

Keeping the snapshots was not enough for a restart with a correct build. The wrong build had also logged
`Sealed` records with wrong roots, which the signer loaded again, and the execution records of the diverged
heights stayed void until a peer supplied them, which no peer could. The first are now ignored, and a
new execution replaces the second.

## Split limits

`Site` and `Receipt` are frozen, so a rule can use only what they hold or what follows from all receipts.

| Option | Why not |
|---|---|
| Only reserve quota for issuing | One holder still ends all other splits |
| Each receipt gets its share, by mass, of the unused quota | At 80 of 90 million receipts, nobody could split once |
| One minimum quantity | It forbids selling 25.4 t of 25.4012 t, and one large receipt still makes thousands of parts |
| A count for each account | Grain moves to another account for free |
| Only a count for each issued receipt | A seller uses up the buyer's splits, and a 10,000 t receipt needs hundreds |

The rule combines three of them: 64 free parts for each issued receipt, a minimum size after that, and half of
the unissued quota reserved. The quota is overcommitted: one truckload can take about 128 records, so whoever
holds `quota / 256` truckloads can end the site's splits, but not its issuing.

## Result window

Voters let the last batch of each block exceed the ordering rate, which the limit of the window ignored. A
share for each lane needs the lane of each result in snapshots. No limit at all would rest on consensus
alone. The limit now grows by one largest batch for each block in the window. With a rate of 100 requests a
second, the old limit skipped the transfer of the 67th block.

## Receipt versions

Refusing every operation at the last version would let a holder pledge a receipt that the bank can never
enforce. Transfers and pledges stop three versions early instead, and a split gives new receipts.

## Parameters

A parameter changes at an epoch switch, where consensus restarts anyway. A proposal names one value, so two
open proposals do not overwrite each other. A mistyped timeout or rate could halt the ledger that must carry
its correction, so each at most halves in one epoch. Capacities only grow, which needs no check against the
sites.

The first test took the median of five block intervals and failed on correct code: four of the nine
intervals of each period are short. It now takes the upper quartile of eleven.

## Peer versions

| Option | Verdict |
|---|---|
| Change peer messages only at the activation of a protocol version | Rejected: an operator that is behind the activation must still talk to its peers to catch up. |
| Encode each message for each connection's version | Rejected: a broadcast is encoded once for 99 peers, and every codec would take a version. |
| Ignore unknown messages | Rejected: undecodable bytes would no longer be a violation, and the older peer would silently miss a message. |
| **Each message names the versions that have it, and a changed one is sent in both forms** | Chosen. The transport filters by the negotiated version, and the core stays unaware of it. |

Frames wait in a queue across reconnections, so a peer that rolls back would get frames of the newer version. A
link therefore drops its queue when its version changes.

The test patches a copy of the source, so the product has no switch for it. In one run with four operators at 300
transfers a second, seven restarts with a rollback and the activation lost none of 22,500 writes, and the longest
checkpoint lag was 121 ms. The builds were unoptimized and the machine was shared.

The hello also gained a process id. A process cannot see its own duplicate, because the two never connect. A peer
sees an id return after another one, and tells both; they believe more than `f` peers.
