# `doctor` counted approved newcomers toward the quorum

**Finder.** A model that tested the operator's tools.

**Symptom.** At a stopped member, it reported "no quorum: 3 of 5 reachable", although every other member ran.

**Cause.** The remembered peers include incoming operators.

**Fix.** It omits those that the remembered committee lacks.

**Test.** `count_no_incoming_operator_while_a_member_is_stopped`.
