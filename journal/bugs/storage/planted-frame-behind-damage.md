# Recovery took a frame from the bytes of a request

**Finder.** history-survival.md records it, from reading.

**Symptom.** A request held a valid `Safety` frame for its own offset. After a bit flip in its batch and one in the entry that
names the batch, the log opened with that safety state. A file that is cut within the batch has the same effect.

**Cause.** Behind damage, recovery searched byte by byte for a valid checksum, which has no key.

**Fix.** After each sync the writer appends the spans and tags of the new frames to `recovery-spans`. Recovery continues only
at those offsets, and the search is gone. The tags also tell whether a lost frame was a vote.

| Option that was not built | Why not |
|---|---|
| A salt in the segment's header | A new log format, and one unreadable sector would lose the whole segment. |
| Trust a chain of frames that is longer than a batch | It discards the last vote whenever the damage is near the end. |
| Check each batch for planted frames before it is written | Work on the path of a vote that a client can increase. |

**Cost.** One unsynced write of 21 bytes a frame. Without a record, everything behind the damage is fetched from peers and
the operator abstains. That affects the first start after an upgrade, and frames whose records a power loss has dropped.

**Test.** `ignore_frame_within_request_behind_damage` in crates/storage/tests/log_faults.rs has both cases, and fails without
the fix. Three tests that count the files of a directory now allow for the new one.
