# A founder's backup did not rebuild after most founders had left

**Finder.** A model that tested the operator's tools.

**Symptom.** Two of four founders were replaced. A third restored the three files of the runbook, and stayed in `waiting_for_snapshot`.

**Cause.** The runbook. None of the files had the group key, so only an offer of `f + 1` founders was authentic. The node must wait then.

**Fix.** The runbook sets `group_public_key` before the backup. With an older backup, the log already names that setting. No code changed.

**Test.** `rebuild_founder_from_its_backup_after_half_of_the_founders_have_left` follows the runbook. No code changed, so it never failed.
