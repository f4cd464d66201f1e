# Rerun of the scripts that first showed the bugs

Models wrote 77 scripts that showed bugs of `d8fc6ec` on real processes. They ran once on `9a7166d`, and the
adapted copies once on `0d986b3`, with their controls.

| Scripts | Result |
|---|---|
| 69 | No longer show their bug, unchanged. |
| 3 with a restart document | They start with past clocks to save a wait, and a restarted process now [keeps its time](../bugs/restarts/future-clock-start.md). Copies that delete `clock.json` before each start pass. |
| 3 with a directory archive | The node [no longer creates it](../bugs/storage/unmounted-archive-is-written.md). Copies that create it pass. |
| [A duplicate API URL](../bugs/membership/duplicate-api-url-blocks-governance.md) | The set-up fails, because the command now refuses the trigger. |
| [Administration commands of 0.1.0](../bugs/reviews/remaining-limits.md) | The bug shows; it is a known issue. |

The copies keep their triggers and checks.

On `d8fce06`, one run of all 77 with those adaptations, and without the controls, gave the same results, with one exception.
The script of the future clock shares the code that deletes `clock.json`, so its set-up failed; unchanged, it passes.

## On `38ccc42`

A model that wrote none of the fixes ran each script and its control once, with the results of the table. 72 controls
passed unchanged, and the other five as adapted copies. All six adapted copies still show their bug on `d8fc6ec`, so
they hide nothing. For the duplicate URL, a copy let `d8fc6ec` accept it and then upgraded; all six proposals succeeded.

It also ran 92 of the 116 scripts of later bugs once, without their controls. The others show bugs that were open,
except those of [the dials](../bugs/consensus/dials-exhaust-descriptors.md) and [the full disk](../bugs/storage/full-disk-during-backfill.md).

| Scripts | Result |
|---|---|
| 83 | No longer show their bug, unchanged. |
| 3 with a rollback | `d8fc6ec` cannot run a newly founded registry. Copies that found it with `d8fc6ec` pass. |
| [Accepted secrets](../bugs/restarts/backup-of-accepted-secrets.md) | A copy with `restart accept-secrets` passes. |
| [A cursor of lost blocks](../bugs/clients/cursor-of-lost-blocks.md) | It ends at the refusal of that cursor. |
| [A restore in place](../bugs/restarts/restore-of-previous-release-backup.md), [codes](../bugs/csv/code-column-refuses-valid-file.md) and [times of day](../bugs/csv/date-with-time-refuses-valid-row.md) in CSV files | The parts that the README listed still show. |
| [A founder's backup](../bugs/commands/founder-backup-lacks-group-key.md) | It still shows, because only the runbook had changed. |

## On `b7c8e44`

A model that wrote none of the fixes rebuilt the six adapted copies, and adapted two more scripts:

| Script | Adaptation |
|---|---|
| A duplicate API URL | `d8fc6ec` accepts the trigger, and the operators upgrade before the check. |
| [Sharded history](../bugs/storage/bulk-directory-drops-shards.md) | Its set-up timed out, because segments now [follow the current parameters](../bugs/storage/segment-length-ignores-parameters.md). `d8fc6ec` writes the 4,096 segments, and the tested build creates the shard. |

The script of the future clock ran unchanged. It and all eight copies show their bugs on `d8fc6ec`. On `b7c8e44`, 76 scripts
and all 77 controls passed, and the administration commands of 0.1.0 still fail. The set-ups of 25 scripts failed at first, while
that model's own leftover cluster held their ports; they passed in one rerun without it.

The script of [lost blocks](../bugs/storage/lost-blocks-from-archive.md) passes because the restored operator reports no health, so it compares no history.
