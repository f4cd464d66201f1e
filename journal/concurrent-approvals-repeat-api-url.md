# Concurrent approvals give two members one API URL

**Finder.** A model that tested the operator's commands on real processes.

**Symptom.** Two `address` proposals with one URL were both applied, and clients refused the next registry file.

**Cause.** Only the command checks the URL, on the state before its submission.

**Not fixed,** and not attempted. The ledger would have to refuse the second change, which makes the normalization of URLs part of execution. Another
proposal corrects the mistake. `refuse_second_approval_of_one_api_url` is expected to fail.
