# Constants of lanes and leader changes

These are the detailed rules and constants during the development of release 0.3.0, with their reasons. The specification states the mechanisms, and the code has the current values.
The capacity, the shedding and the wait for reports [have changed since](members-that-vote.md).

## Messages

A peer message starts with a tag: 0 consensus, 1 threshold signing, 2 state sync, 3 catch-up,
4 a forwarded governance request of a future member (list of bytes). A consensus message is the
sender's `epoch u32` and one of:

| Tag | Message | Content | Recipient |
|---|---|---|---|
| 0 | Batch | Batch | all |
| 1 | BatchRequest | list of at most 8,192 times `lane`, `sequence`, optional `digest` | a holder |
| 2 | ForkEvidence | twice BatchHeader and signature | the leader, who broadcasts it |
| 3 | Progress | `view`, `committed_height`, `is_voting`, `execution_delay_ms u16`, `is_saturated`, packed list of held sequences in committee order, `sent_ms u16`, packed list of echoes (0 for none) | all: with a batch after 140 ms, alone after 250 ms |
| 4 | Proposal | Block, optional opening (ComplaintCertificate, Multisignature on `NewView`), `needs_report u8` | all |
| 5 | Vote | VoteData, signature | the leader |
| 6 | Certificate | QuorumCertificate | all, or the leader |
| 7 | Complaint | `view`, signature | all |
| 8 | ViewCertificate | ComplaintCertificate | some or all peers, or one in an earlier view |
| 9 | NewView | `view`, signature, the highest QuorumCertificate | the leader |
| 10, 11 | BlockRequest, Block | block hash; Block | a signer of the highest certificate; the asker, subscribers, or peers at a view change |
| 12 | ProbeRequest | `nonce u128` | all |
| 13 | ProbeReply | `nonce`, `is_authoritative`, ComplaintCertificate, the highest QuorumCertificate, optional latest QuorumCertificate with the asker's vote, optional latest VoteData and signature of the asker | the asker |
| 14 | Report | Progress | the leader, with each vote if `needs_report` is set |
| 15 | ComplaintNotice | `view` | all |
| 17 | BatchWait | `round`, `wait_ms u16` | the leader, before a vote that has waited over 25 ms for batches |

## Lanes

Each operator verifies its clients' requests and broadcasts them in batches with sequences 1, 2, ...
Every member verifies the owner's and every request's signature; an operator outside the committee
verifies only the owner's. A batch is valid or not whatever the ledger state.

An owner syncs each batch to its log before it sends it, so it never signs two batches for one sequence,
even if all operators restart together. A receiver appends a batch to its log once it is verified.

The *ordering rate* is `max_requests_per_second` times 139 bytes a second, and an *equal share* is
`1 / n` of it. `T` is `leader_timeout_ms`. A request counts as at least 139 bytes. A batch of several
requests has at most an equal share of `T / 3`, and no batch exceeds 256 KiB.

### Flow control

Two measured rates set all limits: the *capacity* of a quorum, and the rate of the own *uplink*.

| Estimate | Evidence of a queue | Then it is | Otherwise, in each round interval | Bounds |
|---|---|---|---|---|
| Capacity | This operator is *saturated*, or a peer is and the other voters are no quorum | the rate at which batches became ready in the last 2 s | it grows by 1/16, and after `T` by a quarter | 1% to 100% of the ordering rate, at which it starts |
| Uplink | Most round trips spend over 100 ms in queues | the rate that the link carried | it grows by 2.5% while it is in use | starts at 1.5 times the ordering rate |

An operator is saturated once verification has been 200 ms behind, or execution `T / 2`, for `T / 4`; and for `T / 2` after two writes in succession took `T / 5`
longer than the quickest recent one. Peers report only that flag, so a false report cannot put the capacity below what the committee processes.
While a quorum is saturated, the leader orders only reported batches. `scripts/measure-overload` measures the committed rate under overload.

A batch is *held* once it and its predecessors are verified, and *ready* once a quorum reports to hold its
sequence. One *window* limits the bytes between the start of verification and the commit. It holds `5 T / 3`
of 2.5 times the capacity, at most of the ordering rate, and a lane's *quota* is `1 / n` of it: by default up to 1,000 transfers among 100 operators.
While the capacity is not limited, it holds at least five rounds, up to `5 T`, so that slow rounds do not lower the rate.
A lane has *room* while it is below its quota, or while less than half of the window is in use. Forked lanes
neither count toward that half nor use it.

