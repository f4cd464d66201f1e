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
