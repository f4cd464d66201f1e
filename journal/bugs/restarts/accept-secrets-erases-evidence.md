# `restart accept-secrets` accepted a proven rollback

**Finder.** A model that reviewed the command.

**Symptom.** It succeeded although `last-write.public` named a later block than the guard file, and overwrote that record.

**Cause.** It did not read the record.

**Fix.** It fails, and names both heights.

**Test.** `refuse_to_accept_a_guard_file_below_the_last_write`.