| Part | Rule |
|---|---|
| Receiver | It verifies the batches of lanes with room, in sequence and by deficit round robin. Commits release the window, so a flood advances only as fast as the committee commits. It fetches only batches for which there is room. Batches that the current proposal names come first and need no room. |
| Leader | It orders what voters hold. |
| Owner | It sends while its lane has room, counting at most half of its quota for batches that are not ready. Other requests wait unbatched in a *backlog* of `5 T / 3` of its share of the capacity, which signing keys share by start-time fair queueing. It refuses clients while that is full, its oldest batch is 2.5 s old and none has committed for `T`, or its execution is more than `T` of rounds behind the commits of `f + 1` members. It also does for the first 2.5 s in which most round trips spend over `T / 2` in queues. Requests for key generation and resharing are exempt. |

An owner sends a full batch at once, and others after a quarter of its commit latency: between 2/3 and 2 round intervals. It drops a
request that expires within half of that latency, and at most 500 ms.

An owner paces its lane by the uplink, but gets at least one equal share. The backlog holds at most `5 T / 3` of
that pace, or `T / 3` while the uplink limits a lane that holds over 2.5 times the average.

A verification job checks the signatures of many lanes in one equation. It starts after 25 ms (12 while rounds are quick) if no other
runs, or when a vote needs it, or when it has 2% of the window. Under a backlog it has up to 5%.
If it fails, each sender's part is checked alone. A batch that commits while it waits needs no signature checks.

While a committed block has waited `T / 2` for its execution, or a period is `T` late under a reduced capacity, the window is *closed*: each lane
gets one batch, 2 s after its last commit. Batches of a proposal then wait for 1.5 recent rounds (150 to 400 ms), unless the last certificate has the own vote. An
operator that the quorum does not need thus skips nearly all signatures, and one that it needs makes the
leader wait for reports.

### Late checkpoints

Faulty members can vote but withhold their shares of periods, so that no vote shows a slow member which checkpoints need.
Each operator therefore measures the *wait* from its own execution of a period to the checkpoint. No report enters it.

| Part | Rule |
|---|---|
| When | The last or the current wait exceeds `2 T`. After such a wait that follows one over `T`, also until 10 s after the last wait over `T`. Never beyond a wait of 10 s, because requests may be what ends an outage. |
| Signed rate | The bytes of a checkpoint's periods, over their length or the time since the previous checkpoint. The highest of the last three counts, or only the last if the wait is above `2 T` and growing. |
| Limit | That rate times `1 + (target - wait) / 2 s`, and at least 4% of the ordering rate |
| Leader | Its target is `2 T`. A block at its limit counts as full, and as saturation. |
| Voter | Its target is `8 T / 3`. It delays its vote for batches beyond that limit, so a leader that ignores it is replaced. |

Feedback takes a period. If the load suddenly exceeds what that member executes, the first periods can therefore be late: by up to 0.8 s in `load slow-signer`,
at 1.7 times its capacity.

### Lost packets

An operator does not wait for TCP to retransmit a batch. It fetches it from its *neighbors*, the 8 peers with the
shortest round trips. Each unanswered request counts as 10 ms more, because a faulty peer can fake its round trip.

| Evidence of a missing batch | Who is asked |
|---|---|
| A proposal names it | Two neighbors at once, and two more after each round trip plus 20 ms, up to six. The leader after 75 ms. |
| A neighbor reports it | That neighbor |

Neighbors are not asked for more batches at once than a quarter of the lanes (at least 4): the receiver is then
behind, and second copies would delay it further.

### Copies

Each operator indexes the requests of the batches that it has verified in the last 10 s, up to 2 s of the ordering rate. A match compares
all bytes, signature included. A receiver verifies each request once. An owner treats an indexed request as follows.

| The batch with the request | The owner |
|---|---|
| has committed | drops the request, unless it was admitted more than 400 ms after that commit |
| is held | defers it until 2 s after the verification or the admission, whichever was first, plus the time for which `f + 1` lanes have waited for a commit |
| is in a lane that has forked within 256 s | sends it |

