# A test proposed a change for an outdated roster

**Finder.** A model that ran the cluster tests on a busy machine.

**Symptom.** In `join_after_every_founder_has_changed_its_peer_address`, one proposal got `governance_refused`. Twelve
further runs passed.

**Cause.** By reading: the test proposed at one operator as soon as another had applied the previous change.
`/v1/governance` gives the last state that an operator knows, so the proposal can name the former roster.

**Fix.** The harness waits until the approvers list the same roster. No assertion changed, and neither did the product:
the refusal is true, and the command can be repeated.
