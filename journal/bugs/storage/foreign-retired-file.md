# Another registry's retired receipts were served

**Finder.** A model that tested the storage.

**Symptom.** With a pilot's file of retired receipts in its directory, an operator answered with the pilot's holders.

**Cause.** A page has a checksum but does not name its registry, and only proofs compared it with the tree.

**Fix.** Every read compares each page with its root in memory. A mismatch counts as damage, so the read fails and peers replace
the file. A registry id in the header would have changed the format, which ends the rolling upgrade, and would not cover existing
files. So the operator cannot tell a foreign file from a damaged one, and does not exit.

**Cost.** Each page that is read from disk takes 255 hashes.

**Test.** `refuse_and_repair_the_file_of_another_registry` got the foreign record. The mutation of the check for stale pages now
targets this check, which also finds those.