### Faulty lanes

| Case | Rule |
|---|---|
| Flood | A receiver keeps at most 64 unordered batches of a lane, and `max(1 MiB, 64 MiB / n)` bytes. It drops the rest, and after a dropped, repeated or oversized batch it stops reading that sender for the time in which an equal share of the ordering rate carries the batch, at most 2 s. |
| Invalid signature | Batches from that sender are dropped and not requested for 10 s, doubling with each repetition, and verified apart from the others from then on. |
| Batch sent to a subset | An operator fetches any batch that a peer reports and it lacks, once the lane has not advanced for 75 ms or `f + 1` peers have reported the batch for 300 ms. The fetcher asks up to 6 peers, with a timeout of 220 ms. A request to an owner names its own lane first, and after a timeout includes that lane even if the fetcher has chosen only others. Relayed batches therefore cannot use up the rate at which the owner serves it. |
| Excessive fetches | A peer is served at two equal shares. Only batches of a proposal that still lacks its certificate are served faster, within a shared rate. |
| Two batches with one sequence | Either may be ordered. For 16 s after the evidence, and four times as long with each repetition up to 256 s, the lane refuses clients, and all such lanes together get one batch in the middle of each period. For 256 s after any accepted evidence, they get at most one batch in each block, and do not count as omitted. Evidence counts once per sequence. During a penalty, that of a sequence which was held at its start only renews it. A new leader broadcasts what it holds. A voter that has to fetch the other version reports it to the leader again, at most once a second for each lane. Evidence that arrives more than 1 s after its sequence committed starts only the second limit. |

### Ordering

The leader orders a batch once it has held it for the *hold time*, without waiting for reports. That time grows by what a
round takes beyond 1.5 round intervals, as far as its last vote has waited for batches, up to 400 ms, at which a view starts. It falls by 400 ms a second.

It waits for reports while the hold time exceeds 300 ms, for a batch that exceeds 2.5 full ones, and for 30 s for a lane that
`f + 1` voters have fetched from it in a slow round. It then orders a batch 300 ms after it is ready (up to 600 ms after long rounds).
A batch that the last quorum reports never waits. The other batches of a block have a limit, which starts at half a round interval of the ordering rate.
It grows by a quarter while in use, and falls by up to half when the last vote has waited over `2 T / 3` for them. A backlog thus stays in the lanes, and rounds stay short.

A batch is *due* when an equal share would have carried it and the earlier batches of its lane; idle
capacity that the lane has used leaves no debt. Blocks stay within the ordering rate, and take the earliest
due batches if not all fit. A batch counts as at least 3/512 of a round's bytes.

## Leader change

An operator complains, and keeps voting, while an *obligation* of the leader is overdue.

| Obligation | Overdue when |
|---|---|
| Respond | Nothing has arrived from the leader for `0.75 T`, or it reports that it does not vote, or it is one of at most `f` members with a penalty for a fork or an invalid signature. |
| Open the view | After a view change, no proposal for 2.5 times the median of the last 32 commit intervals, and at least `T / 3 + 2 E`. |
| Commit | No fresh commit for `T + 3 E`. A commit is fresh if its timestamp is less than `T + 2 E` plus two round intervals old, and the leader's clock runs: the highest certified block is at most two intervals old, or half an interval later than at the last fresh commit. |
| Keep the commit rate | The last `k` fresh commits, up to six, take more than `(k + 1) T / 2 + (k + 2) E`. |
| Close the period | No block with a timestamp after a period's end has committed `T + 3 E` after that end and `0.55 T + 3 E` after the view began. This lapses once less than a successor's time of the period's 3 s would remain. |
| End the epoch | A committee switch has been ready for `5 T`. |
| Order batches | Eight commits have passed over a lane's next batch, the first of them `5 T / 2 + 6 E` ago; or `T + 6 E` ago, for more than half of the lanes, none of which has committed since. A commit passes over the batches that are due, counted from when they are ready or their lane has been *stalled* for 2.5 s of the view: it holds a batch, and commits none. A full block passes only over those that were due before one of its own. While the last 2 s of commits have used a third of the ordering rate, so does any block, except for batches that have been due for 4 s. A block passes over every such stalled lane, unless it is full or earlier blocks have exceeded the ordering rate. |

