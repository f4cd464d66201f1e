# A read-only configuration directory prevented the first start

**Finder.** A model that attacked the fix for a changed `data_directory`.

**Symptom.** With `data/` left behind in a read-only configuration directory, the first start ended with
status 4, and `doctor` succeeded.

**Cause.** That fix made a failed removal of the initial vote log fatal.

**Fix.** The operator warns and starts without a log, as it did before. `doctor` warns if it cannot write to
that directory.

**Cost.** Such a founder abstains until a quorum of the others runs.

**Test.** `start_without_a_vote_log_if_the_initial_one_cannot_be_removed` in
crates/vidalia/tests/cluster/directories.rs fails without the fix.
