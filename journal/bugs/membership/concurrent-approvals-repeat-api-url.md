# Concurrent approvals give two members one API URL

**Finder.** A model that tested the operator's commands on real processes.

**Symptom.** Two `address` proposals with one URL were both applied, and clients refused the next registry file.

**Cause.** Only the command checks the URL, on the state before its submission.

**Fix.** From protocol version 4 the ledger refuses the second change. It ignores case, trailing slashes and a default port, and uses no URL
library, whose result could differ between releases. The command still compares parsed URLs, so only concurrent proposals with exotic spellings of
one host, such as `127.1`, remain undetected. `refuse_second_approval_of_one_api_url` is the test.
