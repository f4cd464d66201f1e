# Two stalled ceremonies had no timeout

**Finder.** A model that read the rules of version 5.

**Symptom.** With one of four members down, another withdrew its report and registered no key, as after `escrow restore`. The attempt never ended.
A change of members also never restarted for a replaced key while a member with a high `recovery_count` had requested a resharing.

**Cause.** Only a replaced key started the timeout, although a withdrawal is final. And the timeout yielded to any pending interruption, even one that is due in 45 days.

**Fix.** A withdrawal counts as a lost key, as it already did for a ready switch. The timeout yields only to an interruption whose request is due by the attempt's 10 minutes.

**Cost.** None for honest members. A faulty one could already start that timeout with a new key.

**Tests.** `restart_attempt_after_a_withdrawal_without_a_new_key` and `restart_roster_change_for_a_new_key_despite_a_request_that_is_not_due` failed before the fix.
