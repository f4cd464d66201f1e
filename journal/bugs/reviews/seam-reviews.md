# Reviews of the seams

Each review is by a model that did not write the code. None is an outside audit. [open-seams.md](open-seams.md) has what became of the open lists of all reviews.

## Keys and authority

The review traced identities, proposals, approvals, registrations, dealings, reports, shares and version approvals to their consumers, under both protocol versions. It found no way for `f` operators to take or lose the group key, to obtain a wrong signature, or to stop signing through the protocol. It found two ways to postpone a removal, and one response whose size faulty members control.

### Findings

| Finding | Evidence before the fix | Fix and test |
|---|---|---|
| A member that alone holds old history postponed its own removal. Recipients withhold their reports during a backfill, and each full page restarted the timeout. | With one page in 20 s, the removal took 241 s after 300 s of history, and 759 s after 900 s (simulated, 5 operators). A first attempt that dropped requests showed only 37 to 53 s; the holder has to answer that it lacks the page. | A gap that a quorum lacks has one deadline for the report. `remove_member_that_alone_holds_old_history_and_sends_it_slowly`, `remove_member_that_sends_the_higher_of_two_gaps_slowly` |
| Under version 1, one member blocked every membership change, its own removal included, by keeping a removal proposal open. The commands took it for a concurrent change. | `governance propose` exited with 2. Only the activation of version 2 helped. | A proposal whose approvers may all be faulty, before and after the change, is no conflict: with `f` more approvals it is still below both quorums. `remove_member_despite_its_own_open_removal_under_version_1` |
| Faulty members grew `/v1/governance`, which anyone may call and which each call builds anew. | 40,765,767 bytes with 33 of 100. By calculation, 200 unread responses fill an 8 GiB operator; that was not run. | The summary lists the smallest proposals up to 192 KiB, and any other on request. `bound_summary_and_list_every_proposal_on_request` |

A cache of the summary was rejected, because faulty members can change it in every block and slow readers would keep each copy. A limit in execution was rejected, because it cannot apply under version 1 and must admit the replacement of a whole committee.

### Suspicions that a test did not confirm

The tests are in `crates/simulator/tests/keys.rs`, with 4 members.

| Suspicion | Result |
|---|---|
| A faulty member completes the quorum of reports and stops at the switch, with the removed member, while an honest member or newcomer has neither state nor share. | The absent operator syncs from the halted registry, votes, decrypts and signs. That holds under both versions, with and without a recent snapshot, and after a restart of the others. Decryption needs a current block, but votes need no share. |
| The faulty member first forces two more resharings. | Each addresses the newcomer's first key again. It signs, with and without pruning. |
| The leader shows the final commit only to the member that it removes, or only to a newcomer, and stops. | The others fetch it from that operator, also after its restart. |

### Suspicions dismissed by reading

| Suspicion | Reason |
|---|---|
| Removed members may propose while at most `f` members stay. | A proposal does nothing without a quorum, which includes `f + 1` honest members, and it cannot displace another member's proposal. |
| Large proposals make a snapshot chunk too large to send. | A chunk has 16 leaves, so about 3 MiB, and a message may have 16 MiB. |
| A backfill source plants a root that is later signed on request. | The next block's record fixes each root, and is proved by the blocks tree or by `f + 1` members. |
| A share proof reuses a nonce, or a dealing or version approval is replayed. | The nonce follows from the secret and the message. Dealings and version approvals name the registry and the epoch. |
| A replayed or stale state erases a secret. | Erasure uses only facts that no later state reverses. |

### Changed tests

Five existing tests changed with the fixes of [key-authority.md](../../decisions/key-authority.md) and [epoch-secrets.md](../../decisions/epoch-secrets.md). `discard_approvals_of_departed_members` had stopped covering version 1, and now covers both. The other four are as strict as before for the behavior that remains; the bound on forced resharings is unchanged under version 1 and follows the shorter deadline under version 2.

### Open

