# A repeated `import` took `17` and `0017` for different content

Found by a model that tested the clerk's commands.

- **Symptom:** After a spreadsheet dropped the zeros, the import exited with 1 and advised a new
  number.
- **Cause:** The lookup used the normalized number, but the compared terms had its spelling.
- **Fix:** If the hashes of the terms differ, the command compares the other fields of the proved
  terms.
- **Test:** `repeat_import_with_other_spelling_of_number` in
  `crates/vidalia/tests/cluster/reruns.rs`.
- **Cost:** One proof for each row whose terms differ, where only the first 1,000 had one.
