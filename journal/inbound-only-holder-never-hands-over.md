# A removed operator that cannot dial hands over no history

**Finder.** A model that tested the transport's fixes on real processes.

**Symptom.** The only holder of old history could be dialed, but could not dial. It was offline during its replacement. After its start it stayed
in the old epoch, and the members answered 404 for its blocks.

**Cause.** A member dials a former one only with a queued frame, and queues only replies for it.

**Not fixed.** No fix was built. Members could dial former ones at a low rate while their history has a gap. That adds dials to old
addresses that may have new owners, and the last added dials [caused a crash](dials-exhaust-descriptors.md).

**Test.** `receive_request_of_former_member_that_cannot_dial` is expected to fail.
