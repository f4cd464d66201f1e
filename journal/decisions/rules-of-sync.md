# Constants of catch-up, state sync and storage

These are the detailed rules and constants during the development of release 0.3.0, with their reasons. The specification states the mechanisms, and the code has the current values.

## Catch-up

An operator asks for blocks when it stays for 150 ms below a height that any peer reports, or at once if `f + 1` members are more than 48 blocks ahead. It fetches missing batches for the 32 blocks above its executed height, and does not check their request signatures again.

| Tag | Message | Fields | Channel |
|---|---|---|---|
| 0, 0 | `Request::Blocks` | `first` height, optional `last` height, the least consensus epoch of the certificate | control |
| 0, 1 | `Request::Batches` | `height`, list of `u16` indices into the block's batches | control |
| 1 | `Blocks` | the request's `last`, a list of consecutive blocks, and the certificate that commits the last one, if it has one | lane |
| 2 | `Batches` | `height`, list of batches | bulk |
| 3 | `Committed` | the sender's height, for a former operator | control |

A list is empty if the server lacks the data. A server also serves commits that still wait for their batches.

Without `last`, the search starts at the first block of that consensus epoch, or at the final block of its epoch. From there, a page ends at a final block or at the first certificate from the 48th block on, or else at the last certificate within 200 blocks. If those have none, it ends at the next certificate, however distant. It ends at a restart block only if no later block has a certificate. A page holds the highest 200 blocks of its range at most.

The client accepts a page whose last block has a valid certificate, of its own or the newest committee, or a hash that it already trusts. If the page does not reach down to its own height, it follows parent hashes down, keeps one hash for each page, and then fetches the pages again in ascending order. Beyond 1,024 hashes it drops every second one and derives it again later.

### Former operators

An operator accepts connections from the last 256 operators that have left. It sends them no broadcast, tells them its height and answers their requests, so that each learns of its removal and erases its secrets. It ignores their other messages, except for a handover.

`committee.public` names a block of the latest epoch that the operator has reached. While its state is in an earlier epoch, as after a restore, it ignores consensus messages and accepts only ancestors of that block, unless a restart has followed it, or of the newest committee's commits, or a signed snapshot.

## Choosing a snapshot

The client asks all peers for offers every second. An offer is *agreed* if `f + 1` members of the latest known committee make it, so an honest peer holds the snapshot.

1. The client takes the highest agreed offer at or above its minimum height. If it knows the group key, the checkpoint must also verify. An offer at height 0 must equal the state computed from the genesis file, except in a test registry.
2. After 3 s without one, a client that knows the group key takes an offer that is only signed, or the genesis state, preferring peers that have not failed it. This lets it start from one honest peer of a changed committee. The generated genesis state of a test registry needs `f + 1` peers, members or not.
3. Otherwise it waits, and reports the phase `waiting_for_snapshot`.

It chooses again when its offer is no longer agreed and another is, after 20 s without valid data, and when the terms are complete or deferred. Once it fetches the chunks of an agreed offer, the first rule applies only after a quorum has denied a chunk: each server keeps one removed snapshot open for each client until 60 s after its last read, while twice their total size is free. Chunks are named by their content, so a new choice keeps everything that still matches. After an agreed offer has stalled, it tries one that is only signed, because the members that agreed may have left.

Every second the client also asks for operators that it does not know, and connects to each identity that `f + 1` members report. It therefore finishes even if all operators that it knew at the start are replaced.

## Steps

| Phase | Work |
|---|---|
| `manifest` | Fetch the manifest from a peer that made the offer. |
| `committee` | Fetch the governance chunks. They give the group key and the current operators, which become peers. Then check the ancestry; an unconfirmed offer is chosen again only if no other is left. |
| `terms` | For up to 16 segments at a time: verify the local file, fetch the chunks that are missing or wrong, write a new file. Of a chunk that ends early, only the rest is fetched. |
| `snapshot` | Copy the matching chunks of all local snapshot files, fetch the others, sync, rename. |
| `terms` | Fetch the deferred segments, if any. |

If at least four segments are pending, the client defers those that are full and have no local file. The operator loads the snapshot, and catches up while they arrive, because execution reads no old terms. Until all are stored it has the restriction `terms_incomplete`. The members of each later committee become sources too. A start loads no snapshot that lacks a terms segment, so the rebuild resumes after a kill.

