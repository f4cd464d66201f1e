# Heuristics of the command line, the page and an operator's checks

These are the detailed rules and thresholds during the development of release 0.3.0. The manual states their effects, and the code has the current values.

## Files from spreadsheets

A value with two readings is refused, with its line and the option that settles it. Other rows never
decide it, because a file with typos can equal a correct file in another convention.

| Form | Handling |
|---|---|
| Encoding | UTF-8, or UTF-16 with a byte-order mark. Otherwise pass `--encoding`, such as `windows-1252`. |
| Layout | Commas, semicolons or tabs; any line ends; up to 49 title lines above the header; empty rows; columns in any order, letter case and spacing; an unnamed first column of ascending row numbers. At most 256 MiB. |
| A data row above the header, as after sorting the whole sheet | Refused. A line counts as data if it fills more than half of the required columns, at least one with a possible account id. |
| `1,234.5`, `1.234,5`, `1 234,5` | Read. If the quantities have both decimal separators, each one with a separator is refused; `--decimal-separator` then names the wrong ones. |
| `37,420`, `37.420` | Needs `--decimal-separator point` or `comma`. Without it, `37.420` is a decimal only if the delimiter is a comma, the unit is neither `kg` nor `lb`, and no cell of the file has a decimal comma. In a row of an export, the reading that equals the quantity in its `terms` applies. |
| `25,401` without quotes, if the row is valid both with one value and with two cells | Refused, also if two cells were meant, as with quantity 25 before pledgee 401 or `1,401,7` under `receipt_id,to,note`. Quote the (first) value, or use the column order of the example. This covers a quantity, an ignored value, or an included one before a standard column, with thousands groups, such as `$5,401` or `5,401 MXN`; one with a decimal comma, unless other rows show that the file keeps its trailing empty cells or `--decimal-separator` is a point; an account, id, receipt number, site, serial or any included integer with thousands groups, unless the file keeps those cells; and any value if a row is shorter than the header. |
| `25401¹`, `1½` in a quantity, id or date | Refused. |
| `1,001` or `1.001` as a receipt number of an import; an error value, which is `Err:502` or starts with `#` and has no digit or ends in `!` or `?` | Refused. If that is the real text, put an apostrophe before it, as an export does. |
| A row of totals with a value in every column | Refused if its receipt number has no digit or a word such as `Total`. Also refused if the text before the number's first digit is unique in the file, and the quantity is the exact sum of the other rows, those of its commodity, or the section above or below. So are numbered subtotals such as `Summe 1` and `Summe 2`, if each is the exact sum of its section. Counts with a noun, such as `2 receipts`, are treated as one such text. Whatever its number, a row is refused if it is the first or last of the file or of its commodity and the sum of the others, or one of several that each end a section with its sum. Such a sum has three or more rows, and from 100 may be rounded to a whole unit; or it has two rows and four significant digits. An apostrophe before the number marks a real receipt. Only `--expect-total` finds any other total, as in `25`, `25`, `50`. |
| A ditto mark (`"`); a `site` that contradicts `--site` of `transfer-file` | Refused. |
| `="0017"` | Read as `0017`. |
| `2.54012E+04` | Read, unless digits are missing as in `2.54E+04`. A receipt number such as `1.2E+11` is refused. |
| `2026/10/14`, `14.10.2026`, `14-Oct-26`, `10/14/2026` | Read; a time of day is dropped. |
| `02/10/2026`, `02.10.2026`, `14/10/26` | Needs `--date-order dmy`, `mdy` or `ymd`. |
| `46309` as a date, a row without a required value, an unclosed quote, a value without a column, a row with more cells than the header (even empty ones) | Refused, with the line and the fix. |

## Web page

    scripts/build-page --registry registry.json --name "Prairie Grain Registry" --output index.html

The installed package has the same command as `vidalia-page`. The result is one file with the key and the
operators' URLs. Put it on any static host, or open it from disk. It calls only those operators or, if they are fewer than a
quorum, the proved members. Over HTTPS it needs operators with HTTPS URLs. The name defaults to the registry file's `name`, or else its first host.

Enter a receipt, an account or a request, then fetch a proof or drop a proof file. A warehouse's
receipt number finds the id, with its site if the registry has several.

