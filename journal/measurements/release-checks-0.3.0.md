# The last checks of release 0.3.0

All ran on the operator and clients of 34117b76. Later commits change only documents, the testbed's report and one schedule of the simulator.

| Check | Result |
|---|---|
| 50,000 new simulator seeds, 20,000 of them with clerks, deals, a registrar or pruned receipts | 49,999 passed; see below |
| `scripts/check-mutations` | 140 of 140 caught |
| 17 fuzz targets, 10 s each | Nothing found |
| The 76 [reproduction scripts](reproduction-scripts-0.3.0.md), two with an adapted set-up | All pass |
| Registries of 0.1.0, protocol version 2 and 0.2.0, upgraded by the changelog's steps | 39 of 39 checks pass |
| The end-to-end tests and packages of 0.2.0, and a program on its Rust client, against the new operators | 52 pass, 2 fail as expected; the program passes |
| The README's demo command in a fresh clone; `cargo install --git` and the demo | Both pass |

## The failed seed

In 2910000963 the schedule took every backup in the 24 ms in which the members switched committees, restored them all, and expected a restart. The restart commands refused, as the manual says they do for data from before a resharing.
The schedule has always meant to exclude that case, but followed the first member's switch. It now waits for all. A second reader confirmed the cause, and noted that a member's log can still trail its switch, and that no test asserts the refusal.
With the change, that seed still restores its backups and passes, as do the 3,000 seeds of CI. The 50,000 were not repeated.

## The independent check with idle cores

The last runs of [that check](independent-check-0.3.0.md) lacked CPU time, so its short form ran again, unchanged, at a load average of 5 to 43.

| Schedule | Operators | Commits | Greatest lag, ms | Violations of promises 1 to 4 |
|---|---|---|---|---|
| 17 faults in 330 s | 4 | 316,782 | 202 | 0 |
| 17 faults in 330 s | 7 | 316,817 | 203 | 0 |
| Overload for 140 s, on three cores with the driver | 4 | 1,075,920 | **3,212**, one late period | 0 |

Each run caught all 18 corruptions of its record. In the first, a newcomer's answer for one title did not reach the genesis state, like the shorter pages of earlier runs.
The last run has ten unexpected outcomes, all swaps within one account: its testbed still had that false alarm. Its late period came 8 s after a wipe.

## Not shown

- **Ten runs of the tests in a row.** `.ci/run` passed on 382b73a5 in 706 s, at a load average of up to 200. A repetition beside a seed sweep, at a load average of 530 and a fifth of a core for each test,
  had 25 failures in Rust and 6 end to end when we stopped it. Most clusters had not started in time.
- **The whole test command on 2 cores.** A run on 00db448a passed the JavaScript, Python and web suites, found [one wrong answer](../bugs/api/missing-checkpoint-is-called-unsigned.md), and ended unfinished in the Rust suite, after over an hour.
  The end-to-end, checker and latency tests passed separately on two other cores.
