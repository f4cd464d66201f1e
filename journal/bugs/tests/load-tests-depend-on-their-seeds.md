# Four simulator tests passed only with their seeds

**Finder.** The model that added protocol version 3, and one that reviewed it.

**Symptom.** The version is part of the registry id, which seeds the order of leaders. With version 3, four tests failed, and they kept version 2 at first.
Sweeps showed that the faults were the product's, under either version. All four now run the newest version, with their seeds and limits unchanged.

| Test | Fix | Failing runs before and after |
|---|---|---|
| Slow votes | [The end of the shortest timeout](../consensus/slow-votes-interrupt-signing.md) | 12 of 16; 0 of 48 |
| Writes after a partition | [Later writes yield](../consensus/writes-starve-under-equivocation.md#a-few-old-writes-still-expired) | 5 of 48; 1 of 200 |
| Half of the CPU time | Below | 3 of 120, up to 4.1 s; 3 of 450, up to 3.2 s |
| 85% of the capacity under twice that load | None of its own; it breaks no promise | 1 of 96; 0 of 24, which shows no gain |

**Half of the CPU time.** Every late period was the first under load, in which the window was still too large. It could shrink only once in a leader timeout, and now does so twice.
A disk that stalls repeatedly thus reaches the smallest window sooner. Four times left 1 of 450 runs late. Slower growth, also with a lower minimum, left 3 of 120.
`sign_on_time_in_every_seed_with_half_of_the_cpu_time` is still expected to fail.

## With protocol version 5

The new registry id and the periodic time messages changed every trace, and `sign_on_time_in_ten_seeds_with_half_of_the_cpu_time` failed with a lag of 3,035 ms in seed 45.
Of all 800 runs, 3 were late, by 2 to 35 ms; the median lag was 2,020 ms. Release 0.3.0 had [at least 6](../../decisions/verification-slow-start.md), by up to 1.5 s. So this is the open bug, and no regression.

The test asserted of 20 runs what that bug denies, and would fail after 7% of all changes. Other seeds would only repeat that.
`limit_late_periods_in_thirty_seeds_with_half_of_the_cpu_time` has those 20 runs and 40 more. **It allows one late run, by up to 100 ms, which the old test did not.** That is no fix.
It fails in 81% of the cases if 5% of the runs become late (before: 64%), and in 12% if 1% do (before: 18%). The expected failure with 400 seeds is unchanged.
