# An interrupted `governance propose` printed nothing

**Finder.** A model that tested the commands.

**Symptom.** The proposal opened, and the output was empty.

**Cause.** The governance commands handled no signal.

**Fix.** They submit as the other writes do.

**Test.** `print_result_of_an_interrupted_proposal`.

**Cost.** A signal after the acknowledgment no longer ends the wait for the listing.
