# A leader's clock lead made the packages return a needless conflict

**Finder.** A model that attacked the fixes, on the command line.

**Symptom.** With a leader 400 ms ahead that also stated old versions, 4 of 10 consecutive commands ended with `version_conflict`.
The packages had the same comparison.

**Cause.** A change that was acknowledged before the call can be dated up to 500 ms after its start.

**Fix.** The last change may be dated that late if the one before it is not. Replacing a pledge or a holding takes two changes.
The start is also no earlier than the time of the conflict's block less the duration of the call until then.

**Cost.** A retry may take a role that the signer gained in the first 500 ms of the call, as a slow first read may. A leader that dates
only the conflict's block ahead moves the start by up to 500 ms more.

**Test.** `test_allow_one_change_for_clock_lead_of_leader` in packages/python/tests/test_outcomes.py, and its twin in
packages/javascript/test/outcomes.test.ts; `test_sign_again_when_block_times_lead_stated_time` in
packages/end-to-end/test_version_conflicts.py. The packages were not run against a leader with a wrong clock.
