# One fetcher, and catch-up without gaps

## Problem

Release 0.1.0 had six fetch loops with their own timeouts and penalties, and counted `f + 1` by comparing the length of a set with the fault limit. Reviews by models showed what a minority could do. The figures come from the tests in `crates/simulator/tests/{catch_up,committee_switch}.rs`, run on the code before the change.

| Attack | Result before |
|---|---|
| One follower of 4 answers batch requests ever later | an honest operator executed 3.5 s behind; the test now requires under 1.5 s |
| One certificate commits 205 blocks | no peer could serve them; halt |
| Only an operator that lacks a batch sees the final commit | halt |
| Two newcomers claim the greatest height | every member stopped being ready |
| 7 operators shrink to 4 while one is offline | it never synced |
| An operator is cut off during its removal | it kept its share |
| Former operators certify a block for an old disk | the operator executed it, or panicked |

## The fetcher

The timeout is 4 times the latency that `f + 1` members reach. A median over *responses*, as before, can consist of one peer's answers. A median over the peers that have answered fails too, when only faulty ones were asked.

At most `f` members are avoided. Otherwise an outage of the own link marks all honest peers, and one faulty peer that answers just in time becomes the only source.

Wrong guesses, each found by a seeded test:

- **Prefer quick peers in every attempt.** A silent peer has no latency sample, so it ranked before the slower half of the honest ones. Among 100 operators one item took four timeouts. Retries now ignore latency.
- **A sample lives for 10 s, or twice its latency.** On a link of 200 KB/s it expired before the timeout that it justified, so the timeout fell to its minimum and requests were repeated: 71 s for 50 s of data. A sample now outlives its timeout by 10 s.
- **A backoff starts at 250 ms.** That is nothing beside a timeout of 20 s, so silent peers got large chunks again and again. It now starts at 8 timeouts. With 3 silent peers of 9, over 16 seeds:

| Link time | Backoff from 250 ms: median, worst | From 8 timeouts: median, worst |
|---|---|---|
| 10.1 s | 15.2 s, 34.4 s | 11.8 s, 20.4 s |
| 50.3 s | 74.5 s, 115.9 s | 52.3 s, 95.2 s |

One seed in 16 still takes about twice the link's time. We did not trace it; the likely cause is a silent peer that holds one of the last chunks for a whole timeout. Asking a second peer for the last items is untried.

Lane repair uses the same fetcher with a fixed timeout, because the leader's deadline assumes one. The voter's request to the leader and the request for a missing block by hash keep fixed intervals, which no peer can change.

## Long chains without a certificate

| Option | Why not, or why |
|---|---|
| A larger page | Any limit can be exceeded: faulty operators add 2.5 blocks a second. |
| Refuse votes beyond a chain length | Nothing could then commit the chain. |
| Hold unverified pages until a certificate arrives | A faulty server chooses the memory. |
| **Walk down by hash, keep one hash for each page, fetch again upward** | Every page is verified on arrival. Headers cross the link twice. |

The same walk starts from a block hash in `committee.public`, so a restored operator needs no certificate of a committee that has left. Dropping only the *messages* of former operators was not enough, because a faulty member of both committees can relay their certificate. An operator that slept through the switch has no such hash; it relies on removed operators erasing their vote keys.

Consensus had left every commit over 32 blocks away to catch-up, even if no peer had committed it. It now does so only if `f + 1` members are ahead.

Uncommitted bytes are bounded by rounds, not by a byte count. Voters hold different abandoned blocks, so a leader could not know when a count forbids batches. In 29 views without a commit, a voter logged 87 batches before and at most 6 now.

## Snapshots beside a running state

Any threshold for giving up the state was wrong for some history: too high after a shrink, too low once newcomers counted. Now nothing is given up until the snapshot is verified, so one signed offer suffices. The ledger appends to the terms files meanwhile, which is why the download writes staged copies. The cost is that such a download defers no terms, which loses up to 20 s of overlap; an empty disk still has it.

## Newcomers without a vote log

An operator that was never a member has never voted, but a stale state could hide that it has since become one. Comparing block timestamps with the start time would make safety depend on clocks. The existing amnesia fence needs no clock: a block above it shows that the epoch had not ended at the start. Newcomers now pass it before they report ready. The model check does not cover a non-member that passes the fence.

## Found while tracing

- Opening the terms store cut the last segment at its first bad entry. With one flipped bit on every disk, the entries after the last flip were lost everywhere. The cut now waits for the next append.
- `f + 1` former members could agree on an old snapshot, withhold it, and so stop a rebuild for good.
- Forged offers cost a pairing each without a ban.
- Simultaneous bursts of large requests were served in the order of operator ids, before an honest small one.
