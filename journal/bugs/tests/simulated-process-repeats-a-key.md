# A simulated process generated a key of the founding again

**Finder.** The test suite, after a change of flow control had altered the order of events.

**Symptom.** In `replace_stopped_member_although_another_has_lost_its_key`, a member registered a new key and then its earlier one. Restoring its secrets then lost nothing, and the test's set-up timed out.

**Cause.** The founding runs with seed 0, and so did the test. We infer that both processes drew the same entropy. A node uses the system's.

**Fix.** The test uses seed 1, with which it passes. Other tests with seed 0 can meet the same repetition; another seed for the founding would change every trace.
