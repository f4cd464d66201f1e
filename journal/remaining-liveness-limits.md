# Liveness limits that have a test but no fix

Found by a model that read the documented limits. Each now has a deterministic test that is expected to fail.
No fix was built.

| Limit | Why it stays | Test |
|---|---|---|
| A newcomer with an empty disk misses the switch, and `f` members stop before it votes. The registry halts although the newcomer runs. | An empty disk does not show that it never voted. Leaving it out of the committee would change an execution rule. | `sign_with_newcomer_that_starts_after_the_switch_while_one_member_is_down` |
| A member was offline while all its peers were replaced, and they have stopped. It needs `peers.identity_files`. | It accepts only keys that it knows. | `rejoin_without_identity_files_after_all_peers_were_replaced` |
| A faulty leader omits a lane for 5.6 s or more. | The 4 s of queueing and the 5 s for reports keep saturated honest leaders from being replaced. | `complain_about_every_omission_within_the_deadline_of_a_period` |
| An owner loses its log while only a faulty peer holds its last batch. It signs that sequence again, and its lane is closed. | No honest member knows the batch, and a lane cannot skip a sequence without a new format. | `keep_lane_open_after_a_wipe_if_only_a_faulty_peer_has_the_last_batch` |
