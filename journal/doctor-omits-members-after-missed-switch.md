# `doctor` reported no quorum at a member that had missed a switch

**Finder.** A model that attacked the fix after which `doctor` counted no incoming operator.

**Cause.** The stopped member still remembered the new members as incoming.

**Fix.** An incoming operator counts if it is reachable.

**Test.** `count_no_incoming_operator_while_a_member_is_stopped` checks one with and without a listener.

**Cost.** Before the switch, reachable newcomers can turn a stopped member's "no quorum" into a warning.

**Open.** A model that attacked this fix showed that cost on real processes: `doctor` exited with 0 in a halted registry. Untried: count a
newcomer only if it lists itself as a member. `report_lost_quorum_although_a_newcomer_is_reachable` is expected to fail.
