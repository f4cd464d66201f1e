# A repeated `issue` failed on the next UTC day

Found by a model that tested the clerk's commands.

- **Symptom:** Without `--issue-date`, the repetition exited with 1 and advised a new number, which
  would issue the grain twice.
- **Cause:** The default date was part of the terms that were compared with the issued ones.
- **Fix:** If the hashes of the terms differ, the command compares the proved terms field by field,
  and skips the date unless the caller stated one. The message advises a new number only for other
  grain.
- **Test:** `repeat_issue_with_default_date_on_later_day` in
  `crates/vidalia/tests/cluster/reruns.rs`.
- **Cost:** One more proof for such a repetition.
