# A removed operator reported the root of a lost block

**Finder.** A model that removed the simulator's exemptions, with seed 2104233.

**Symptom.** An operator learned of its removal from a later snapshot. A restart document then declared that block lost, and the
operator kept reporting its root.

**Cause.** A removed operator follows no more blocks, so it never reaches the restart block.

**Fix.** No loss reaches back beyond a switch, so the state after a final block is safe to report. A removed operator with any other
state shows `blocks_unconfirmed`: it reports no height, root or latest checkpoint, and answers nothing from its log. Having the members
announce the restart was rejected, because it fails once they are unreachable. The simulator's exemption is gone.

**Cost.** Such an operator serves no history over HTTP, even without a restart. It still serves its peers.

**Test.** `report_no_lost_root_at_a_removed_operator`, with the control `serve_history_at_an_operator_that_stops_at_its_removal`.