A kill loses at most the open terms segments and the unsynced snapshot chunks.

### Beside a running state

An operator that has a state starts a download on one verified offer that is more than three snapshot intervals ahead. Any higher offer suffices once it has executed blocks more slowly than the round interval for 2 s. Until that has lasted 20 s, a peer omits an offer if it has the missing blocks, they are at most 36,000, and by a sample of eight they are smaller than the snapshot. The operator keeps voting and fetching blocks, defers no terms and writes them to staged files. It replaces its state only when the snapshot is complete, above its executed height and not below its last vote. If blocks get there first, the download ends. If its state is not current 20 s after its first download began, it starts another only after 20 s of such slow execution.

A recipient of a change of the members that has the history, or has reported ready, starts a download only after 20 s of such slow execution. After the switch, no member might hold the blocks that a snapshot skips. While `f + 1` members claim to store the missing blocks, it starts none and ends a running one, unless it has executed no block for 60 s.

## Scheduling

One fetcher assigns all requests. A request's timeout is 4 times the latency that `f + 1` members reach, within the limits below, so `f` members cannot raise it. A late response still counts.

| Limit | Blocks | Batches | State and history |
|---|---|---|---|
| timeout | 250 ms to 1 s | 300 ms to 3 s | 1 to 30 s |
| requests at one peer | 2 | 4 to 16 | 1 to 16 |
| peers asked for one item, doubling with each retry | 1 to 4 | 1 to 2 | 1 |

- A peer's window grows while its latency is within twice its minimum plus 150 ms. State sync has at most 128 requests and verification jobs in total.
- A retry goes to the sources that have been asked for the item least often.
- After a timeout, an absent item or a partial response, a peer is avoided for 8 timeouts, doubling up to 2 minutes. It is still asked when no other source is left. At most `f` members are avoided at a time.
- Each complete response within the timeout earns one retry after a timeout, up to 8. Without those, items take turns at one retry per timeout, or per four timeouts once `f + 1` members have timed out. An operator with a slow link or CPU therefore requests few duplicates.
- Invalid data bans its sender for 10 s, doubling up to 640 s.

A server has one byte rate for all clients, which also covers catch-up requests for old blocks, and reads at low priority. Its other responses count toward the same total. It always serves the client for which it has read the fewest bytes, gives no credit for idle time, queues at most 32 requests of a client, and charges 4 KiB for each request. Catch-up requests for the 16 newest blocks have a second such queue at normal priority, because a live operator may need them for its next share. Former operators share a third queue, with a quarter of the first one's rate. Requests for archived history have their own queue and threads, within the first one's rate.

## History

### Blocks

The backfill starts from the block above the highest gap and fetches one page at a time, at up to 16 MB/s. It requests the heights that fill about 150 ms of its link, or 128 KiB, and then pauses for 1.5 times the transfer time. The link's rate is that of the fastest provider of the last minute. Hashes lead from the operator's own state to everything in a page, so one honest holder suffices:

| Part | Must match |
|---|---|
| Block; batch | the hash that its child names; the digest that its block names |
| Block records | the head of the blocks tree at the next trusted frontier, when appended to the page's frontier |
| State root | the parent state root in the next block record |
| Outcomes and details | the results root in the block record |

An execution record of log version 1 needs `f + 1` equal hashes if its results cannot be reconstructed, or if its holder lacks height 1 and so has no frontiers.

If a holder's own damage leaves a page without a frontier, the client computes one from its records and those of unconfirmed pages. Two holders with interleaved damage therefore repair each other. Before the first turn of a damaged gap, the client reads outward from both ends until it finds intact heights.

A page that has less than 1 MiB, less than its limit and not all requested heights is stored, but counts as a failure of its sender. Gaps take turns of 10 s or 32 MiB, whose write waits until four times its size is free. Each turn asks all members how far down their history reaches, and requests pages from those that claim the next block. It also ends if nobody does, or if no page arrives within the *holder timeout*, 40 s plus `2 f` s. A gap that is past its deadline and got no full page waits 5 s for its next turn, or 30 s if every member has denied its next block.

A block's commit certificate is taken from its grandchild in the same page, if that has one. A final block gets none; a client passes it by a snapshot. A lane owner's signature is outside the batch digest, so the backfill stores zeros in its place.

### Blocks below a lost range

