# Two spellings of one URL counted as two operators

**Symptom.** The Rust client accepted a registry file with `http://a` and `http://A:80`, and the Python client one with `HTTP://a:80`.
Signed answers count by member, but two tallies count by URL: the refusals of a write, and the senders of a committee proof. With four URLs,
one faulty operator could thus refuse a write as expired that another had accepted.

**Cause.** Rust compared the text without trailing slashes. httpx keeps a default port after a scheme in upper case.

**Fix.** Both compare the parsed URL, as JavaScript did. The ledger already compares lower-case URLs without a default port, also when it applies a proposal.

**Limits.** No client can tell that two host names reach one machine. The packages do not compare the members' own URLs: a member
whose URL reaches a faulty machine is itself faulty.

**Tests.** `refuse_invalid_operator_lists`, `test_refuse_registry_with_two_spellings_of_one_url`.
