# `doctor` reported no quorum at a member that had missed a switch

**Finder.** A model that attacked the fix after which `doctor` counted no incoming operator.

**Cause.** The stopped member still remembered the new members as incoming.

**Fix.** An incoming operator counts if it is reachable.

**Test.** `count_no_incoming_operator_while_a_member_is_stopped` checks one with and without a listener.

**Cost.** Before the switch, reachable newcomers can turn a stopped member's "no quorum" into a warning.

**Undone.** A model that attacked this fix showed that cost on real processes: `doctor` exited with 0 in a halted registry. It also still
failed after a larger replacement. False health is worse than a false alarm, so the fix is removed, and the test above now requires
the failure.

**Second fix.** A stopped member's `doctor` asks the operators that it knows for their committee. If `f + 1` report the same later one, it checks that
one and warns. Before a switch nobody reports one. `find_quorum_after_a_missed_replacement` shows it, and then stops that committee's quorum.
