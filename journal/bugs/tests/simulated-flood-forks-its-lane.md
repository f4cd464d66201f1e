# A simulated flood forked its own lane by accident

**Finder.** `serve_honest_lanes_during_a_flood`, once protocol version 5 had changed its trace.

**Symptom.** 190 requests of the flood were ordered, where the test requires over 200. Fifteen other runs had 301 to 318.

**Cause.** The simulator. The faulty operator's replica cut a batch with a sequence that its flood had used. The others took that for an equivocation and closed the lane, which halved the flood.

**Fix.** The flooding operator sends the flood's batch in place of such a batch. The test's seeds and limits are unchanged.
