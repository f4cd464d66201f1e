# Review of the changed tests, limits and rules after 0.3.0

A model that wrote none of the changes read the differences from `ef1f0b38` to `b48281de`. It built and ran nothing, so no finding is reproduced. This is no outside audit.

## Changed tests

These tests asserted a bug or a replaced rule, and their replacements are as strict: totals, quantities and numbers in CSV files; votes without old terms; `status` without the archive; a neighbor's witness;
the role of an expired delegate; skipped key rotations; repeated submissions; `verify --pledgee` without a site; a suspended operator beside restarted processes; the models of cancelled acts.
Simulated reads keep their nonce and deadline. The mocks of the version read still lie on the route that clients use. Each mutation still matches its source.

| Weaker | Edit that restores it |
|---|---|
| Every test and schedule of a time reset now sends SIGUSR2 first. None ends a future time by the document alone. | In time_reset_restarts.rs, add a case that omits `adopt_wall_clocks`. |
| `check_replay` takes the expected inner requests from the execution that it checks. | Unless the fixture is of 0.3.0, assert that `get_inner_requests()` is empty. |
| `ask_sole_holder_of_history_after_a_quorum_lacks_it` no longer bounds the time of a refusal. | Assert under 5 s for the case in which all four refuse. |
| `test_return_files_that_verify_offline` checks the gateway's field `pledgee`, and no longer that of the proof. | Assert the pledgee in the output of `verify`. |
| The mutation of stale retired pages was removed, so none shows that `refuse_and_repair_a_stale…` can fail. | Restore it, with the edit of accept-foreign-retired-page.toml as a second one. |
| `review_deals_as_the_ledger_executes_them`, a new test, dropped `unknown_account` from its required outcomes when no seed gave it. | Add a deal that gives it, and require it again. |

## Limits

A limit needs a failed attempt, more than `f` faulty members, the inputs of a harmless case, or an outside service.

