# The packages counted removed operators toward `expired`

**Finder.** A model that tested the clients.

**Symptom.** With a registry file from before a removal, the removed operator and one faulty member made
`findRequest` return `expired` for a committed request. The finder showed it on the command line, and a
test with mock operators in both packages.

**Cause.** Any `f + 1` URLs of the file decided an answer without a proof.

**Fix.** Before a history search or a feed page, `2f + 1` operators must state the same members. Each URL of
the file that is not a member's raises the required count by one, up to `2f + 1`.

**Cost.** One more read a minute. These answers need `2f + 1` reachable operators, and a file with URLs of
proxies needs that many equal answers.

**Test.** `test_count_no_removed_operator_toward_expiry` in packages/python/tests/test_outcomes.py, and its
twin in packages/javascript/test/outcomes.test.ts.