No parent hash leads across blocks that nobody holds. After a turn without a page, in a gap that is past its deadline, the client asks where each peer's blocks end, and takes one answer in turn. It asks for the `RecordProof` at that height, whose record and path prove all blocks below it. Each question takes up to 3 s, and it asks none while it has over four gaps.

Release 0.2.0 pruned the records too. Before an operator installs a snapshot, it therefore stores its last checkpoint and that state's summary in `signed-state-HEIGHT` in the bulk directory. Without a record, the client takes one peer's state in turn, fetches the blocks below it, and stores it with them. It ignores a state of an excluded period or of the hour before one, which can be that of lost blocks.

### Abandoned blocks

An operator halts with `conflicting_chain`, and then answers no query from its log, if one of these fails:

| Stored block | Must be |
|---|---|
| At the height of the loaded snapshot | the block of that snapshot |
| The first that a start replays | a child of that block |
| At the height of an exclusion | a restart block |
| Below a gap | the parent of the gap's lowest block, which is not stored before this comparison |
| Within a gap, and not archived | the fetched block. At a diverged height, the fetched block replaces one that follows the same restart. |

A differing block whose stored child names the right parent is only damaged. Its height is marked as diverged, and it is replaced.

A comparison that needs the archive is repeated until that answers, and the history is incomplete meanwhile. If a later replayed block is no child of the previous one, the operator fetches a snapshot and backfills those heights.

### Checkpoints

The operator lists the ranges of periods without a checkpoint: all of them at a start and after damage, and new ones every 5 s. Periods after its newest checkpoint count too if they precede the loaded snapshot, or once execution is over 10 periods ahead. Every 30 s, and whenever one member's response does not fill a range, it asks all members and takes every valid checkpoint, once all have answered or a quorum has and 2 s have passed. No answer proves that a period was never signed, so the ranges that remain are requested again, with pauses that grow until a pass takes 10 minutes. With `prune_history`, it fetches no checkpoints.

### Completeness

`is_history_complete` has no deadline. It is true if each gap meets its condition:

| Gap | Condition |
|---|---|
| Blocks | Every member has answered that it lacks the next block, and no former operator is sending pages. With `prune_history`, the gap below the oldest stored block does not count. |
| Checkpoints | Every member has answered for the range, or `f + 1` members whose history starts at height 1 have. Until then, such ranges take turns at one survey in 5 s. With `prune_history`, none counts. |

A member that is unreachable, or that claims blocks and withholds them, therefore keeps the flag false while such a gap exists.

### Changing members

In a ceremony that adds or removes a member, no recipient reports ready until it has fetched the history. The switch needs a quorum's reports, so `f + 1` honest members of the next committee hold the history, less those that set `prune_history`. If those are all of them, a newcomer has `switch_deadline_ms` for its backfill.

History that a quorum lacks may have only faulty holders, so it delays the report only until a deadline:

| Missing | Deadline |
|---|---|
| Blocks below the height to which a quorum's histories reach | One holder timeout after the gap's first turn or its last page above that height; at once if every member denies them. |
| Checkpoints of a range in which a quorum has none | One holder timeout after that quorum's answers; at once if nobody sends a full list. |

For its first `switch_deadline_ms`, a newcomer also waits until its history is complete, but for at most one holder timeout once its blocks are.

### Handover

Those deadlines lose nothing, because a removed operator that does not prune hands over its history without one. From its last block down, and then from its last checkpoint down, it asks the members what they retain, and passes a range once `f + 1` claim it. After each range of blocks it sends their signatures, until `f + 1` members have stored them. It skips its own gaps, unless damage caused them. The blocks between a signed state and the next gap come last, and count only if they have requests. Until it has passed everything, it reports `history_handover_pending`, and sends `OfferHistory` after each second without progress.

A member selects one former operator that has made an offer in the last 30 s, and the next one after 60 s. That operator's bulk link gets a member's limits. It is asked only for gaps that are past their deadline, and its answers count toward no threshold.

## Value files

The header, one value, and the checksum of the value. A writer creates `NAME.tmp`, syncs it, renames it and syncs the directory.

Two exist only with a separate bulk directory:

| File | Value | A start is refused if |
|---|---|---|
| `registry-id` | the registry id | it is another registry's. Without this file, the start checks the lowest and highest execution records, archived ones included. |
| `bulk-directory` | the path of the bulk directory, as a string | the configured bulk directory has no `registry-id`, terms or archive manifest |

