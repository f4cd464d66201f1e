# A slow start of verification jobs

## Problem

With half of the CPU time that the load needs, 1 of 800 simulated runs was late at 158b9469, and at least 6 after the changes for [needed slow voters](needed-slow-voters.md), by up to 1.5 s.

The two traces that we read show the same. The load arrives while the capacity estimate is still the ordering rate, so each operator starts four full verification jobs.
On 0.3 cores a vote's write then takes 0.3 to 1 s, even empty blocks take as long, and a frozen successor uses up the rest of the period. The estimate falls too late, because a started job cannot be cancelled.

## Which change

`load overload-frozen --operator-count 7 --cpu-millicores 300 --load-ms 5000`, with one change undone at a time.

| Undone | The six late seeds | Seeds 200 to 399: late; above 2.5 s; mean lag |
|---|---|---|
| Nothing | all late | 6; 21; 2,062 ms |
| Deadline slack; the allowance of 600 ms; the pacer as saturation; reported batches in a late period | all late | |
| The window that grows with slow rounds | none late | 1; 16; 1,953 ms |

So the growing window enlarges the excess at the onset, but most of the lag is there without it. It stays, and the number of jobs changes.

## Options

| Variant | Seeds 200 to 399 | Verdict |
|---|---|---|
| One job at first; one more after at most 100 ms, one fewer after 200 ms; at most two for a vote | 0; 0; 1,470 ms | Jobs grow with the capacity, so this could keep a large machine at one job. |
| The same for the time of a job that is just full | 0; 0; 1,604 ms | Scenario 41015 took 8.3 s at p99. A mistake of the experiment, which restarted the wait for a job, explained most of that. |
| **150 and 400 ms, and no limit for a vote's batches** | 0; 0; 1,700 ms | Built: it leaves slow machines the most threads. |

Of all 800 runs of `sign_on_time_in_every_seed_with_half_of_the_cpu_time`, one is late, by 21 ms (seed 228). The next has a lag of 2,768 ms. The test is still expected to fail.

## Cost

The block proof's p50 and p99 in `load scenario`, in seconds. A load of 29,900 a second repeats a seed with another order of events.

| Seed | Before | After |
|---|---|---|
| 41015 | 1.20, 2.5 | 1.28, 2.2 |
| 403 | 1.22, 4.2 | 1.31, 7.2 |
| 403, repeated | 1.51, 5.0 | 1.32, 6.1 |
| 406 | 1.95, 5.1 | 2.19, 5.9, with a period 1.6 s late |
| 406, repeated | 2.00, 6.2 | 1.87, 5.6 |

The geometric mean of the p99 is 4.4 s before and 5.0 s after. Five chaotic runs cannot tell that from noise, but 403 was worse in every variant, and the p50 of 41015 about 6% higher.
Nothing was measured on real machines.

With a tenth of a core it is worse (`load healthy --operator-count 7 --cpu-millicores 100`, seeds 0 to 19):

| | Late runs | Median and greatest lag |
|---|---|---|
| Before | 17 | 3.5 s, 5.9 s |
| After | 20 | 5.7 s, 7.8 s |
| After, without the growing window | 15 | 3.2 s, 4.4 s |

A likely remedy, not built: grow the window only while more than one job is allowed.

## Decision

The slow start is commit 5995be20, and **we removed it again**. It cured the onset of a twofold lack of CPU time, but two of three degraded scenarios and the tenfold lack were worse, no real machine had run it,
and it was one more controller. The lateness at the onset stays a known issue.

## The bottleneck on 100 machines

One further run of 41015, without this change and with only four of six load generators reporting, took 5.4 s at p99. In its burst of seconds 35 to 43, three machines gave the last vote or share of most slow blocks.
Their hosts took 18 to 49% of both cores as steal time, against 11% on a machine that kept up. On the worst one, verification ran for 0.48 s in each second and waited 0.86 s for a core. No small change gives that time back.
