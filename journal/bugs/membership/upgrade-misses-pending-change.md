# The upgrade from 0.2.0 missed the start and the end of a change of members

**Finder.** A model that tested the operator's tools, and the list of undetectable cases.

**Symptom.** `doctor` passed while an approved newcomer was absent. An upgrade between the switch and the next committee's first signature could halt the registry.

**Cause.** The check read only `successor.public`, which covers the time from a ready switch until the local switch.

**Fix.** A directory of 0.2.0 is also refused while `committee.public` has a newcomer, or while a member's signed block is of an earlier epoch than its committee.

**Limits.** Releases before 0.2.0 are not recognized, and an approved removal shows only once its switch is ready.
`fetch_final_block_of_an_earlier_release_only_from_a_quorum_of_its_committee` still shows the halt for an upgrade that overrides the refusal.

**Test.** `refuse_release_0_2_0_with_a_newcomer_or_before_the_first_signature_of_an_epoch`. No binary of 0.2.0 was run.
