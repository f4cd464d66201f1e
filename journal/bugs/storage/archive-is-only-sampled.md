# The archive was only sampled for damage

**Finder.** archive.md records it, from reading.

**Symptom.** No time bounded the discovery of a damaged object, and archived checkpoints were never read.

**Cause.** The operator read one random block every 10 s, while 100 were added.

**Fix.** From a random start it reads the heights in order, with their checkpoints: 640 or 1 MiB of payloads every
10 s. It stays at a height that is unavailable, and `doctor` shows that error.

**Cost.** By calculation about 10 GB of reads a day. A pass over one peak day takes five weeks, so the copies of
other operators remain the protection of a large archive.

**Test.** `find_each_missing_object_in_one_pass_that_waits_for_an_outage` in crates/storage/tests/log_archive.rs. It
calls the new function, so it did not run before the fix.

**Open.** A peak day adds 43 MB between two checks of 1 MiB, so no time bounds a pass. Any fixed rate falls behind an archive that keeps growing.
`check_the_archived_bytes_of_ten_peak_seconds_in_one_step` is expected to fail.
