# Output options replaced any file

Found by a model that read the code.

- **Symptom:** `export --output` replaced a key file. Other commands could replace a genesis, a
  configuration or a request proof. Saving a key through a symbolic link replaced the link with a
  second copy of the secret.
- **Cause:** Keys, exports and documents had three writers with different checks. The one for
  documents did not sync the directory, and wrote through a link in place.
- **Fix:** `OutputFile` resolves links, checks the existing content at the start and before the
  rename, and syncs the file and its directory. Each command replaces only its own kind of document,
  and `genesis` only an equal one.
- **Test:** `refuse_output_that_replaces_other_kind_of_file` and
  `write_key_and_export_through_symbolic_link` in `crates/vidalia/tests/cluster/output_files.rs`,
  and the unit tests of `output_file.rs` and `files.rs` in `crates/node`. No test covers a power
  loss.
- **Cost:** Any other file must be removed first. An unwritable `--proof` gives status 2 before the
  request, instead of 3 after it.
