# With a fast clock, the packages failed a write after a stale read

**Finder.** A model that tested the clients.

**Symptom.** With a clock 60 s fast and a stale first version, `transferReceipt` raised `stale_checkpoint`.

**Cause.** The retry checked the age of its proof against the device's clock.

**Fix.** It names the period of the conflict's acknowledgment, which replaces the age check.

**Cost.** None.

**Test.** `test_sign_again_after_stale_read_with_fast_clock_in_python` and `_in_javascript` in
packages/end-to-end/test_version_conflicts.py.
