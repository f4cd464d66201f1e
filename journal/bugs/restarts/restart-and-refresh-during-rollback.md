# A restart document and a resharing during a rollback halted the next upgrade

**Finder.** A model that tested the operator's tools.

**Symptom.** All operators showed `secrets_copied`, although nothing was copied.

**Cause.** A guard file that the previous release had replaced was recognized by its restart number, which each switch resets.

**Fix and test.** It is now recognized [by its age](restart-during-rollback.md). The finder's script passes.
