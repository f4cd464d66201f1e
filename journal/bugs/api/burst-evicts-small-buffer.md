# A burst of large frames closed an honest connection

Found by a model that calculated the resources of faulty peers.

**Symptom.** In a unit test, 33 idle links filled the memory budget at once. The first link to lose its connection was one
that had carried batches before and held 300 bytes.

**Cause.** Links were ranked by their average alone, however little an eviction released.

**Fix.** A link that holds at most half of an equal share is no candidate. Such links together hold at most half of the
budget, so the limit still holds. With a whole share, faulty peers could stay just below it and leave a large honest frame as
the only candidate.

**Test.** `keep_small_buffer_when_idle_links_fill_the_budget_at_once` fails without the fix.
`keep_largest_frame_while_many_links_stay_just_below_an_equal_share` covers the whole share.

**Cost.** None.

**Not fixed.** Faulty peers can still hold the whole budget while honest ones need none of it:
`leave_half_of_the_memory_budget_to_the_honest_peers` is expected to fail. A limit for each peer must admit one largest
frame, and 33 of those exceed the budget. Smaller frames need a new peer protocol.

**Attempt.** Links that had held a buffer for 1 s shared half of the budget. That test passed. But 23 modelled links that completed a frame every 0.95 s
still held at least 84 of 96 MiB without any eviction, and one of two honest bulk links with full queues lost its connection after 2 s. Three other tests failed.
An unfinished frame looks the same from a faulty peer as from a slow honest one.
