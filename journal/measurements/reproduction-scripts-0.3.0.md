# The reproduction scripts against 0.3.0

76 scripts run the release binaries as real processes. Each exits with 1 if its bug shows, and with 2 if its set-up fails, which is no pass.
Their control leaves out the trigger. All ran four to six at a time on a busy 32-core machine.

| Commit | Run | Result |
|---|---|---|
| `28e1e138` | All | 62 passed. 12 could not start without `nginx` or the packages' dependencies. `deleted-log-reports-healthy` showed its bug, whose fix came later. `restart-below-snapshot` failed its set-up. |
| `28e1e138` | The 16 of clients, and that of `nginx` | 17 passed. |
| `2227e096` | `restart-below-snapshot`, alone and with one backup delayed by 30 s | Both failed their set-up. |
| `2227e096` | `lost-blocks-from-archive` and its control, twice each | Passed. |
| `2227e096` | All | 76 passed. |
| `940e4454` | `restart-below-snapshot`, alone and with one backup delayed | Both passed; the second had copies at heights 156 and 404. |
| `940e4454` | All, and all controls | 76 and 76 passed. |
| `00db448a` | All, without any adaptation | 74 passed. `frontier-migration-never-ends` and `leader-clock-lead-stale-record` failed their set-up. |
| `91b7b582` | All, and all controls, with only those two adapted; 12 at a time | 76 and 76 passed. |
| `99dc50f8` | All, 12 at a time, at a load of 130 | 75 passed. `restart-below-snapshot` failed its set-up. |
| `99dc50f8` | `restart-below-snapshot`, three times | Passed. |

The failed set-up at `99dc50f8` waited 60 s for a complete snapshot within the active log segment, before its trigger. The script arranges that by the time
of its start, which the load can shift. That cause is a guess: the run kept no files, and a saturated operator now also defers its snapshot for up to 40 s.

`scripts/fuzz` found nothing in its 17 targets, with 20 s each at `783dd5e6` and 10 s each at `91b7b582`.

## A regression that looked like a failed set-up

In `restart-below-snapshot`, four operators that prune restore their data. If one copy was newer, the others never took its snapshot, so the first step of
the restart procedure never ended. The witness keeps the last vote, and a download accepted no snapshot below it. `6fab0ae4` fixes that, with the test
`fetch_snapshot_below_the_last_vote_of_the_witness` following it. The script meets this case only if its copies differ, so it also passed once before the fix.

## Adaptations

No trigger and no check changed.

| Script | Step | Reason |
|---|---|---|
| `absent-operator-after-switch`, `issued-cache-after-loss`, `lost-blocks-from-archive` | The first start after a past clock removes the witness and runs `restart accept-secrets`. It used to remove `clock.json`. | That start stands for a later boot, and the witness now keeps the time. |
| `lost-blocks-from-archive` | The operator that has lost its machine loses its witness, and is not confirmed. | Its secrets are from a backup. It halts with `conflicting_chain`, as under 0.2.0. |
| `frontier-migration-never-ends` | `restart accept-secrets` after the upgrade | The upgrade procedure has that step. |
| `leader-clock-lead-stale-record` | The reader and the writer are any two operators but the leader. They used to avoid the combiner too. | Each block has three combiners, and `status` names none. |

`future-clock-start` and `whole-directory-restore` restart processes without a reboot. The reboots are in `keep_the_time_across_a_reboot` and the simulator's `reboots.rs`.
