# `doctor` counted removed operators as unreachable peers

**Finder.** A model that tested the operator's tools.

**Symptom.** At a stopped newcomer, `doctor` reported "no quorum: 3 of 5 reachable", although every other member ran.

**Cause.** It added all `peers.identity_files` to the remembered peers, also those of operators that had left since.

**Fix.** It omits the former peers of `committee.public`. There is no cost.

**Test.** `count_no_removed_operator_whose_identity_file_is_configured` failed before the fix.
