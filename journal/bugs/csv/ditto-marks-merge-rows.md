# Ditto marks dropped a row

**Finder.** A model that tested the CSV commands.

**Symptom.** Two rows with `"` in an ignored column were read as one.

**Cause.** The marks form a valid quoted cell with a line break.

**Fix.** A quoted cell with a line break is refused if each of its quotes could be a whole cell.

**Cost and limits.** A real note of that form is refused too.

**Test.** `refuse_ditto_marks_that_merge_rows`.
