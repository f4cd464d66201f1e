# Another operator's file in a shared escrow failed `escrow restore`

**Finder.** A model that read the code.

**Symptom.** One file that could not be opened, or had a later format, ended the restore of every operator in that directory.

**Cause.** The restore read all files.

**Fix.** It reads only those whose name starts with its operator's id, so a copy must keep the names. `escrow check` still reads all.

**Test.** `restore_beside_an_unreadable_file_of_another_operator`.
