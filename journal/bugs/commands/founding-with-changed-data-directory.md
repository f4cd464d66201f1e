# A registry never started after founders changed `data_directory`

**Finder.** A model that tested the operator's tools.

**Symptom.** Two of four founders pointed `data_directory` at an empty disk after `init`. Both abstained with
`vote_log_unconfirmed`, no block committed, and `doctor` succeeded.

**Cause.** The vote log that `init` writes to `data/` is the only evidence that an operator has never voted.
It stayed behind.

**Fix.** A start looks for an unused log in `data/` beside the configuration file. It removes that log, and
creates it in `data_directory` if the operator has neither a log nor a known committee. Removing it in every
case keeps a copy from claiming, after a later loss of the disks, that the operator has never voted. `doctor`
warns if no log will be found. A marker among the secrets was rejected, because their backups would carry it.

**Cost.** None. The rules for voting are unchanged.

**Test.** `found_registry_after_data_directory_has_changed` in crates/vidalia/tests/cluster/directories.rs
times out without the fix.
