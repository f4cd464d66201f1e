# Other URLs for the same operators raised the agreement in the packages

**Finder.** A model that attacked the fixes, on the command line.

**Symptom.** With mock operators that the registry file names under other URLs than the members state, an answer of `f + 1` no
longer sufficed, and the error did not name the file.

**Cause.** The fix for outdated registry files counted each such URL as a removed operator.

**Fix.** If no URL of the file is a member's, its entries are matched by `id`. An error names a raised count.

**Cost.** A file with other URLs and without ids still needs `2f + 1` equal answers.

**Test.** `test_identify_members_under_other_urls_by_id` in packages/python/tests/test_outcomes.py, and its twin in
packages/javascript/test/outcomes.test.ts.
