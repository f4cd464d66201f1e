# What execution does in a ceremony

## Problem

Governance runs on the execution thread, between transfers. A period is late after a stall of about a second, and any of 33 faulty operators can put signed requests into its own lane at the lane's full rate. The expensive steps are verifying a dealing, combining a quorum of them, proofs of possession, checkpoint signatures, and hashing 7 MB of dealings.

## Measurements

`cargo run --release -p vidalia-governance --features testing --example execution_cost`: 100 operators, one core of a 32-core machine with a load average of 28, median of 9.

| Step | Time |
|---|---|
| All operations of one ceremony (67 dealings, 33 approval batches, 100 reports) | 12.2 ms |
| Hash the state after a change (first leaf 167 KB; all 68 leaves 7.3 MB) | 130 us |
| Clone the state for readers | 2.9 us |
| Finish an idle block | 0.6 us |
| Register an encryption key | 333 us |
| Open a proposal with 33 new operators | 65 us |
| All 67 approvals of it, with the 33 proofs of possession | 65 ms |
| Validate a genesis | 183 ms |

## Decisions

**Reports carry the whole public sharing.** Three options were weighed on paper. Combining the dealings in execution stalls every operator in the same block. A report with only a hash and the group key is small, but then the public shares are not in the state: a restarted operator would combine 67 dealings before it could check a signature share, and so would every verifier of a resharing. A report with all public shares has 9.7 KB, a tenth of a dealing, and equal reports are stored once. With it the keys of an epoch are ready at the switch and after a restart with no curve arithmetic but one check of the own share.

**Proofs of possession are verified at the quorum.** Verified when a proposal opens, 33 identities would cost 65 ms instead of 65 us, and each faulty operator could demand that repeatedly. Now only a quorum can. The approval that completes the quorum closes the proposal even if a proof fails; if it were rejected, the last approver could repeat it and pay nothing. The CLI verifies the proofs before it proposes or approves, so an honest quorum does not get that far.

**A rejected request can change the state.** The first design was strictly all or nothing. But then a rate limit counts only successes, and an invalid key costs 333 us without limit. A limit per block that is not in the state would still allow 33 x 333 us in each 100 ms block. So the limit of one attempt per second is charged before the check and stays charged: 33 operators can use at most 11 ms per second for keys. A seeded mutation test asserts that a rejection changes nothing else.

**Large values are leaves of their own, named by hash.** The first leaf refers to them, so a change rehashes 167 KB and not 7.3 MB.

## Limiting forced resharings

An operator that lost its share needs a resharing, and nobody can check the claim. A fixed cooldown per operator fails on arithmetic: with one request a day each, and each ceremony held open for its one-hour deadline, 33 operators keep a ceremony running all the time. The delay is therefore measured from the start of the epoch and grows fourfold with each request of the same operator, until it passes the refresh interval. A scheduled refresh forgives one request.

A lost key does not restart a running ceremony: the operator reports nothing, the deadline passes, and it asks in the next epoch. That alone would hang if more than `f` recipients lost their keys. So a replaced key does restart a ceremony that has no agreement after a timeout, and the timeout doubles with each attempt.
