# Parallel CI, and one build for all mutations

## Problem

CI took 36 minutes on 32 cores. With one process per test, the 1,732 Rust tests of 0.2.0 turned out to need
50 minutes of CPU time and 110 of wall time; the cluster tests use 0.3 cores each. The rest was waiting:
85 executables in turn, then six package suites, then a second build.

All times below are from a shared 32-core machine with a load average of 30 to 190, at a low priority.
The CPU times carry over to an idle machine, and the wall times do not.

## Phases

| Phase | CPU time | Longest part | Wall time seen |
|---|---|---|---|
| Build | 55 minutes | the Rust build | 365 s (load 80); that build alone took 128 s |
| Test and latency | 90 minutes | 3,000 seeds on 16 threads; one test that waits 143 s | 383 s (load up to 190) and 99 s |

- **One nextest run, with a group of 20 for the cluster tests.** A second run at a low priority for the tests
  without a real clock was considered. It needs a static division of the cores, and was not needed: no test of
  a real deadline was seen to fail at a load of 190.
- **The sweep is one process.** Shards as nextest tests would each repeat the key generation of every setup.
- **Ignored tests are a second run,** because a filterset cannot select "ignored and in this module".
- **Only one seed loop was split.** The 100 partitions took 325 s of CPU time on four threads of their own. The
  search for a slow seed (115 s) expects any one failure, so it cannot be split; it starts first.
- **The first version of the phase script lost the duration of a failed part,** and ended with it: an `EXIT`
  trap runs after `set -e` has left the function, so its local variables are gone.

## The rebuild tests

Four tests had to act before a throttled download of terms ended, and two took an in-process lock for that.
A preloaded library now blocks the target's `open` of the last segment, which precedes its request. The existing
library, which blocks `fsync`, would have let the segment arrive in memory, and the test of a download from
later members would then have passed without one. The tests still assume about 2 MB/s, below which no
segment is deferred.

## Seeds that change the members

In seeds 0 to 1,999 about 90 runs change the members, so no range of ordinary seeds reaches a third. Schedules
from seed 1,000,000,000 propose a change at a random step, and the lower seeds keep their traces. Each costs 1.3 s.
The count is of runs that ended with other members, not of proposals. The first sweep had 1,066 of them, and
21 failures: 20 of the new seeds, and 817.

## Mutations

A rebuild for each of 61 mutations took 4 core-hours.

| Option | Cost |
|---|---|
| Parallel incremental builds | An estimated 110 minutes of CPU time, and a target directory for each worker. Not built. |
| A copy of the enclosing function for each mutation | Accepts any edit, but fails on `impl Trait`. Not built. |
| A branch at each mutated expression, selected at run time | 48 minutes of CPU time, with every seed searched from 0; 7 minutes of wall time with 8 threads for the checks |

The price of the branch is that an edit must be a whole expression or statement of the same type; about 15 had
to be rewritten. The same executable is the control, so a test must now pass without the mutation too. That
rejected `small-window` at once: an unrelated test that matched its filter was failing. It now names one test.
`follow-clock-steps` had not applied at 0.2.0, and nothing had noticed.

Recorded seeds gain little across commits, because most changes of the protocol change every trace. Only
two searches were long: `prune-after-outage` (seed 1225) and `certificate-within-one-page` (seed 870).

## Two cores, and failures by chance

All runs were on a shared 32-core machine at load averages of 60 to 200. The Rust tests need 85 minutes of CPU time, the seeds about 60 and the end-to-end tests 13, so CPU time bounds the test phase.
The profiles of the sweep and of a load test are flat, apart from BLS arithmetic. The changes below therefore only fill idle cores; their gain on an idle machine was not measured one by one.

- Lint and the build of the next release no longer delay the test phase.
- The sweep had 16 threads, which need 240 s at full speed. It now has every core at niceness 19, below an operator's background jobs.
- Each end-to-end worker packed the packages again, in turn: 32 to 56 s of set-up each. They now share the artifacts, and there are 8 workers instead of 5.
- Simulator tests of a minute or more started last.

| Failure | Cause | Change |
|---|---|---|
| End-to-end tests could collide on receipts | One devnet for all files of a worker | One for each file |
| `test_sell_a_part_and_withdraw_from_another_deal` | Two threads wrote one key file | A lock |
| `limit_queued_responses_of_all_peers_together_but_keep_broadcasts` | Queued frames expired after 3 s of real time | The test calls the eviction directly |
| `call_no_period_unsigned_that_a_pruning_operator_has_missed` | [A wrong answer](../bugs/api/missing-checkpoint-is-called-unsigned.md) | Fixed in the operator |
| Four tests of `cluster::block_proofs`, within 15 s | A load average near 200, at which their clusters took 20 to 40 s to start. They assume operators that are under 2 s behind. | None |
| The mutation `unpaced-backlog` escaped | The load test of hot operators passes without the limit | A scripted test: 311,636 bytes of backlog with the limit, and 665,223 without |
