# Newcomers that were lost after a ready switch blocked every later resharing

**Finder.** A model that attacked the [deferral of a switch](removed-operators-stop-before-handover.md).

**Symptom.** Over a third of the next committee stopped for good after reporting. The old committee signed on, but no change took effect again.

**Cause.** Execution never replaced a ready ceremony. A member votes for a final block by its executed state, which lags, so a cancellation could
commit just below a final block, and nobody could execute that chain.

**Fix.** Under protocol version 3, a changed roster or a refresh cancels a ready change of the members, but only at a height that is a multiple of 256. A member
votes for that final block only up to the next such height after its executed one.

A declared loss can undo a cancellation after which the recipients have erased their shares. Such a restart therefore clears their reports, and a final block
needs a quorum of new ones. The switch still counts as ready for `restart_unconfirmed`.

**Test.** `replace_newcomers_that_are_lost_after_the_switch_is_ready` and `commit_no_final_block_above_the_cancellation_of_its_switch` in the simulator.
`crates/governance/src/tests/cancellation.rs` searches all chains of five blocks around such a height, with each approval and each lag of a voter. It refutes
a missing limit, and one that is a block too high. [Another search](../restarts/restart-undoes-cancellation.md) has views and a restart.

**Cost.** The cancellation waits up to 256 blocks. A leader of the previous release can propose a final block just above such a height, and is then replaced.
The reports stay if the lost blocks also include the activation of version 3, because clearing them would change the execution of version 2.
[Recipients retract them](../restarts/loss-undoes-version-3.md) instead.
