# `doctor` reported no quorum at a member that had missed a switch

**Finder.** A model that attacked the fix after which `doctor` counted no incoming operator.

**Cause.** The stopped member still remembered the new members as incoming.

**Fix.** An incoming operator counts if it is reachable.

**Test.** `count_no_incoming_operator_while_a_member_is_stopped` checks one with and without a listener.

**Cost.** Before the switch, reachable newcomers can turn a stopped member's "no quorum" into a warning.

**Undone.** A model that attacked this fix showed that cost on real processes: `doctor` exited with 0 in a halted registry. It also still
failed after a larger replacement. False health is worse than a false alarm, so the fix is removed, and the test above now requires
the failure. Untried: ask each newcomer for its committee. `find_quorum_after_a_missed_replacement` is expected to fail.
