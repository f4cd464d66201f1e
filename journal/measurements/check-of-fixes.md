# Check of the fixes to release 0.1.0

A language model that wrote none of the fixes repeated the steps that had shown each defect, using only
the documentation. Most fixes had been tested in simulated time.

Every run used real processes on one 32-core machine over loopback: 4 or 7 operators, 2,000 receipts with
470 bytes of terms, and up to 3,000 transfers/s. Up to 12 clusters ran at once beside other builds (load
average 27 to 81), so the times are no benchmarks. The first round used a release build of f27d6f4. Later
rounds used development builds with the changes below: 06fb4c1, except for the backup, damaged-history,
330 s and 400 s runs, which used builds from shortly before it.

## Failures

### Replacing all operators still lost checkpoints

After all 4 operators were replaced, the newcomers had every block, but 59 of 72 checkpoints existed on none
of them. A period counted as a gap only below the log's newest checkpoint. A newcomer's first scan found no
checkpoint, hence no gap, and it reported ready. The switch came 2.6 s after it had loaded its snapshot, and the
next scan 5 s after, when the holders were no longer members. The simulator's test delays the block backfill
for 200 s, which hid the race, and the crate's tests began with a log that had recent checkpoints.

| Option | Judgment |
|---|---|
| Wait for a first checkpoint | A signing outage would block a removal, and a member that has only old checkpoints has the same race. |
| End every scan at the last block | Healthy operators would fetch periods that are about to be signed, and write a segment for them. |
| Count the periods up to the loaded snapshot, and up to the last block once it is over 10 periods beyond the scan | Chosen. A quorum's empty answers complete the history, so an outage blocks nothing. |

`fetch_checkpoints_before_completion_although_the_log_has_no_later_one` failed before the change. It also failed
on the first attempt, which left out the snapshot's own period. Afterwards five replacements on real processes,
two of them with data of 0.1.0, kept every checkpoint and change.

### Replacing every disk by the runbook lost history

An operator signs before its backfill ends, and nothing showed that one was running. With 140,000 transfers and
`sync_bytes_per_second` at 500,000, each of 4 disks was wiped as soon as the previous operator signed, 2 to 3 s
later. The feed then gave 410 on all. Two earlier attempts lost nothing: one had no rate limit, and in the other a large
snapshot took as long as the history.

The status now has `is_history_complete`, `vidalia status` prints `history incomplete`, and the runbook waits for it.
With that wait, 18 to 26 s for each disk, the same run kept everything. `status` still exits with 0 during a backfill,
and no metric shows it.

### Smaller ones

- Each administrator is told to approve version 2, but those after the quorum got exit status 2 and "expected the
  protocol version after 2, got 2". The command now prints the active version and succeeds.
- An error that quotes its cause printed the cause twice. Causes are now joined once.
- consortium.md said that an operator that is offline during its removal never erases its share. It does.
- Not changed: `split --parts 100lb` of a metric receipt is refused, as documented, but with "too many decimal places".

## Confirmed

Each ran at least twice, except the partition and the shared block. Figures are of one run, or the worst.

| Steps | Result |
|---|---|
| 5 of 7 restore `data/` from a minute earlier and start first | They halt as `behind_signed_block`; `status`, `transfer` and `prove` say why. All sign 2.2 s after the other two start, with the acknowledged transfer. |
| 24 wipes and rollbacks of one operator under load | The first proof's period had ended at most 1.8 s earlier. |
| One operator is paused or partitioned during a pledge | It refuses listings with 503. `holdings` showed the pledge in 48 of 48 calls. A single unproved record, read just after the acknowledgment, was stale, within the documented 1 s. |
| 2 of 4 lack their shares for 65 s, or for 400 s and then all are killed | `/readyz`, `status` and `doctor` fail meanwhile. Afterwards all 36 and 203 periods are signed and 150 sampled requests acknowledged. All 20 unknown outcomes resolve as the feed shows. |
| 2 of 7 are down for 330 s; the others are then wiped two at a time | All 7 have all 173 checkpoints and 14,000 changes. |
| `changes`, `title` and `holdings` while one operator prunes, one also backfills, or a proxy empties one's lists | 180 of 180 answers equal the reference. |
| Index files cut at a page boundary, stopped or running | 503, then 50 of 50 results. |
| A flipped bit or 200 KB of zeros in the active segment; one segment copied over another | The whole feed is equal at the first or second pass. |
| A split between two pages of `holdings` | 40 receipts, as before the split; a new listing has 41. |
| Proxies of all operators alter the first holder | `title` exits with 3 and names the contradiction. |
| A proxy of one operator lists a part of a split under the serial | 10 of 10 new mirrors return the issued receipt. The clerk's cache was not checked. |
| 8 sites are added while 300 accounts are opened, at least 4 sites between two accounts of one block | The feed has the acknowledged id for all 300. |
| Client clocks 1, 5, 25 and 300 s slow | `prove` shows the new holder. Both packages accept a fresh pledge and refuse a released one. Writes commit. |
| Client clocks 20, 28 and 45 s fast | Writes commit. Proofs fail in all three clients, and name the offset. At 20 s, release 0.1.0 had returned a proof after 16 s. |
| `pledgee=None` or `null`; `fetchAcknowledgment` after 75 s; Ctrl-C in the command line and Python | Refused; `committed`; the request id is printed. |
| 4 grow to 7 with empty `data/` | No write fails, and transfers commit without two founders. |
| 7 shrink to 4 with pruning, while a removed one is paused or killed and a member is down | The removed one erases its share on its return. The member syncs from two peers and signs within 15.1 s. |
| A flipped bit in one or both epoch files of all 4, running or stopped; another operator's files | Repaired without a resharing; kept aside, and the operator signs after a resharing. |
| 0.1.0 at 200 transfers/s is killed, upgraded and switched to version 2 by operations.md | 26,000 of 26,000 commit. The feed, checkpoints and an old acknowledgment remain, and the old command line works. The old node refuses the directory. |
| The independent checker for 200 s, three times; the leader and one more of 7 are killed, wiped or paused, 15 to 17 times | No violation, with no exempt interval, in about 2,100 requests each. Checkpoint lag at most 1.4 s. |

After the copied segment, one run got 200 with `result: null` for 33 committed requests, and did not record
`first_timestamp_ms`. By the code, that field then excludes the lost blocks, so clients report `unknown`. A second
run, which compared the field, got only 503 and correct results. The first run's answers are therefore unconfirmed.

Several runs ended on errors of the check's own scripts, one of which deleted a running cluster's directory, and were repeated.

## Changed tests

Of the release's 648 Rust tests, 66 had a changed body and 19 were renamed or removed, at about 258ce4a. The
changed bodies and the changes to the packages' tests were read. Most removed tests were compared with their successors
by name only; ten went with the delegation of block signatures, and three with the old fetch loops.

| Test | Finding |
|---|---|
| `find_request_before_and_after_result_window` | Requires an acknowledgment now, which left a result without one untested. `report_result_of_request_whose_acknowledgment_no_operator_has` restores that. |
| `backfill_history_with_a_third_of_peers_faulty`, `repair_corrupt_terms_and_history_that_no_client_reads` | Had lost two seeds, and the damage to a backfilled segment. Both were restored in e342c04. |
| `bound_reshares_that_faulty_operators_force` | Allows 8 initial requests instead of 5 under version 2, whose waits are shorter. Version 1 keeps 5. |

No other changed body was found to be less strict.
