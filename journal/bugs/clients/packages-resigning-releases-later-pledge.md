# The packages signed a delayed release again for a later pledge

**Finder.** A model that tested the clients.

**Symptom.** A delayed `releaseReceipt` got `version_conflict`, was signed again, and released the pledge of
another borrower.

**Cause.** The retry took any proved version. It did not tell a stale first read from a change during the call.

**Fix.** It signs once more, and only for a version that existed when the call began. That time is the
`(f + 1)`-th largest that `n - f` operators state, less the monotonic time since. The proof of the period
before it, or else the last change of the title, dates the version. The device's clock is not used: an
error of 2 s goes unnoticed, and a pledge can be replaced faster.

**Cost.** A retry takes up to three more reads. After a stale read of a receipt that changed in the last 2 s,
it needs a title; without one, the caller gets the conflict. The rule trusts block timestamps, so a leader that
dates a block too early can hide a change made just after the start of the call.

**Test.** `test_keep_later_pledge_in_python` and `_in_javascript` in packages/end-to-end/test_version_conflicts.py.