`E` is the delay of a round that no leader controls. It is the sum of two excesses:

- the operator's own time to persist a vote beyond `T / 10`: the 90th percentile of up to 32 writes. Each counts as at most `2 T`, or up to `32 T` as far as two writes in succession took that long, and for three times that time or `6 T`;
- the round trip to the slowest member of its nearest quorum (median of 5) beyond `T / 5`, at most `T / 5`.

A round waits for its slowest link, which `E` underestimates under loss or load. An
operator therefore estimates a *slow round*: the same round trip from each link's maximum of 5, plus that
time to persist. Its part above `0.55 T / 3` counts twice, up to `0.4 T` in all. In a new view, the opening and
the period are not due before three slow rounds, and no later obligation before four. No period is due
before six slow rounds after its end. Slow rounds use only the time that five faulty successors and an honest
one do not need: they postpone a period to at most 750 ms after its end, and 375 ms more for each view that has
ended since the last fresh commit.

No measurement shows a slow voter that is needed only because faulty ones withhold their votes. So each view that has timed out, or was late in its last 3 s, up to four,
gives *slack* from the next fresh commit on: `0.55 T` more to commit and to close a period, half of that to open a view, and a quarter for each commit
of the rate. It counts as one of the five faulty successors. The first expires after 30 s without a timeout, and then one every 10 s.

Each `Progress` returns every member's latest `sent_ms` plus the time since that arrived, which gives the
round trips. This *echo* is omitted once that time exceeds 1 s, which shows a link that fails in one direction.
A `Progress` that a later one or a `Report` has overtaken is ignored.

Durations on this page hold for the default `T` of 600 ms and above. With a lower `T`, scans and
retransmissions are quicker in proportion; `crates/consensus/src/timing.rs` derives them, and `deadline_budget.rs` the deadlines.

A signed complaint is valid for its whole view, so faulty members could collect stray ones. An operator
therefore first broadcasts an unsigned notice, `T / 15` before the deadline. It signs once the obligation is
overdue and a quorum has sent a notice or a complaint, each within 3 s. In the first 3 s of a view it signs at
once. It repeats either after 500 ms, then every 1.5 s, and to a member that returns from silence.

A quorum of complaints admits to the next view. Each operator sends that certificate to 16 random peers,
or to all if it lacks the complaints. It relays up
to three uncommitted blocks for which it voted to 16 random peers, persists the
view and sends `NewView` with its highest certificate. The old leader still certifies its last
proposal if the votes arrive. The new leader opens on the highest certificate; if a higher one
appears and the opening has no certificate after one round interval, it opens again at the next index.

While a period is late, blocks have only batches that the last quorum reports, and none before the first commit of a view or while a quorum is saturated: from `T / 3` after its end, or `T / 2` once a block after
its end is certified. From `T` on, voters refuse an opening with a timestamp before that end, and
every operator broadcasts the certificate that closes the period.

After six consecutive views that time out, or at once while round trips are long,
`T` doubles with every second one, up to 16 times, or 128 times while the round trip to the nearest quorum exceeds `0.4 T`; ten quick commits restore it. A *trial* restores it for seven views, a second one for two and any later one for one. One starts with the
first return of each member after 2 s without its messages or without its echoes, once the round trip to the nearest quorum is at most
`0.4 T`. One also starts, once, with a fall of that round trip to `0.4 T` after all but `f` peers had longer ones. A view that opens late and ends without a fresh
commit has timed out too, and so has one whose silent leader is heard again before the next fresh
commit. An operator that sees `f + 1` complaints joins
them once the configured `T` has passed without a commit, whatever its own backoff, in the first 14 views after a commit, or 20 while round trips are long. While `T` is increased,
a leader that has committed and led for 4 s is replaced once a period is 1.5 s late, which counts as no timeout.
governance.md defines the order of leaders.

## Restart

At each start an operator asks all peers for the latest vote of its own that they have seen. With a
valid log and no later vote, it votes again once all have replied, or `f + 1` have and 500 ms have
passed. A reply is *authoritative* if its sender has finished its own query, is not waiting for its witness, and sends a certificate of its signed block or a later one.
Operators that were restored together hold no evidence against each other; the witness covers that case.

