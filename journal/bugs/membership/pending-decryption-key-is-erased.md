# A member erased a decryption key whose registration then committed

**Finder.** A model that tested the core on real processes.

**Symptom.** A member with 12 secrets and a slow uplink got no share of the next epoch. One lost secrets disk then lost the group key.

**Cause.** At that limit, each new key erased another, and spared only the last pending one. The [rotation of keys](copied-decryption-key.md) introduced this.

**Fix.** Keys are erased only when the registered key has just changed, which makes every earlier registration stale.

**Test.** `keep_each_key_whose_registration_can_still_commit`.

**Cost.** The key ring exceeds the limit while no registration commits.
