# A restart without a loss could hand the key to a committee without shares

**Finder.** A model check of the cancellation of a ready switch, at its first run. It was not shown on processes.

**Symptom.** A cancellation commits, and the recipients erase their shares. A document whose base is below that block declares no loss. The switch is
ready again, a final block commits, and the group key is lost.

**Cause.** Only a restart with excluded periods cleared the reports. But a loss covers only signed blocks, and the cancelling block may be empty, so that
nobody signs it or a descendant for up to a period. Recipients erase when they execute it.

**Fix.** From protocol version 3, every restart block clears the reports, also of a ceremony that is not ready.

**Test.** `crates/consensus/tests/model/cancellation.rs` votes by the production rules and executes each chain with the production governance. It has two views of three
rounds before and after one document, and one uncertified block at a time. It refutes six mutations: no limit of the final height, no lock, readiness from a certified
block, a vote before the restart block is executed, and reports that outlast a restart with or without a loss. The voter's use of its executed state is restated, and
the next committee is only a flag for erased shares. `require_new_reports_for_an_unready_switch_after_a_restart` covers the other case.

**Cost.** The recipients report once more after each restart, and the deadline for late ones starts again.

**Version 2.** A block with an approval can be lost between its commit and its signature. Released operators execute that restart block without a change, and stored chains
may hold one, so clearing the reports there would change their roots. A [voting rule](loss-undoes-version-3.md) defers that switch instead, also for a refresh.
`keep_group_key_if_reported_shares_are_missing_after_a_restart_without_a_loss` removes the shares by hand. Nothing cancels a ready refresh, so the registry signs on
but never reshares again; `reshare_after_a_refresh_whose_shares_are_missing` is expected to fail.