A start moves terms, archive manifests and the index from the data directory to a separate bulk directory. Of two terms files with one name it keeps the longer, and refuses to start unless the other is its prefix. Of two different manifest files it keeps both.

## Segments

A segment ends after 64 MiB, after one snapshot interval of blocks if history is pruned, or when the committed or the executed height jumps after a state sync, so its heights are consecutive. The writer then:

1. appends the index and syncs;
2. durably creates the next segment, which starts with a `Summary` and a copy of the uncommitted blocks, their batches and the last 64 uncommitted own batches (about 1% of a segment at 30,000 transfers/s);
3. renames the old one to `log-NNNNNNNN-A_B-C_D-E_F.sealed`.

`A_B`, `C_D` and `E_F` are the half-open key ranges of the three index maps, or `0_0`. A directory listing is therefore the catalog of the history outside the archive and the shards. No span leaves its segment, so any sealed segment can be moved or removed by itself. If several segments hold a key, the highest-numbered intact copy counts. Backfilled segments have number 0, but their `Executed` entries take precedence, as do their blocks of diverged heights. At most 16 sealed segments are open at a time.

## Shards

Without an archive, a snapshot moves the oldest 4,096 segments to a subdirectory `log-shard-NNNNNN` of the bulk directory, if that many end below the older snapshot. `log-shard-NNNNNN.manifest` lists them in the format above, with length and hash zero. It is durable before the first rename, and a listed segment may be in either directory.

A shard's segments move back before they are pruned or archived, and if its manifest file is corrupt.

## Gaps

A height is in a gap, which the backfill fills, if it lacks its block, or lacks its `Executed` entry although a later height has one.

| Finding | Lost |
|---|---|
| No name covers the height | that height |
| A read finds no copy of a covered key with a valid checksum, that key and the id of this registry | that height or checkpoint |
| A sealed segment is missing or cannot be opened, or its index is corrupt or disagrees with its name | all of its keys |

No failed read of a sealed segment ends the process. A lack of descriptors or memory fails only that read. Each turn of the backfill reads its gap again, so a gap ends with a transient fault.

## Recovery

Opening reads only the active segment. After every sync the writer overwrites the watermark with the synced length, so the watermark never exceeds what is durable.

| Finding | Meaning | Action |
|---|---|---|
| valid frames reach the watermark | intact, or a torn write | truncate after them, rewrite and sync those above the watermark, continue |
| a frame below the watermark, or the header, is invalid or unreadable | synced data is corrupt or missing | damage |
| the watermark is invalid | unknown | damage, unless valid frames fill the file |
| no active segment is numbered above the sealed ones, or it ends at a lower height | a file is lost or rolled back | damage, with the last vote lost |

On damage, the log skips the invalid frames, seals all valid frames and durably starts a new segment. The operator goes on voting if no damaged frame after the last valid safety state can have been a later one, and the block of that vote is intact or committed. Otherwise the new segment has `is_vote_log_incomplete` set, and the operator abstains as if it had lost its disk.

The watermark of a safety state is synced before its vote is sent, so damage to that write never looks torn. Any other watermark becomes durable with the next sync.

Recovery from damage uses two further files. Each start rewrites them if they are missing or corrupt.

| File | Content | Use |
|---|---|---|
| `recovery-spans` | The header, then for each synced frame of the active segment: the segment number (`u64`), its span, its tag and their checksum. It is never synced. | A request can contain a valid frame, so behind damage the log continues only at an offset from this file. An invalid frame without a record can have been a safety state. Without a later record, the rest of the segment is lost. |
| `recovery-diverged` | A value file with all `Diverged` ranges. It exists only after such an entry. | The ranges that a damaged segment lacks are void again. |

After a failed write or sync, the log refuses further writes and the process ends. A sync also fails if the directory no longer has the active segment under its name, as after its deletion.

## Version 1

Segments of version 1, from release 0.1.0, have no tag 10, and those of version 2 have no blocks or details of protocol version 4. Both are read as they are; an active one is sealed at the first append.

In version 1, `Executed` entries omit which operation of a rejected request failed, and which approval added a site and so took an account id. A reader tries the possibilities until the results have the stored root, with at most 131,072 changed leaves. If that fails, the block yields no acknowledgment, and its account ids follow from the next block's count. A query of the block fails only if it also has approvals of several proposals, of which some added a site and others did not.

