# Eight hung calls disabled a directory archive

**Finder.** A model that read the code.

**Symptom.** After calls that never return, as on a mount that was replaced, the archive stayed unavailable until a
restart.

**Cause.** A call that times out keeps its thread. There were eight, and the check of the marker took one every 4 s.

**Fix.** There are up to 512 threads. While the last call hangs, the next waits a sixteenth of the time since the
first, which allows fewer than 300 in a year.

**Cost.** If the last call never returns, an outage lasts up to 7% longer.

**Test.** `use_directory_again_although_earlier_calls_never_return` in crates/node/src/archive/store/tests.rs fails
without the fix.
