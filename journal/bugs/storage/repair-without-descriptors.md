# A repair dropped intact pages when descriptors ran out

**Finder.** A model that read the code.

**Symptom.** If opening the file failed with EMFILE during a repair, the received pages alone replaced it. A read with that error
also marked an intact file as damaged.

**Cause.** Both took "cannot be read now" for "damaged".

**Fix.** Only corruption marks a file or empties its salvage. A read then answers `not_ready`, and the repair waits for the next
response.

**Cost.** None.

**Test.** `keep_intact_pages_while_descriptors_are_exhausted` lost nine tenths of the file.
