# The simulator

## Problem

The promises concern rare interleavings of crashes, lies and delays. Real processes give a few runs a
minute and do not repeat. The aim was 100,000 reproducible runs of the production cores.

## Choices

| Question | Options | Choice |
|---|---|---|
| Signatures | BLS; no signatures; a linear scheme over the scalar field | The linear scheme, with BLS in one run of about 450. Aggregation, interpolation and culprit search run unchanged on it. |
| Start of a run | Key generation each time; cached disk images | Images. A run with a ceremony took 0.55 s of CPU, against 0.11 s on average. Curve arithmetic is still about half of the profile. |
| Byzantine behavior | Switches in the cores; a second implementation; a wrapper | A wrapper that edits messages, plus twins for valid conflicting chains. It learns the key share by observing the signature scheme, so the product has no accessor for it. |
| A faulty leader at the onset | Mute honest leaders until they time out; let them report that they do not vote | The report, which skips a leader without a timeout. |
| What is committed | The operators' certificates; the votes that were signed | Signed votes. A wrong quorum or commit rule then fails within the first few seeds, without waiting for a fork. |

All timings are from a 32-core machine with a load average above 100 from other work.

## Bugs found

The first 23,000 seeds found nothing, and none of the later ones broke safety. All five bugs are in
liveness, and each appeared only after a check became stricter or an outlier was read.

1. **Four silent leaders in a row made a period late.** Random seeds have at most three faulty
   operators, so they cannot show it; their longest lag, 2,740 ms, prompted a direct measurement.
   Lags for one to three leaders were 1,236, 1,936 and 2,636 ms. With 33 of 100 faulty, that is a
   3.2% chance per leader failure, against a goal of 0.1%. Now a new leader must send its first
   proposal within 2.5 median commit intervals, and six in a row are on time (0.08%).
   - A successor that proposes on time and then stalls needed more: see [takeover.md](takeover.md).
2. **An honest operator refused all requests for 60 s after a restart** (14 of 2,500 seeds). Batches
   are logged only with a vote, so a restarted owner may reuse a sequence number, and was then
   punished as an equivocator. Client failover hid this until each run ended with a request pinned to
   every lane. The penalty now starts at 1 s and doubles. Logging each batch before it is sent would
   add an `fsync` to every request's latency.
3. **Checkpoints could stop for ever.** An operator four snapshot intervals behind dropped its state
   and waited for a newer snapshot. If faulty operators vote but withhold shares, that snapshot's
   checkpoint needs the waiting operator's share. A trial with the recovery allowance cut from 10 s to
   4.5 s showed one slow seed in 6,000, and a scripted version of it broke promise 5. An operator now
   drops its state only when `f + 1` peers offer a newer snapshot.
4. **Recovery could take over 10 s after a long outage.** Views that failed for lack of a quorum raised
   the leader timeout to 9.6 s. The same trial showed it. A member's return now restores the timeout,
   once per member, so that liars cannot prevent backoff on a slow network.
5. **A missed period stayed unsigned** (2 of 75,000 seeds). Operators that restarted from a later
   snapshot ignored their sealed periods below it. They now ignore only those of a diverged state.

## Runs

| Code | Seeds | Failures |
|---|---|---|
| `8c56a05` to `b08bcb0` | 200000 to 299999 | 4: bug 5 twice, and two errors of the simulator itself |
| `e2ce558`, with those fixed | 257000 to 274999 | 0; the longest lag was 1,861 ms |
| Before the five fixes | 40 with 100 operators | 0; the longest lag was 1,372 ms |
| `7dfc5a7` | 0 to 99999 | 1: seed 42015, with [unequal timeouts](#unequal-timeouts). The longest lag of the others was 2,812 ms. |
| `786a4c3`, with that fixed | 0 to 99999 | 0; the longest lag was 2,812 ms |
| `7e73b76`, with flow control | 91,000 of 0 to 99999 | 2. In 28659, restarted owners could not learn batches beyond their quotas, and forked their lanes repeatedly. In 35500, a faulty leader omitted an honest lane that had forked, which was excused for 64 s; it is now 16 s. |
| `232fc81`, with those fixed | 0 to 99999 | 0 |

The simulator's own errors were an overflow in a checker, and honest operators that yielded the lead
twice for overlapping leader faults.

## What the planted bugs showed about the checks

- Duplicates that execute again survived 2,000 seeds, because acknowledgments return the first
  outcome. The model now compares every logged outcome, and clients hedge; it fails at seed 1.
- Clearing the amnesia flag of a lost log survived 2,000 seeds, probably because peers' evidence of
  later votes sets it again. The fence is therefore tested by the [model check](../measurements/model-check.md) and by
  scripted tests, not by random seeds. `abstain_after_a_wipe_that_no_peer_can_see` restarts the peers
  first, and fails with that mutation.
- Counting stale commits as progress survived too: voters' own limit on a block's age holds the lag
  to 2.4 s.
- A quorum of 2 in 4, a missing `fsync` and unordered iteration each failed within four seeds. A vote
  below the lock needed about 60 seeds per failure.

## Unequal timeouts

Seed 42015 broke promise 5, also without `7dfc5a7`. Slow jobs at all 10 operators end at 7.3 s, and
leave two honest operators with a leader timeout of 4.8 s. All three faulty operators then lead in a
row. A quorum of complaints needs those two operators, so each view lasts 4.8 s, and the 10 s that
the check allows after an outage are exceeded. The fix of bug 4 does not apply, because no member was
silent. A fix must shorten the timeout without commits and still back off on a slow network.

Restoring the timeout when the own writes are fast again was rejected on paper, because it covers only
slow jobs. An operator now joins `f + 1` complaints once the configured timeout has passed. A view then
lasts for the shortest honest timeout, and that operator still backs off. The seed passes, and is in
the test suite.

## A faulty leader inherits a long timeout

Seed 26860 broke promise 5 at `8d4aeb2`. An honest operator was slow for 22 s, so the timeout had grown. A faulty
leader then committed once in 1.8 s, which that timeout allows, and which never restores it. Only an honest
successor can show that the network has recovered, so such a leader is now replaced after 4 s. On a network that
really needs 1.5 s to close a period, this rotates leaders every 4 s; that cost was not measured. The regression
test also found that an operator took its own first message as a peer's return from an outage.

Seeds 0 to 99,999 pass at `dcef69a`.

## Not fixed

An operator whose root diverges waits for a snapshot above the divergence, up to one snapshot
interval. It counts as faulty meanwhile, so no promise depends on it.
