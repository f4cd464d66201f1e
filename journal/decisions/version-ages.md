# Dating a version by its age

## Problem

`release` and `enforce` without a named version must not end a pledge that is newer than the call. The client compared block
times with the operators' clocks, and added a proof of an earlier period, titles, the feed and a highest version. A leader
whose clock was behind still defeated it, and a release just after its pledge needed a rejected request first.

## Design

Each member signs how long it has had the version, on its monotonic clock. If that is at least the time since the call began, it
had the version before the call. `f + 1` such reports make a version safe, and a quorum that knows no later one makes it
the right one. The same read decides whether any other write is signed again after a conflict, so no write uses titles or block times.

The time is taken when the core learns of the execution, before it releases its share. An acknowledged pledge is therefore
older than its acknowledgment at `f + 1` honest members, by the time that combining and delivery take. That margin must exceed
the delay of a response, and repeated reads find the quickest one.

| Where an operator finds the last change | Verdict |
|---|---|
| The undo log of the views | It merges the blocks of a period, and 2 s is too coarse. |
| A sorted list of ids for each block | A receipt without a change needs about 640 binary searches, by calculation 250 µs. |
| Only pledges, in a map | Other writes would keep the old mechanism. |
| 1,024 queues of (id, height), chosen by the id | Built. A lookup scans 15 KB at 30,000 changes a second. |

`is_exact` separates "newer than the call" from "this operator does not know". Without it, a restart of a quorum during the
call would give a false `version_conflict`.

## Mistakes

- I assumed that the failover policy asks members again once all have answered. With one operator down there is always another
  candidate, so uncertain reports stayed until the timeout. The read now has its own rounds.
- A monotonic clock stops while a laptop sleeps, so a pledge of that time looked old. The device's clock now bounds the elapsed time too.

Both have tests in `crates/client/tests/failover/releases.rs`, which failed before.

## Cost

On the machine of [signed-answers.md](signed-answers.md), `release` just after its `pledge`, median and maximum of 10:

| Operators | 0.2.0 | Now |
|---|---|---|
| 4 | 1,698 and 6,871 ms | 199 and 290 ms |
| 31 | 1,615 and 1,800 ms | 305 and 375 ms |

Recording the changes takes 54 ns of the 1,173 ns of a skewed transfer, and 83 ns of the 1,366 ns of a uniform one. That is a timer around
it in one run of the ledger's benchmark, with a million receipts and blocks of 3,000. The queues hold 15 MB at 30,000 changes a second by calculation, and up to twice
that in capacity. A signed call for one age cost the operator 169, 211 and 275 µs of CPU time in three rounds.

A release now needs over a third of the members, and takes 3 s longer without a quorum. A version that is younger than the delay
of every response makes the call unavailable. A sale that commits just after its buyer's call began is now a conflict; the old rule allowed 500 ms.
