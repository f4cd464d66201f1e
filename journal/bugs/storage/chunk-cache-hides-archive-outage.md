# A member claimed to retain history during an outage of its archive

**Finder.** A model that reviewed the [handover](../membership/removed-operator-hands-over-history.md), by reading. A model that tested the operator's tools then lost history by it on real processes.

**Symptom.** A member whose archive had failed still confirmed a handover, after which the removed holder may delete its data.

**Cause.** The claim read the lowest block, and an earlier read had left that block in the cache of chunks. That block can also be a
local one below archived ones.

**Fix.** `LogReader::probe_archive` closes the lowest archived segment of the range and reads it again.

**Cost.** About five requests to the archive for each claim. Other objects are still checked only by the periodic read of the archive.

**Test.** `claim_to_retain_no_blocks_of_an_unavailable_archive` now also has an outage after a successful read, and fails without the fix.
