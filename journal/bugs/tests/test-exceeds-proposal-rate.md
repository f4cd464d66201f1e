# A test opened two proposals of one operator within a second

**Finder.** A model that ran the cluster tests.

**Symptom.** In `join_after_every_founder_has_changed_its_peer_address`, one `governance propose address` exited with 1. Its output was not kept.

**Cause.** The ledger accepts [one proposal per second](../../../docs/protocol/governance.md) of each operator. Operator 0 opens all five of the test, with only
two approvals and a process restart between two of them. On real processes, a second proposal 0 or 0.5 s after the first exits with 1 and `governance_refused`, and one after 1 s succeeds.
An [earlier failure](test-proposes-outdated-roster.md) of this test was put down to an outdated roster, but a change of address does not change the roster id.

**Fix.** `Workspace::run_command` starts a proposal no earlier than 1 s after the previous one of that operator has ended. No assertion changed, and neither did the product.

**Test.** `open_consecutive_proposals_of_one_operator` in crates/vidalia/tests/cluster/consortium/addresses.rs.
