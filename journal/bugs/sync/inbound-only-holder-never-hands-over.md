# A removed operator that cannot dial hands over no history

**Finder.** A model that tested the transport's fixes on real processes.

**Symptom.** The only holder of old history could be dialed, but could not dial. It was offline during its replacement. After its start it stayed
in the old epoch, and the members answered 404 for its blocks.

**Cause.** A member dials a former one only with a queued frame, and queues only replies for it.

**Fix.** Members also dial former ones without a frame. The interval is 2 s times their number, with jitter, so their sockets stay few: the last added dials [caused a crash](../consensus/dials-exhaust-descriptors.md).

**Test.** `receive_request_of_former_member_that_cannot_dial`. In a rerun on real processes, the operator learned of its removal, and every member got its block.

**Cost.** Old addresses keep getting connection attempts, also if they have new owners. With 100 former members, such an operator waits up to 5 minutes for its connections.