| Subject | The page shows |
|---|---|
| Receipt | the warehouse and its standing, number, holder, pledgee, grain, quantity, the parts of a split and any hold; on request its history, or its record at a past time |
| Account | the complete portfolio, with totals of what is held, pledged to others, pledged to the account and at suspended warehouses; 5,000 rows on the screen |
| Request | its outcome, time and changes |

A printout has the verdict, the times, the group key, the terms and every row. Every 4.5 s without a proof, the page asks all
operators, for up to 2 s, and names the cause: no connection, a fast clock, a registry that is not signing, or another registry's key.
It keeps trying until that cause has ended.

A check of one receipt without a history or a period is a block proof by nonce, so it needs one honest operator and no clock.
The page saves it as a batch proof, which every verifier reads, unless that would differ or is no longer kept. **A block proof
from a file is at best amber.** The age of any other proof counts from the latest of the device's clock,
the time floor and the newest verified checkpoint, so a slow clock does not extend a verdict.
Without a floor, as offline, a file is at best amber. A saved title lacks the warehouse's standing. A standing in
a file has its date, and online the page adds the present one.

| Verdict | Meaning |
|---|---|
| Green | The proof is current and matches what you entered: your account as its pledgee (or as the holder, without a pledge), the receipt number, a required holder. The warehouse is in good standing. |
| Grey | You entered nothing to compare an unpledged receipt with; you hold it and have pledged it; or the page does not verify this kind of file. |
| Amber | The proof is authentic, but the receipt has another number, is not your collateral, is locked, on hold or retired, or its warehouse is suspended or not verified; or the file lacks the history or time that you asked for, or its age is not verified; or the proof is over 30 s old. |
| Red | There is no valid proof. |

Whoever serves the page controls its code and key, so **a page served by an operator is only as
trustworthy as that operator**. Host your own copy. Without `--registry`, the page asks
for a registry file and keeps it in local storage, which other pages of the same origin can write.

## Monitoring

`vidalia status --config FILE` shows whether the operator signs, the age of its last block and
checkpoint, the leader, the group key, the peers that are disconnected, silent or send bad shares,
and the progress of a key ceremony or rebuild. It exits with 0 only if the operator signs, periods are
signed on time and the backfill has finished; otherwise it names the cause, such as a
restriction. It also prints `doctor`'s warnings about limits and free space, which leave the exit status alone.

`vidalia doctor --config FILE` works whether or not the operator runs, and exits with 1 on a failure:

| Check | Warning | Failure |
|---|---|---|
| genesis | a test registry | invalid |
| secrets | one valid copy of the epoch secrets, or a foreign file | no valid copy, a damaged or another operator's `identity.secret`, a corrupt `signed-block.public` or `restart.public`, not writable, or accessible to others |
| escrow | none, on the volume of the secrets, or `escrow.key` beside the configuration | the last write has failed |
| witness | unconfirmed, or not on tmpfs | another operator's or user's file |
| data | a damaged log | an unreadable log, or files of another registry than the genesis; `node` runs the same check |
| archive | unavailable | an invalid URL, no credentials, or archived history without `archive_url` |
| api | its public URL is unreachable from this machine | running without answering, or an error at that URL, such as an expired certificate |
| disks | under 16 GB free, full within 30 days, or `fsync` over 20 ms | under 1 GB free, not writable, or no answer in 20 s |
| limits | 80% of the memory, or of a site's quotas or lifetime limit, is used | |
| ports | administrative port not on loopback | in use while the operator is stopped |
| tcp | BBR is unavailable; run `modprobe tcp_bbr` | |
| cpu | the estimated capacity is below `max_requests_per_second` | |
| peers | any unreachable, or a stopped operator has missed a change of members | no quorum reachable, or a second process has this identity |
| signing | running without a vote or a share | running, and `/readyz` fails |
| clock | no peer answers | over 250 ms from the peers' median, or stepped |

`/metrics` has these Prometheus metrics, each with the prefix `vidalia_`.
Alerts and a dashboard use them.

