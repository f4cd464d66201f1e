# Reviews of the seams

Each review is by a model that did not write the code. None is an outside audit.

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

Five existing tests changed with the fixes of [key-authority.md](key-authority.md) and [epoch-secrets.md](epoch-secrets.md). `discard_approvals_of_departed_members` had stopped covering version 1, and now covers both. The other four are as strict as before for the behavior that remains; the bound on forced resharings is unchanged under version 1 and follows the shorter deadline under version 2.

### Open

- A sole holder that sends a full page every second causes no survey, so its gap gets no deadline. The removal then waits for a backfill of at least 256 blocks or 1 MiB a second.
- While `f` recipients withhold their reports, a removal waits for the backfill of every honest one, and so does a lost share during that ceremony.
- A faulty newcomer delays a removal by `switch_deadline_ms`.
- Faulty members can complete an abandoned `address` or `refresh` proposal that has `f + 1` honest approvals, until it expires or they are withdrawn.
