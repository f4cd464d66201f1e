# `rotate-key` hid the deletion of delegates, and its repetition failed

**Finder.** A model that tested the commands of clerks and traders.

**Symptom.** Nothing said that the clerks' keys were gone. After a lost answer, the same command gave `wrong_key`.

**Cause.** The command reported only its own request, which the replaced key can no longer sign.

**Fix.** It lists the deleted delegates in a warning. If a proof shows the requested keys and the old key cannot sign, it succeeds without a request.

**Cost.** One more proof.

**Test.** `report_deleted_delegates_and_repeat_a_rotation`.
