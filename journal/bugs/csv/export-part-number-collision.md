# An export did not import if the number of a part was in use

**Finder.** A model that tested the clients.

**Symptom.** A site had `A-17/2` and a split `A-17`. The import called two different receipts the same number.

**Cause.** Parts were numbered without regard to the file's other rows.

**Fix.** A part skips the numbers that the file states.

**Test.** `give_no_part_a_number_that_the_file_has`.
