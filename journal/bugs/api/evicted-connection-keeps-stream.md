# An evicted connection kept its stream for ever

**Finder.** A model that tested the API.

**Symptom.** Clients completed the header of a stream while their idle connections were being evicted. Once they
held all connections, every new client hung.

**Cause.** After an eviction in the idle state, the connection waited for its request and no longer for a further
eviction.

**Fix.** It waits for both.

**Cost.** None.

**Test.** `evict_stream_whose_header_ends_after_the_eviction_of_its_idle_connection` in
crates/node/src/http/server/tests.rs fails without the fix.
