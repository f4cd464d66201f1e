# Faults of snapshots and retired receipts

A model that wrote none of this code read it and injected faults. This is no outside audit.

## Findings

| Finding | Found by | Fix | Test |
|---|---|---|---|
| A file in `retired/` that could not be opened ended the process at a snapshot, and again after its restart. Execution does not need that file. | reading; reproduced on four processes with a symbolic link to itself | A failed open or read counts as damage, as in the block log, so peers replace the file. | `write_snapshots_and_report_a_file_that_cannot_be_opened` |
| Only a snapshot that extends a file checked `retired/`. With a high rate of change, or with hard links to each snapshot, unread damage stayed. | reading | Every snapshot checks a sample. | `find_a_damaged_file_although_every_snapshot_starts_a_new_file` |
| A snapshot file that was truncated to an earlier trailer loaded an old state under a new height, before the intact other file. | reading | The height must match the name. | `discard_a_file_that_is_truncated_to_an_earlier_trailer` |
| The manifest exceeded a message near 1 billion receipts, so a wiped operator could not rebuild. | its author | Above 134 million terms, its `terms_roots` travel in pages of 2 MiB. | `fetch_a_manifest_that_exceeds_a_message_despite_forged_pages` |

Each page is verified by itself, so a false one identifies its sender; byte ranges of the manifest would not. A higher message limit would let
every peer make an operator buffer 70 MB. The test has a signed manifest of 2 billion terms without the terms, and ends when their download starts.

`write_expected_snapshot_formats` pins the hashes of snapshot versions 3 and 4 and of a retired file.

## Runs on real processes

Four registries of four operators ran for nine minutes before these fixes, with `snapshot_interval_periods=2`, on tmpfs, at a load average of
70 to 150 on 32 cores. Each had 300 writes/s from `vidalia-testbed load`, and four or five cycles of 3,000 issues, 500 splits into 64 parts and about 34,000
cancellations. After each fault, the affected operator had to prove up to 45 retired receipts with unchanged records and terms, and the command
line one by title, by block and at the previous period. An export with retired receipts followed each round of faults.

| Fault | Count | Result |
|---|---|---|
| Retired files deleted, bit-flipped, truncated, swapped or replaced by an earlier copy, running and stopped | 65 | Proofs were refused until the repair. The earlier copy was often identical. |
| The same for snapshot files | 58 | Recovered |
| SIGKILL of one or of all, once a temporary file of a snapshot or a chunk appeared, or after 8 s | 46 | Recovered |
| Full tmpfs | 13 | The process ended in a write of the log (most), of a retired file or of an extended snapshot, and recovered with free space. |
| Empty data directory | 7 | Rebuilt |
| `cp -al` during a snapshot, restored 11 s later | 7 | The linked snapshots and retired files were unchanged, and the operator recovered. |
| Release 0.2.0 with 34,000 retired receipts, killed under load and upgraded by the changelog's steps | 1 | Same key, records and titles. The histories from before and after pass one check. |
| One chunk deleted at three of four idle operators, another at the fourth | 1 | Each proof came within 0.6 s. |

The history checker found only checkpoints later than 3 s, in the registries in which all operators were killed. Three proofs of a period before a restart
got `PeriodExpired`, as specified. Two proofs differed from the script's expectation within 2 s of a cancellation; it had asked for no period after it.

Not tried: a power loss of a real disk, a restart of a whole registry from backups alone, and more than 310,000 receipts.

## Repair by page

The first repair fetched a whole chunk of the newest snapshot, which a peer could serve only from an intact file. Damage to different
pages of one chunk at every operator was therefore permanent, although every record still existed. Memory has the root of each page, so
a peer now sends the pages of its latest state that it can verify, and the operator keeps those that match its own roots. That also
removed the need for equal snapshots. Pages carry their index and a checksum, so a scan finds them behind a damaged table of offsets.
A request for single pages would save at most 170 KB for each peer asked, and was not built.