While the operator runs, it computes the frontiers from height 1 up, and stores copies of those entries in backfilled segments without blocks, which take precedence over all others.

## Terms

Segment `N` holds the terms with indexes from `65536 N`. It is `terms-NNNNNN.tail` until it is full, and then the immutable `terms-NNNNNN.sealed`.

| Part | Content |
|---|---|
| header | |
| entries | index (4 bytes), site (4), serial (8), text length (4), text, checksum of these fields (4) |
| table, if sealed | 4,097 offsets of 4 bytes: of every 16th entry, then of the table |

An entry without its checksum is the Merkle leaf. The table has no checksum, because a wrong offset leads to an entry with the wrong index or checksum. The store consists of the consecutive sealed segments from 0 and the valid prefix of the next tail. Opening reads only that tail, and whatever follows its valid prefix stays until the next append. At most 128 segments are open at a time. A download beside a running ledger writes its segments as `staged-terms-*`.

Loading or fetching a snapshot leaves the later terms on disk, because a newer copy of the data directory may need them. An append reuses equal entries, and truncates the store at the first that differs.

Truncation and repair replace a file and never modify a sealed one. A tail with other hard links is copied before the first write. Directories may therefore share all terms files by hard links.

## Retired receipts

A snapshot *prunes* a complete chunk of receipts if at most 16,384 records and hashes then remain, which holds below about 15% of scattered active receipts. Memory and snapshots then *hold* its active receipts, those that a view needs, and the root of each largest subtree without any, up to a *page* of 128. It is pruned again when a quarter of the held receipts, and at least 32, have retired. Loading prunes the chunks of an assembled snapshot or of an earlier release.

Execution reads only active receipts, so it never waits for the disk. Peers exchange whole chunks, and need not prune alike. A summary gives what loading would otherwise derive from the pruned receipts: each site's pages and serials, and the parts of each issue that is still active.

`retired/receipts-NNNNNN` in the data directory has all receipts of chunk `NNNNNN`: a file header with the magic `VDLARETD`, the end offset u32 of each page, and the pages.

    page = packed block, index of the page in the registry u32, CRC-32

The file is replaced atomically, before memory drops a receipt. A retired receipt never changes, so a newer file also serves every older snapshot and view. A page is stale if a pruned receipt is active in it. Every read checks that and the CRC, and a proof also the hash. The operator repairs a file page by page. It keeps its intact pages, which it finds without the offsets, and asks one peer after another for theirs (`RetiredPages`), each of which it checks against the page's root in memory. A page that is still missing has length 0.

## File

The file header has the magic `VDLASNAP`. A snapshot gets its final name only after it and the terms are synced.

State sync assembles version 3: the manifest's frame with an empty key, and one frame for each chunk, whose key is its `ChunkId`. Versions 1 and 2, of earlier releases, have each receipt as its 32 bytes.

    frame = key, payload length u32, CRC-32 of the payload, CRC-32 of the preceding fields, payload

An operator writes version 4: payloads, and a trailer in the last 52 bytes.

    trailer = manifest without terms_roots, terms_roots, index: Payload each, CRC-32
    Payload = offset u64, length u32, CRC-32
    index   = list<(ChunkId, list<(encoding u8, Payload)>)>

| Encoding | Content |
|---|---|
| 0 plain | the chunk's bytes |
| 1 packed | receipts: a count u32, and blocks of 128 |
| 2 patch | offsets `list<u16>`, and the packed receipts that replace or extend those |
| 3 sparse, with a count u16 | a pruned chunk: its summary, a u128 for each page with the bits of its held receipts, those receipts packed, and the hashes |

For each of a record's ten fields (the quantity counts as two), a block has the least value as i32, a number of bits u8, and the differences from that value in the layout of the crate `bitpacking` (`BitPacker4x`).

A snapshot takes over the file of the older one, and appends the chunks and receipts that have changed and a new trailer. The two files thus share nothing. It reads back 16 MiB of what it reuses, and rewrites what is damaged. Every snapshot also checks a sample of the files in `retired/`. It starts a new file instead once the length would exceed a limit, which it draws between 150 and 250% of a new file's.

Loading rehashes every chunk and compares the result with the state root. It checks that enough terms are stored but reads only the last incomplete group of 64; every later read of terms is checked against its node. Terms after the snapshot's count are removed, and replay appends them again.
