# `status` and `doctor` passed although the operator could not serve or rebuild

**Finder.** Models that tested the operator's tools.

**Symptom.** Both passed with an empty archive, so a move of each operator in turn lost the history. They also passed with a wrong `group_public_key` and with missing files in `retired/`.
`doctor` passed, and the node started, with 64 descriptors.

**Cause.** Each command had its own list of conditions.

**Fix.** Both fail on every entry of `list_faults`. An archive is a fault from the start until a check has read it. The node and `doctor` require 4,096 descriptors.

**Cost.** `status` fails during an outage of an archive that is in use. `check_outage` had asserted that it passes, and now asserts the failure and that signing continues.
For a stopped operator, `doctor` sees the descriptor limit of its own shell.

**Tests.** `prove_history_from_directory_and_sign_while_it_is_unmounted`, `fail_status_and_doctor_for_a_wrong_group_key`, `name_restriction_and_missing_retired_files` and
`refuse_start_and_fail_doctor_below_the_descriptor_limit`.
