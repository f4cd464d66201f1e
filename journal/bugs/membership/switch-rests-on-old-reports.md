# A change of members lost the group key if recipients lost their keys after reporting

**Finder.** A model that reviewed [the fix for lost ceremony keys](../../decisions/lost-ceremony-keys.md).

**Symptom.** Three of seven members left, and two of the remaining four were restored just before the final block. The others switched and erased their shares, and nothing was signed again.

**Cause.** A report can be an hour old. A recipient without its share withholds its vote, but members that leave fill the quorum, and a newcomer has no vote. The leader only required any message of the recipients within 2 s.

**Fix.** From protocol version 5, while such a switch is ready, each member asks the recipients twice a second whether they hold their shares, and again when a final proposal arrives.
It votes once a quorum of them has answered a request that it sent after that arrival. A leader proposes only while a quorum answers, so the old committee keeps signing until the withdrawals restart the ceremony.
The rule only withholds a vote, which every model of the voting rules allows at any time, so no search changed.

| Option | Verdict |
|---|---|
| Outgoing members keep their shares until the next committee has signed | Rejected. Kept shares help only if their holders can deal again, which needs retired operators as dealers and a second committee in the state. Faulty recipients could also keep the old sharing alive, with a second set of `f` holders. |
| A second report on the ledger | It ages like the first while final proposals fail. |
| Only the leader asks | A faulty leader need not, and its last answers precede the proposal. |
| Also ask before signing the handover | Not built. It shortens the window from about three rounds to one round trip, but a refusal then halts the registry, because the final block is committed. |

**What no protocol can fix.** Some message of the recipients is the last before the old shares are erased. If over a third lose their shares just after it, the old members see the same messages as without the loss.
That is the loss of over a third of a committee's shares, against which only the escrow helps. The fix moves that message from the report to the vote for the final block. A halt between that vote and the handover prolongs the window.

**Open.** Release 0.3.0 closes the connection on the new messages, so version 4 keeps the bug: `keep_group_key_of_version_4_if_two_of_four_newcomers_lose_their_keys` is expected to fail.

**Tests.** `keep_group_key_if_two_of_four_next_members_lose_their_keys_before_the_final_block` and `keep_group_key_if_two_of_four_newcomers_lose_their_keys_at_the_final_proposal` failed before the fix.
Two tests in crates/simulator/tests/serving/handover.rs need a switch while the newcomers are cut off. Their partitions now pass these two messages; times and assertions are unchanged.

**Cost.** The votes for such a final block wait for one more round trip and up to 100 ms. That counts toward the leader's timeout, so distant recipients, or ones that fail within 1.5 s before the proposal, get leaders replaced.
By calculation, 100 members each exchange 800 small messages a second while the switch is ready. Below is the time from the first final proposal to the switch, in one simulated run each that replaces two of four members.

| Added round trip | Version 4 | Version 5 | Final proposals |
|---|---|---|---|
| 80 ms between all | 0.38 s | 0.60 s | 1 |
| 300 ms between all | 1.0 s | 1.4 s | 1 |
| 550 ms between all | 1.8 s | 3.4 s | 2 |
| 1 s between all | 3.2 s | 5.8 s | 2 |
| 550 ms to the newcomers | 0.24 s | 0.94 s | 2 |
| 1.2 s to the newcomers | 0.17 s | 6.5 s | 10 |
| 2.4 s to the newcomers | 0.22 s | 13 s | 12 |

The last rows overstate the difference, because the next committee needs those newcomers for every round. `switch_to_newcomers_with_round_trips_of_1200_ms` shows that the switch still happens.