With a lost log or a later vote, its vote log is *incomplete*, which it persists:

1. It collects the view `v` and the highest certified round `r` from a quorum of other operators
   that remember their own votes.
2. Its fence is the greater of `r + 2` and round `(v, 5)`. By rule 4 it has voted in no later round.
3. It abstains until a block above the fence commits, and locks on the highest certificate.

A newcomer without a log, unless its witness shows that it has never voted, follows these steps before it reports ready, so it votes as soon as it is a member.
It needs no lock, so any committed block of that epoch above the fence suffices: also the final one, or that of a snapshot.
An operator with an incomplete vote log counts among the `f` faulty ones.
With more than `f` of them, only a restart document ends the abstention.

## Catch-up

Commits also spread without the leader: an operator fetches the blocks that any peer reports as
committed. sync.md specifies how. Unless `f + 1` members report a higher commit, it
also fetches the ancestors of its highest certificate by hash, however many there are. Such a request also subscribes it
to the blocks of the next 2 s, so a member that the leader leaves out commits one message delay after the others.

With `f` members silent, every signature waits for the slowest honest one. An operator therefore refuses clients while its
commits wait `0.4 T` for their execution and twice as long as all but `f` of its peers report, and for 500 ms more.

## Delay of a lane

A faulty leader can omit a lane for under 5 s before an operator complains; clients move to other lanes meanwhile.
`bound_omission_by_quick_and_slow_leaders` measures 1.6 to 2.4 s in simulated time for a batch that a quorum reports, and 4.1 to 4.8 s
otherwise. Only while blocks carry the whole ordering rate does a large batch wait for its lane's equal share.
A leader that orders each batch just in time is not replaced, and can hold a busy lane to about one quota
for each such delay, which is less than an equal share.

These times are not upper bounds. A batch adds the time in which an equal share carries it, at most 1.9 s. An increased
timeout, slow links or disks, full blocks and a closed window add more. Even an honest leader orders all
due batches before a new small one, which takes about 1 s for a full window.

## Probability of a late period

**A leader failure makes a period late with probability 0.08%**, if the failed leader and 32 others are
Byzantine. The leader costs 640 ms from the period's end, or up to 795 ms under load. Each faulty successor costs at most
about 375 ms, and an honest one needs about 330 ms, so five faulty successors fit into 3 s. The order
is random, and the first six are all faulty with probability `32/99 x 31/98 x ... x 27/94`.
simulator.md has the lag for each kind of faulty leader.

| Faulty successors that fit | 5 | 4 | 3 | 2 |
|---|---|---|---|---|
| Probability of a late period | 0.08% | 0.28% | 0.96% | 3.2% |

The probability is calculated, from simulated times of commit `4ef88a3`. That five fit is tested against the simulator's leader faults, and is
not proved for every strategy. The margin is about 160 ms on idle machines, and none if the leader uses all its time. It assumes:

- One-way delays of at most 43 ms, clocks that agree within a few tens of milliseconds, and an honest successor
  that needs no more than 330 ms. With 1% packet loss, a simulated one needed about 600 ms, which leaves time for
  four faulty successors. Above 60 ms to persist, or a median round trip of 120 ms, every turn grows.
- A timeout that has not grown after a recent outage or overload. The end of long round trips restores it
  at once, but not the end of slow votes beside short round trips. Until then each faulty leader can cost up to 9.6 s.
- No view has timed out in the last 30 to 60 s. Each of up to four counts as a faulty successor.
- Faulty operators that were chosen before the order was. The order is public and is drawn again only after a
  leader change or a resharing. A faulty leader can behave well
  until it has six faulty successors, which takes 1,240 draws on average, and the failed leaders then move to the end of the order.

On 100 loaded machines with unsynchronized clocks, each faulty leader cost 0.4 to 1.1 s
under release 0.1.0. At 1.1 s only one faulty successor fits, and the probability is 10%.

Operators that crash or freeze together with the leader are skipped in one message delay each. A late
period is still signed, and promises 1 to 4 do not depend on any of this.
