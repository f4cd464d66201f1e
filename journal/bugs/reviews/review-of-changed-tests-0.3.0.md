# Review of the tests that changed after 0.2.0

A model that wrote none of the changes read the differences in tests, checkers, schedules, mutations and guarantees from `d3630c21` to `1bc6334e`.
It also compared the test names of both commits, and undid doubtful edits to see what they had been for. Tests of deleted files were judged by their names and replacements.

## Coverage that was lost, and is restored

| Deleted or changed | Behavior that still needs a test | Now |
|---|---|---|
| `activate_version_2_under_load_with_one_member_offline` | The lag of an activation under load with a member absent, and its catch-up. The successor has no load, and the rolling upgrade had every member online. | `rolling_upgrade.py` stops one operator before the last approval. One run: 22,500 commits, no unknown outcome, a lag of at most 309 ms. |
| `ignore_halt_proofs_with_an_altered_period_or_state` | A peer's forged group signature. Nothing tested the committee proof of the probe. | `ignore_committee_proof_with_an_altered_epoch`, which fails without the signature check |
| Two tests of halt proofs after a reset of the block time | A reset from earlier protocol versions, and a slow replay in a later epoch | Both are back, without the proofs. |
| `take_unapproved_snapshot_although_many_newcomers_are_listed` | The same | It is back, and passes. |
| The absence of a holder of lost blocks grew from 60 s to 120 s | The halt after 60 s, which now precedes the snapshot | Both are tested. |

## A fix that was incomplete

`release_pledge_of_the_current_period_without_an_index_and_a_quorum` became a passing test, but gained a wait until both reachable members have the pledge.
With its original trigger, ten releases directly after their pledges, one of three runs got a `version_conflict` on a loaded machine. By reading, a member that has not yet
executed the pledge leaves only `f` reports of it. The rejection changes nothing. `release_new_pledge_without_a_quorum_while_a_reachable_member_lags` is the expected failure.

## Guarantees

- One memory snapshot or false confirmation had become a breach of the assumptions. It only makes that operator faulty.
- Lost data with intact secrets had come to need the absence of Byzantine members. Only restored secrets need that.
- Catch-up now needs a quorum, which the page did not say.

Each case that moved to the assumptions has its argument and a test of the behavior. Unattended recovery from a reboot of all is given up by design.

## Accepted

| Change | Reason |
|---|---|
| `Setup::with_fixed_leaders` | It keeps the input of 0.2.0, and runs version 4. Both delays under the new order are expected failures. In one, three faulty leaders follow each other at timeouts of 9.6 to 19.2 s, and signing resumes after 44.3 s instead of 40. |
| Longer timeouts of mock clients | They check results. With the 15 old values, the 112 tests of those files had the same results twice, at a load average above 60. |
| The checker skips proofs of excluded periods from Byzantine operators | No promise covers them. The 141 tests of `serving` do not need the exemption; the seeds were not run without it. |
| Administrators in the simulator confirm `f + 1` members | That is the procedure. They confirm no rolled-back disk, and the others must be confirmed by peers. |
| Schedules upgrade only after every honest member has the last switch | This made seed 1000700419 pass, and fixes nothing. It follows the changed procedure, and the old trigger remains as an expected failure, which the known issues must list. |
| 1 s of load in `download_no_snapshot_that_is_larger_than_the_missing_blocks` | Without it the expected failure no longer shows. |
| A barrier in the rebuild tests, virtual clocks in client tests, four tests for 100 partition seeds | The same sizes and seeds, and equal or stricter bounds. |
| The phases of CI | The two nextest profiles are complements, and ignored tests and doc tests still run. |
| Mutations | Each of 0.2.0 remains, or has a successor for the rule that replaced it. They were only checked to apply. |
| Tests of file times, peer versions, approvals of version 2, `successor.public` and the dating of pledges by proofs | The mechanisms are gone, and the replacements assert the outcome. |

Two restarts need more from administrators than before, and their tests say so. Endorsers that saw a withheld final commit must apply the document,
and a member that has signed the handover makes a second document necessary.
