# Hung reads of history blocked the writes of secrets

**Finder.** A model that tested failing disks on real processes.

**Symptom.** After a switch, the old share stayed on a healthy disk and the new one only in memory.

**Cause.** Those reads held every thread of the queue that also wrote the secrets.

**Fix.** The secrets directory has its own queue.

**Test.** The cluster of the ceremony's tests asserts that no job uses the queue of those reads.

**Cost.** One more thread.
