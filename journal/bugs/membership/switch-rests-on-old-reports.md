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

**Cost.** By calculation, the final block of a change of members takes one more round trip and up to 100 ms, and 100 members each exchange 800 small messages a second while that switch is ready.
Recipients that fail within 1.5 s before the proposal get its leader replaced.
