# `doctor` succeeded in a halted registry

**Finder.** A model that attacked the fix for [a missed switch](doctor-omits-members-after-missed-switch.md), which
caused the bug.

**Symptom.** Two of four members had stopped before a switch, and three newcomers ran. At a third, stopped member,
`doctor` only warned "4 of 6 reachable".

**Cause.** It counted each incoming operator that accepted a connection.

**Fix.** That fix was undone.

**Cost.** The false alarm after a missed switch returned.

**Test.** `count_no_incoming_operator_while_a_member_is_stopped`.