| Limit | Verdict |
|---|---|
| All of [the limits without a fix](../../decisions/limits-without-a-fix.md) | Hold. |
| [A local escrow, a copied secret, an abandoned proposal](../../decisions/limits-of-keys-and-proposals.md) | Hold. |
| The slow scan of an archive | **Open.** Nothing limits how many members prune, so the holders can be `f` or fewer. A read tells damage from an intact object. |
| [An absent operator and an abandoned block](../../decisions/limits-of-recovery.md) | Holds by equal inputs. The count does not: one false `signed_height` makes a draft declare a loss, and endorsers then give up certified blocks. |
| The other limits of recovery | Hold. |
| [Repeated receipt numbers](../../decisions/unique-receipt-numbers.md) | Holds, because the terms are opaque and only the site can issue. The memory estimate is no attempt. |
| [One site takes the reserves of the system table](../../decisions/system-table-limits.md) | **Open.** It needs no faulty member, execution sees which site opens an account, and nothing was attempted. A withdrawal can fail. |
| A faulty lane bypasses those limits under protocol version 4 | **Open** until version 5 is active. It needs one member. |
| [An unmounted state directory of the gateway](../clients/unmounted-gateway-state.md) | **Open.** The entry names a remedy that needs no outside service, and it was not attempted. |
| [An offline check misses a pledgee's lock](../clients/locked-pledge-passes-as-collateral.md) | **Open.** The state has the lock, and only the proof omits it. A pledgee can deceive a third party. |
| [Ended suspensions](../clients/suspension-between-polls.md): several count as one, and `pollAccountChanges` reports none | **Open.** Both are costs of the chosen format, without an argument. |

## Rules of voting, signing and restarts

The models in crates/guard/tests and crates/consensus/tests/model did not change.

| Rule | Attempt to construct a fork or a loss | Models |
|---|---|---|
| `select_vote_state` trusts a returned log | Sound if the witness has a round. **After a reboot and a start without data it has round 0, so any older log passes** and clears `is_vote_log_incomplete`. If the administrator has confirmed the operator before that restore, only the probe prevents a second vote. This already happened within one view, and now also across views. A fork needs over `f` such or Byzantine members. | The witness model calls it only with an empty log, so the new case never returns a logged vote. |
| No final vote or handover without the next share | It only removes votes, and no fork was found. In a change of members, a leaving member counts toward the quorum and a newcomer cannot refuse, so over `f` lost keys can still lose the group key unless a withdrawal executes first. | None has `lacks_next_share` or `WithdrawReport`. The cancellation model runs `Governance` and the bound on the height, but only for a change of members. |
| No vote without all terms | It only removes votes; nothing was found. | None. A unit test and the simulator run it. |
| A draft keeps certified blocks that a report has signed | Sound with true reports. **A false `recorded_hash` can select an uncommitted base in the next period.** Unconfirmed endorsers accept it, so a lost checkpoint of the period before is missing from `excluded_periods`. That period is not signed again. A faulty drafter could already do this. | None calls `draft_restart` or `StoppedOperator`. The restart model runs `covers_lost_block`, and no endorser there forgets its signed block. |
| A restored member makes no claim about a snapshot | No fork was found. A quorum without claims accepts a lost snapshot even if no member claims it, so that needs over `f` wiped or restored members and no faulty one. Their signed blocks should then halt them. | None runs `read_state_claim` or the count of claims. |

## What was done

| Finding | Result |
|---|---|
| The six weaker tests | Restored as described. The time reset is `end_future_block_time_by_the_document_alone`. |
| Any older log passes a witness of round 0 | [Fixed](../restarts/start-without-the-data-volume.md), and the witness model has the step. |
| A false `recorded_hash` | [Fixed](../restarts/restart-drops-certified-block.md) in the draft. No model runs `draft_restart`. |
| A quorum without claims | [Fixed](../restarts/restored-operators-refuse-only-snapshot.md). |
| Lost keys in a change of members | [Open](../../decisions/lost-ceremony-keys.md), with an expected-to-fail test. |

## The later changes

A further model that wrote none of them read the tests that changed in 6a50054d..aa8cb63f, and ran none.

| Change | Was the old test wrong? | Is the new one as strict? |
|---|---|---|
| `sign_on_time_in_ten_seeds_…` replaced by `limit_late_periods_in_thirty_seeds_…` | Its assertion was right, but it contradicted a listed open bug and passed by the choice of seeds. | **No: it is a relaxation, and should be reported as one.** It accepts one lag of up to 3,100 ms, a tolerance chosen after seed 45 gave 3,035 ms. Three times the runs make it more sensitive only above about 2% of late runs. Acceptable, since the 3 of 800 late runs are no more than in 0.3.0, the journal says so, and the expected failure keeps the exact bound. Its failure message no longer names the seed. |
| The simulated flood (`byzantine/lanes.rs`) | The test was right; the fault forked its own lane, which was not its purpose. | Yes. Seeds and limits are unchanged, and the flood is stronger. Forks have their own test. The floods of `Framing` (`is_flood`, but not in `FLOODS`) lack the change, and can presumably still close their own lane. |
| `draft_a_locked_sale_only_at_the_checked_version` | Yes. It required both `v` and `v + 2` to pass, which admits a stale version. | Stricter: one of six versions passes, among them both at a distance of 2. It breaks callers that added 2, which CHANGELOG.md lists. No case has two steps on one receipt. |
| The upgrade test removes `cosigners` | Outdated: no release recorded that field. | Yes, for every recorded field. Nothing checks the `cosigners` derived from blocks of 0.3.0; only `delegates.rs` checks new ones. |
| Version 5 in `export_version_proposals_disk_and_memory`; `created` in the repeated submission | Outdated; the second had required the omission that was a bug. | Yes; the second is stricter. |
| Fixture `restart/report.json` | Outdated: the format has three more fields. | Yes. The old file is kept as `restart-0.3.0/report.json`, and must give the same document. |
| `stored_data.rs`, `predictions/`, `failover/main.rs`, `test_return_files_that_verify_offline`, the witness model, `mock.rs`, `drop_final_proposal` | No. | Only additions or moved code. |
