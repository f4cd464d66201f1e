# A mirror and a gateway kept calling replaced operators

**Finder.** A model that tested changes of members.

**Symptom.** After all operators were replaced, both services failed until a restart, although their registry file had the new URLs.

**Cause.** They read the file only at their start.

**Fix.** They read it every second. If it has the same group key and other URLs, the service ends its open calls and tasks, and starts again in the same process at the same address. It logs and ignores an invalid file.
Replacing the list inside a running client would invalidate the operator indexes of its open calls.

**Cost.** After such a change, connections are refused while the open calls end, and a mirror loses its cache and counters.

**Test.** `test_follow_changed_urls_of_registry_file`. The mirror runs the same function.