- A sole holder that sends a full page every second causes no survey, so its gap gets no deadline. The removal then waits for a backfill of at least 256 blocks or 1 MiB a second.
- While `f` recipients withhold their reports, a removal waits for the backfill of every honest one, and so does a lost share during that ceremony.
- A faulty newcomer delays a removal by `switch_deadline_ms`.
- Faulty members can complete an abandoned `address` or `refresh` proposal that has `f + 1` honest approvals, until it expires or they are withdrawn.

## Keys and authority, second review

Another model traced the same values after the fixes above, and also the share search, the dealing equations, identity points, parameter changes, the last-signed-block record and the clock policy. It found no way for `f` operators alone to take or lose the group key, to obtain a wrong signature, or to stop signing. It found one halt that also needs a bad time source.

### Findings

| Finding | Evidence before the fix | Fix and test |
|---|---|---|
| After a time source had stepped every clock, one honest restart let `f` faulty members move everyone's protocol time. The restarted operator adopts its wall clock, and was the one honest member among `f + 1` matching reports. Block time never decreases, so the registry halts once the clocks are corrected. | With 4 operators and a step of one day, the group signed a period 86,399 s in the future. | A current block or SIGUSR2 confirms an operator's time, and a confirmed time is replaced only by confirmed ones. `sign_true_periods_when_faulty_peer_confirms_the_wrong_clock_of_a_restarted_one` |
| Faulty members could revert a quorum's decision. They withhold their approvals from a proposal, wait until another has set the same value, and then complete the first. | One of 4 restored an operator's old address. The same held for parameters and site limits, by reading. One wrong address stops nothing, because either side dials. | From version 2, an applied proposal closes those that it supersedes. `close_open_proposals_for_a_value_that_a_quorum_has_set` |

Two other clock rules were rejected. If a restarted operator stays silent only while commits contradict its time, the faulty members stop voting, because it cannot vote either. If an unconfirmed operator never answers, a registry whose operators all boot after an outage, over a third with wrong clocks, needs administrators; `adopt_corrected_clocks_after_a_restart_of_all_operators` covers that case.

### Suspicions that a test did not confirm

| Suspicion | Result |
|---|---|
| A valid but extreme parameter overflows, allocates without bound or prevents its own correction. | With 3 of 4 running, signing and the next change continue after each of 14 changes. `correct_each_extreme_parameter_with_exactly_a_quorum`. Repeated halving of the timeout or the rate was not run. |
| `is_preempted` in the backfill is redundant. | Without it, `remove_member_that_alternates_full_and_short_pages_of_the_higher_gap` times out. A first version of that test passed either way, because the quorum's denials arrived before the holder's claim. |

### Suspicions dismissed by reading

| Suspicion | Reason |
|---|---|
| Identity, equal or opposite points break a sum, a batch inversion or a pairing. | `blst` 0.3.17 masks the identity in batch inversions, the wrapper drops such pairs, and `crates/crypto/tests/curve.rs` sums such points on both sides of the switch to Pippenger's method. |
| Colluders frame an honest share in the syndrome search. | The weights are secret, and each combination is verified. |
| Errors cancel between the equations of a dealing. | Each has its own power of a challenge that covers the statement and both proofs. Decryption clears the cofactor as verification does. |
| The last-signed-block record prevents every vote after a power loss. | It names a committed block, so `f + 1` honest voters durably hold a certificate of at least its round, and each quorum includes one of them. |
| Former members forge the removal of an operator with an old data disk, which then erases its current share. | `committee.public` names a later epoch, so the operator ignores that committee's consensus messages and requires a known block. |

### Open

- A sole holder that sends a full page every second still has no deadline. A survey that ignores progress would give it one, but cannot tell it from honest founders whose removal follows a fourfold growth of the committee, and would lose their history. A higher minimum rate only moves the threshold. The holder gains time only by handing over the history, and remains one of `f`.
- A lost share still waits for a removal's backfill. If a request for a resharing ended that wait, one faulty member could make the registry lose history. The checkpoint backfill has no deadline either.
- An abandoned proposal that nothing has superseded can still be completed. Under version 1, so can a superseded one.
- Operators that restart with a wrong clock count as faulty until it is corrected. If they and the faulty members are a quorum, they sign future periods.