| Subject | Metrics |
|---|---|
| Health | `signing`, `ready`, `clock_stepped`, `restriction` (by `reason`), `rebuilds_total` |
| Progress | `height`, `committed_height`, `block_timestamp_seconds`, `checkpoint_timestamp_seconds`, `unsigned_periods`, `executed_requests_total` |
| Recovery | `phase` (by `phase`), `history_complete`, `sync_fetched_bytes`, `sync_reused_bytes`, `sync_remaining_bytes`, `sync_bytes_per_second`, `sync_remaining_seconds` |
| Versions | `release` (by `version`), `protocol_version`, `newest_protocol_version`, `open_proposals` |
| Resources | `resident_memory_bytes`, `resource_used_percent` (by `resource`: `memory_bytes`, and the fullest site's `receipt_quota`, `lifetime_limit` and `account_quota`), `archive_failing`, `archived_bytes_total`; by `directory`, `disk_free_bytes` and, while it decreases, `disk_full_days` |
| Consensus | `view`, `leader`, `silent_operators` |
| Key | `key_epoch` (the number of resharings, one less than the `epoch` of logs and commands), `has_share`, `ceremony_running`, `secret_copies_repaired`, `secrets_unwritable`, `escrow_failing` |
| By `operator` | `peer_connected`, `peer_violations_total`; from the first fault `invalid_shares_total`, `missing_shares_total`, `invalid_signatures_total` |
| By `channel` | `sent_messages_total`, `sent_bytes_total`, `received_messages_total`, `received_bytes_total`, `dropped_messages_total`, `connections_total` |
| CPU time | `checkpoint_cpu_seconds_total`, for combining and verifying checkpoint shares |
| Histograms | `turn_duration_seconds`; by `job`, `job_wait_seconds` and `job_duration_seconds` |

## Mirror

```sh
vidalia mirror --registry FILE --listen-address 0.0.0.0:8080
```

A mirror has no keys and no state, so anyone can run one. It serves `/readyz` and every route of the
HTTP API for checkpoints and for every kind of proof, that of the members included, and only
answers that it has verified under the group key. Submissions and unproved answers come from
operators alone; a mirror answers them with `disabled`. It fetches each checkpoint once, and each distinct proof or batch once per period;
it keeps 100,000 checkpoints and 128 MiB of proofs. Concurrent reads of block proofs share one call, and are not cached.
Those of over 16 receipts share a window of 8,192 receipts plus those proved in the last 1.5 s; one that finds no room within 1 s gets `overloaded`. `/readyz` fails when its newest
period ended over 5 s ago.

`--admin-listen-address IP:PORT` serves `/metrics`, with the prefix `vidalia_`: `checkpoint_timestamp_seconds`,
`mirror_proof_reads_total`, `mirror_upstream_reads_total`, `mirror_upstream_failures_total`, `release` and
`resident_memory_bytes`.

## What the operator does

| Condition | Action |
|---|---|
| Intact disk, also after a power loss | Loads the newest snapshot, applies the log, fetches the missed blocks. It serves proofs from its last checkpoint on. |
| Empty disk | Fetches the terms and a snapshot from all peers, and executes the later blocks while the last terms arrive. It abstains until it cannot contradict a forgotten vote. |
| Old disk | Fetches the missed blocks. If they are pruned, or a snapshot is over three snapshot intervals ahead, it also fetches that snapshot and the terms that it lacks. It keeps its state until they are verified. |
| The log is deleted or replaced while the process runs | The process ends at its next sync, before it votes. A start then recovers as from an empty or old disk. |
| Corrupt snapshot | Loads the other one. If neither loads, it fetches the chunks that differ, also from peers whose own snapshots are damaged elsewhere. |
| Corrupt active log segment | Keeps every valid record and backfills the others. Only if its last vote may be lost does it abstain as with an empty disk. |
| The last block of the log differs from its stored certificate, or a block is no child of the previous one | Logs the height and fetches a later snapshot. |
| The log or the archive holds blocks of another chain than the snapshot, or the own block is no ancestor of the peers' snapshot | Halts with `conflicting_chain`. Move `data_directory` and `bulk_directory` aside, and do not restore their manifest files. |
| Corrupt or missing file in `retired/` | A read of its retired receipts fails, until peers have sent the damaged pages; each must be intact at one operator. The operator keeps signing. |
| Corrupt terms | A request that reads them fails. A sealed segment is replaced while the operator keeps signing; the last segment, or one newer than the snapshots, causes a rebuild. |
| Corrupt, missing or overwritten history | A request that reads it fails until the blocks and checkpoints are backfilled. |
| Corrupt or truncated history index | A request that reads it fails until that file is rebuilt from the log. |
| Unreadable sector | Counts as corruption of its file. |
| State root differs from a checkpoint | Logs the height, stops signing, and fetches a later snapshot, which then replaces its own. If all operators log this after an upgrade, restart them with a correct build. |
| Full disk or failed write, outside `secrets_directory` | The process ends with the error. Make room and start it; nothing that was synced is lost. |
| Data, bulk directory or secrets of another registry, or an edited genesis | Refuses to start, with exit status 2, and changes nothing. |
| A separate bulk directory is empty or no longer configured, and the data directory is intact | Refuses to start, with exit status 4, until it is mounted. If you have replaced that disk, remove the file `bulk-directory` from the data directory. |
| `secrets_directory` has no `identity.secret` | Refuses to start, with exit status 4, until it is mounted or restored. |
| `data_directory` was changed between `init` and the first start | Moves the vote log from `data/` beside the configuration file. If the new directory has a copy, it removes the unused original. If `data/` is read-only, it starts as with an empty disk. |
| Killed during a rebuild | Verifies what it has stored and continues. |

Every read verifies a checksum, so corruption reaches no client and no signature. A background scan reads 2,048 terms and about 1 MiB of local history each second, which covers 80 million receipts in 11 hours, and starts the same repairs.

A snapshot writes what has changed in synced steps of 1 to 4 MiB at low priority, spread over a third of the snapshot interval and at most 40 s.
It starts after a random delay of up to 15 s, so that operators do not remove large files at the same moment.

## Secrets and recovery

| File in `secrets_directory` | Content | Backup |
|---|---|---|
| `identity.secret` | identity key and vote key; unchanged until the operator is removed | once, offline |
| `epoch.secret`, `epoch-copy.secret` | two equal copies of the key shares and decryption keys; rewritten in each resharing | never |
| `epoch-quarantined-N.secret` | a damaged or outdated copy; the node erases it once it holds its current share | none |
| `epoch-foreign-N.secret` | another operator's file that was found in place of the node's own; the node never erases it | none |
| `signed-block.public` | the last block on which its shares rest, which guards against restored backups; no secret | never |
| `handover.public` | what a removed operator has handed over; no secret | never |
| `addresses.public` | the peer addresses from before a restart with a loss; no secret | never |
| `restart.public` | the last restart document that it endorsed or applied; no secret | never |
| `committee.public` | the group key, the current and former operators and a block of the current epoch, for a rebuild from an empty or old disk; no secret | not needed |

Every 10 s, a running node compares `identity.secret` and both copies with its memory, and rewrites those that differ. At start, the newer valid copy replaces the other.

Old shares stay valid for ever, so a quorum of one past epoch's `epoch*.secret` files can forge checkpoints. The node overwrites each replaced file, but a copy-on-write file system, a snapshot or an SSD can keep the old blocks. Keep `secrets_directory` on an encrypted volume without snapshots.

| Situation | What happens | What to do |
|---|---|---|
| Offline during one or more ceremonies | The node decrypts its current share from the ledger. | Nothing, if a current operator can dial it. Otherwise add the current ones to `identity_files`. |
| `data_directory` lost | The node rebuilds the state from the peers in `committee.public`. | Nothing. If that file is lost too and the committee has changed, configure the node as in step 3 of Joining. |
| One copy lost or damaged | The node rewrites it. | Check the disk. |
| Both copies lost, or restored from an older epoch | If it cannot decrypt its share, the node registers a new key and requests a resharing. It counts as faulty until the switch. | Nothing. A repeated request waits until the epoch is 3 minutes old, then 15, then 63; `status` shows the wait, and a `refresh` proposal does not wait. |
| A copy stolen | It gives the current share. It gives the next one too, unless the node replaces its key for that resharing. | Complete a `refresh` while the operator is online and healthy. Or replace the operator. |
| Both copies damaged | The node searches them for intact secrets; the share or its decryption key suffices. Otherwise it continues as if they were lost. | Delete nothing. |
| No copy can be read | The node refuses to start. After an I/O error of the disk, it treats them as damaged, and repeats the search every 10 s. | Correct the permissions or the disk. Delete nothing; if the disk has failed, keep it and continue as for a lost directory. |
| A copy or `committee.public` cannot be written | The node keeps signing from memory and repeats the write; `status` shows the error and exits with 1. Until both copies are stored, it registers no key and reports no readiness for a switch. | Make the directory and its files writable without stopping the node. |
| `signed-block.public` cannot be written | The same, but the node releases no new share. | The same. |
| `signed-block.public` has no valid slot | The node rewrites it from its witness. After a reboot, only the members can confirm it, and the `restart` commands refuse until then. | Nothing. In a halt, move the file aside only if the data was never restored or lost. |
| `restart.public` is corrupt | The node and the `restart` commands refuse to run. | Replace it with the file of an operator that has endorsed or applied the latest document. |
| Another operator's file in place of a copy | The node renames it and continues as if that copy were lost. | Move it back to its owner. It is the only file that you may destroy, and only once that owner has a share. |
| `identity.secret` stolen, or lost with its backup | The operator cannot be authenticated. | Create a new operator with a new id, and replace the old one. |

The key is lost for good if fewer than a quorum of an epoch's members hold their share, can decrypt it, or can restore it from their escrow.

## Restrictions

| Restriction | Cause | The operator does not |
|---|---|---|
| `conflicting_chain` | A quorum has committed blocks that conflict with its own. | do anything below, or answer from its log |
| `behind_signed_block` | Its data ends below a block that it has signed. | do anything but vote for descendants of that block and, after `recovering`, name the latest checkpoint and the committee |
| `restart_pending` | It has endorsed a restart document that has not taken effect, or is about to follow one. | vote, sign, admit requests or report ready |
| `syncing`, `loading`, `replaying` | It has no complete state. | do anything below |
| `catching_up` | Execution is far behind its own commits, or after a start 20 blocks behind `f + 1` members. | do anything below |
| `behind_peers` | It has fallen 20 blocks behind `f + 1` members. | do anything but vote and sign |
| `recovering` | It has executed no block under 5 s old since it loaded its state. After 5 s without a sign that it is behind, only `no_recent_block` remains. | do anything but vote and sign |
| `no_recent_block` | Its last block is over 5 s old. | admit requests, read the state, choose a proof's period, take part in key ceremonies, or pass health checks |
| `not_member`, `vote_log_unconfirmed` | It is not in the committee, or may have forgotten a vote. | vote, sign or admit requests |
| `witness_missing` | It has rebooted, and too few members have confirmed it. | vote, sign, admit requests, report ready or pass health checks |
| `witness_pending` | They have, but have recorded no new block since. | sign, admit requests, report ready or pass health checks |
| `handover_pending` | It was removed, and no quorum of the current committee has reported its last block. Keep it running. | vote, sign or admit requests |
| `history_handover_pending` | It was removed, and at most a third of the members retain some of its history. Keep it running. | vote, sign or admit requests |
| `blocks_unconfirmed` | It was removed and its state is later than the last switch. A restart may have declared its blocks lost. | report its height and root, name the latest checkpoint, or answer from its log |
| `no_share` | It has no share of the current epoch. | sign |
| `reads_stalled` | A call got 503 because a disk read took 10 s, and that read still waits. | pass health checks |
| `secrets_stalled` | A write of `signed-block.public`, for which its shares wait, has hung or failed for 3 s. | pass health checks |
| `history_incomplete` | A ceremony adds or removes a member, and the operator is still fetching history. | report ready for the switch |
| `no_checkpoint` | Nothing is signed yet. | admit requests or pass health checks |
| `awaiting_checkpoint` | It lacks the last period that ended before it caught up. | name the latest checkpoint, choose a proof's period, or pass health checks |
| `checkpoint_overdue` | The newest signed period ended over 5 s ago. | choose a proof's period or pass health checks |
| `signing_outage` | It ended over 10 s ago. | admit accounts' requests |
| `checkpoint_in_future` | It ends over 5 s after the local time. | read the state, choose a proof's period, or pass health checks |

A mirror has only the restrictions `no_checkpoint`, `checkpoint_overdue` and `checkpoint_in_future`.
With any of them, it asks the operators for up to 3 s before it refuses a named period.
