# Checks of the fixes after 0.3.0

## Question

Do 20,000 fresh seeds of all ranges pass, and which reproduction scripts still show their bug on a release build?
Both were sized for 32 cores, and would occupy the 8 of the development machine for over two hours. One machine with 32 cores answers it.

## Reproduction scripts

A release build of b0e28014 ran 177 scripts, 16 at a time: the 158 that need no idle cores, 15 of new bugs, and four adapted copies. 163 passed.

| Result | Scripts |
|---|---|
| The bug shows, and is a [known issue](../../docs/known-issues.md) | Seven of reads that delay writes or streams, the seal of terms, the pruned request, and recent proofs after a restart of all |
| The set-up needs a key beside the configuration, which a start now moves | Two of the escrow. Their copies move the key offline first, and pass. |
| The machine lacked a prerequisite | The generated client, which passed on a debug build, and the migration from a build of 0.1.0, which was not run |

Of 177 controls, 171 passed. The same four failed their set-up, and the last was ended early. That of `init` beside an old key needs the moved key too, and its copy passes.
The five scripts of slow needed operators were not run; nothing was changed for them. The later fixes are not in that build.

## Simulator

At b0e28014, the 3,000 seeds of CI and 3,000 fresh ones of all ranges passed.
At aa8cb63f, those of CI passed, and 19,999 of 20,000 fresh ones: 2,800 in each range of scenarios, and 1,200 in each of schedules. [One failed](../bugs/sync/rebuild-after-partition-misses-a-checkpoint.md).
