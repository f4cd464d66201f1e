# Another user's key file could name a command to run

**Finder.** A model that tested the clients.

**Symptom.** A file with mode 0644 and another owner was accepted, and its command ran.

**Cause.** The check read only the mode, although an owner can always write.

**Fix.** The owner must also be the effective user or root.

**Cost.** Root can no longer use such a file of another user.

**Test.** `count_another_owner_as_a_writer`.
