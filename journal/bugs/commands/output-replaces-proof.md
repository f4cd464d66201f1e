# A single write replaced saved request proofs

Found by a model that tested the clerk's commands.

- **Symptom:** `transfer --output` turned a list of 8 proofs into 1. A repeated transfer replaced
  the proof of the sale with that of its rejection.
- **Cause:** Single writes and `request` replaced the file without reading it.
- **Fix:** Every command adds to the proofs in the file under its lock. A file with other content is
  refused before a request is sent.
- **Test:** `keep_request_proofs_of_earlier_commands` in
  `crates/vidalia/tests/cluster/output_files.rs`.
- **Cost:** A script that reuses one name gets a JSON list from the second request on.
