# Review of the protocol code

This is a model review and no outside audit. A model that did not write the code read it, and also
wrote the fixes except 7 and 14. Another model gave those fixes and later changes a
[second reading](#second-reading), and a [third](#third-reading) and a [fourth](#fourth-reading)
covered the rest. A [last one](#reading-of-the-deferred-terms) covered fix 27 and three later changes.
[cryptography-review.md](cryptography-review.md) covers the cryptographic primitives.

## Method

1. Read the source of `consensus`, `checkpoint`, `replica`, `governance`, `ceremony`, `sync`,
   `storage`, `ledger`, `node` and `types` at `957c6f8`, without tests, the test state generator
   and the simulated file system. Then read `history` and `merkle`, because a panic on any thread
   aborts the operator, and most changes to the cores up to `1d69f50`. Later changes, the read
   scheduler, the client and the command line were not read.
2. For each message and route, ask what the sender controls, what is kept, for how long, and who is
   charged. For each limit, ask whether a faulty party can evade it and what happens when all honest
   operators reach it together. For each signature, ask which record is durable before it leaves.
3. Write a test, and see it fail without the fix.

No finding forks the chain or loses an acknowledged request. That is a result of reading, not a proof.

## Fixed

| # | Cause | Finding | Fix | Test |
|---|---|---|---|---|
| 1 | one client | A response stayed in memory until it was read. By calculation, a 131 KB request yields 10 MB, on each of 4,096 connections. | Bodies count against 256 MiB, and 64 MiB per address. | `refuse_large_responses_while_earlier_ones_are_unread` |
| 2 | one client | One address could hold the whole budget for request bodies, so every submission was refused. A waiting batch held 1 KB per request outside any budget. | The same budget. The first 16 KiB of each are exempt. | `limit_each_address_and_the_server_but_not_small_reservations`, of the new budget only; the charge for a waiting batch has no test |
| 3 | a warehouse, or any account | Rejected `open_account` requests and key rotations use no quota, and their key checks took longer than the ordering rate allows. | A block limits such checks and skips further requests. Each lane keeps 8. | `skip_key_checks_beyond_the_limit_of_a_block` |
| 4 | a slow network | 33 certified blocks without a commit made every operator consider itself behind. None voted or complained again. | Only a known commit counts as distance. | `commit_after_many_views_that_each_certify_one_block` |
| 5 | a slow network | With 4 fixed, the 129th such block evicted the lowest. A relayed copy was stored and evicted in a recursion that overflowed the stack. | Eviction needs a known distant commit. | `keep_long_uncommitted_chain_without_voting` |
| 6 | one operator | Fork evidence had to exceed the last sequence. Evidence against the own lane at `u64::MAX` ended its throttling for the epoch. | A set of recent sequences. | `accept_fork_evidence_below_earlier_evidence_once` |
| 7 | one operator | An empty or one-block catch-up response was no failure, so its sender stayed the first choice. | Such a peer loses its rank. | `prefer_honest_peer_to_one_that_sends_fewer_blocks_than_it_claims` |
| 8 | one operator | A peer with one timeout was never asked while a liar had none. With 7, catch-up could starve for ever. | One failure expires every 10 s. | `select_failed_peer_again_beside_peer_without_failure` |
| 9 | one operator | Whoever submitted a proposal first could delete it with its approvals, and so block its own removal. | The proposal passes to another approver. | `keep_approvals_when_a_proposer_replaces_its_proposal` |
| 10 | a slow disk or CPU | The limit on unexecuted blocks covered catch-up only. Commits from proposals accumulated without bound. | Proposals are dropped at 128 blocks. | `limit_commits_while_execution_is_stalled` |
| 11 | faulty operators | Peers had no message rate limit, so small frames could fill every turn of the core. | 4,000 messages per second and connection. | `limit_message_rate_of_peer_without_loss` |
| 12 | more than `f` retired founders | The unsigned state at height 0 was accepted on agreement, even with a pinned group key. | It is recomputed from the genesis file, except in a test registry. | `refuse_forged_genesis_state_from_any_number_of_peers` |
| 13 | one operator | Fork evidence sent only to a future leader made it throttle a lane, which the others reported as omitted. | A new leader broadcasts its evidence. | `broadcast_fork_evidence_on_becoming_leader` |
| 14 | one operator | A hash of 256 execution records read megabytes and was charged 4 KiB. | The bytes read are charged. | `charge_execution_records_that_are_only_hashed` |
| 15 | one client | Invalid requests held lane capacity during their signature check. | It is reserved afterwards. | `reserve_lane_bytes_only_for_valid_signatures` |

Time to build and execute one block of 1.39 MB, which is 100 ms of the default ordering rate, for
finding 3. One lane, one account, test profile, a shared 32-core machine, three runs before and then
three after:

| Content | Before (ms) | After (ms) |
|---|---|---|
| 82 rejected requests of 254 `open_account` | 836, 844, 837 | 35, 35, 35 |
| 7,393 rotations | 296, 298, 296 | 25, 24, 24 |

Checking keys last was rejected, because the last key can be the invalid one. A limit per block alone
would let one lane stop all rotations.

## Second reading

It covered the changes from `957c6f8` to `bdb92fc` in `consensus`, `checkpoint`, `governance` and most
of `replica` and `sync`; key checks and the snapshot writer in `ledger`; the limits and the read
scheduler of `node`; and the client's failover. It left out the query routes. It found no error of
safety and no unbounded memory.

| # | Cause | Finding | Fix | Test |
|---|---|---|---|---|
| 16 | anyone | Admission accepted any validly signed request, so keys of no account could fill the ordering rate and the disks. | Such keys share 256 bytes a second at each operator: at most 2.2 GB a day for 100. | `limit_all_unknown_keys_to_one_small_rate`, `prove_few_wrong_keys_and_refuse_the_rest` |
| 17 | one account | It could keep a lane full, so that all others were refused. | Once it displaces another, it gets a quarter of the lane's equal share. | `limit_signer_that_displaced_another_until_it_slows_down` |
| 18 | one account | With fix 3, it could use the key checks of every lane. A thief of a signing key could so block the rotation by the recovery key. | A sender that has caused a check gets none beyond the block's limit. The recovery key is a separate sender. | `execute_other_rotations_after_flood_from_one_key` |
| 19 | one client | Lookups, which need no budget, could fill the normal read pool. Proofs were then refused while the other pool was idle. | They use the low-priority pool. | `use_low_priority_pool_while_lookups_fill_normal_one` |

The verification queue had no test of its job size and order. `scripted/verification.rs` has three,
which passed without a change.

Options for 16 and 17:

| Option | Result |
|---|---|
| Read the account table at admission | Rejected. Execution holds its lock through hashing and the write of terms, and HTTP threads would wait. |
| A copy of 12 bytes of each key under its own lock | Chosen. 48 MB at 2 million accounts. With 8 bytes, `2^42` attempts would find a matching key. |
| Refuse unknown keys | Rejected. `wrong_key` could not be proved, and an operator that lags would refuse a new key. |
| Limit a signer whenever the lane is full | Rejected. An import would limit itself on an idle registry. |

A lookup among 2 million accounts took 82, 90 and 74 ns, and charging a sender 185, 190 and 189 ns at
1,500 senders a second (loops of 2 million calls, test profile, a shared 32-core machine). Only the
operator that admits a request pays this.

Fix 17 was also measured on four local operator processes, with `max_requests_per_second` lowered to
4,000 so that a lane has the share that it has among 100. For 30 s one account offered 2 MB/s, 3.6
times the ordering rate, spread over all lanes. Another sent 10 requests a second without retries.
The second account's results in three alternating pairs of runs:

| Limit | Interval | Acknowledged, of 150 | Median (ms) | Maximum (ms) |
|---|---|---|---|---|
| off | first 15 s | 43, 41, 42 | 1,782, 1,684, 1,766 | 3,681, 3,481, 3,868 |
| off | last 15 s | 44, 46, 44 | 1,784, 1,879, 1,668 | 3,686, 3,676, 3,468 |
| on | first 15 s | 112, 111, 112 | 245, 254, 160 | 3,947, 3,854, 3,763 |
| on | last 15 s | 150, 150, 150 | 244, 253, 161 | 329, 356, 325 |

The limits were compared with honest traffic of 150,000 transfers a second, spread evenly over 100
operators. These are calculations:

| Limit | Honest use |
|---|---|
| `max_requests_per_second`, 100,000 by default | Too low: the genesis file must raise it. |
| 4,000 messages a second on a link | About 100 |
| 1 MiB in a lane, and waiting for verification per sender | 209 KB a second, so 5 s |
| 64 MiB of waiting requests per client address | 8.7 MB if one address sends all and each waits 5 s |
| A signer's share of a contended lane, at a genesis rate of 200,000 | Reached only by an account with a third of all traffic |

## Third reading

It covered the changes from `bdb92fc` to `9d69685`: the delegation of block signatures, the pause of
wasteful lanes, equal shares, admission quotas, the takeover rule, share weights, the bulk threads
and the client's traffic classes. It found no error of safety and no unbounded memory. Each test
failed before its fix.

| # | Cause | Finding | Fix | Test |
|---|---|---|---|---|
| 20 | faulty operators | Shares counted only bytes. Lanes early in the committee could fill all 512 references of a block with tiny batches, so an honest leader omitted the others. | A batch is charged at least 1/256 of a round's bytes, by the leader and by voters. | `order_other_lanes_beside_more_small_batches_than_a_block_holds` |
| 21 | a slow link | A reply that arrived 2 s after its query paused its honest sender for up to 2 s, which made the next replies late too. | Unanswered queries are counted, and each excuses one batch at any time. | `throttle_no_late_reply_but_a_repeated_one` |
| 22 | faulty operators | Batches sent only to the leader filled its verification queue at each voter that fetched them. Its own next batch then paused the link that votes waited for. | Own and relayed batches have separate limits. | `accept_batch_of_leader_whose_relayed_batches_fill_the_queue` |
| 23 | a faulty leader | A delegate did not monitor the leader, which could name every operator as its own delegate and withhold for ever. | The delegate monitors too, and its own timely signature counts as delivered. | `blame_leader_that_names_each_operator_as_its_own_delegate` |
| 24 | one client | Polling for an acknowledgment before it was signed revoked the delegation, for up to 8,192 blocks. | Only a peer's request for a late signature revokes it. | `keep_delegate_when_a_client_asks_before_the_signature_is_due` |
| 25 | none today | A pause above the 7 s receive timeout closed the connection. Pauses last at most 2 s. | The timeout runs from the end of the pause. | `pause_lane_without_loss_busy_waiting_or_timeout` |
| 26 | one client | Old blocks and checkpoints were read from the disk at normal priority without a budget. Peers' reads already had one. | They are charged as 4 proofs and 1, which are estimates. | of the budget only |

For 20, taking one batch from each lane in turn was rejected: tiny batches would still use every
reference before a batch beyond its lane's equal share got one.

The first full run of CI, at `96ccddf`, failed one test on real processes: a checkpoint lag of
3,318 ms. It ran at the lowest priority under a load average of about 150 on 32 cores, and the load
generator itself sent up to 2,161 ms late, so the probable cause is the machine. Nothing was changed
for it. At `40a45ce`, CI passed, and so did `scripts/test` on 2 shared cores, in 14 minutes without
the build. Each ran once.

## Fourth reading

It covered `cd9c346` (fixes 20 to 26) and `9e35d00` (equal shares during congestion), for 1 to 100
operators and every valid `max_requests_per_second`. It found no error of safety, panic, overflow or
unbounded memory. Each pause, refusal and fetch delay of the congestion rule ends within 2.4 s of the
batch that caused it, and ceremonies bypass admission. It found one stall, number 27: batches within
equal shares are ordered first, in committee order, and can fill every block.

| Case, with 100 lanes | Before the fix | Test |
|---|---|---|
| 33 lanes send tiny batches, at the highest valid rate. Fix 20 fails from about 5 million requests a second, because its charge is capped by the block size. | The last lane was not ordered in 50 rounds. | `order_last_lane_when_equal_shares_exceed_a_block` |
| 98 lanes have a backlog at the default rate, and one has a batch of a dealing's size, which exceeds the burst of its share. | It waited 1.3 to 3.6 s, depending on the others' batch size. Voters allow about 1.9 s, and each new leader grants the bursts again, so by inference it could wait for as long as the overload. | `order_large_batch_while_other_lanes_use_their_whole_shares` |

A block now starts with the next batch of the lane that has been starved for longest. The rule applies
only 2 s after an equal share would have carried that batch, so that blocks are otherwise unchanged.
It ensures progress, and does not prevent the leader change. Rotating the first lane was rejected on
paper, because it fixes only the first case.

`9e35d00` changed two tests, and neither is weaker. The client's test still checks both sides of an
exact threshold. The ordering test keeps its assertions and has one more, and fails if the excess of a
large batch is charged to equal shares. It passed with the excess not charged at all, because in both
versions the small batch filled an unpaced block. That block now has a round's allowance.

## Reading of the deferred terms

Another model read `2e03ffd` (catch-up while the last terms arrive), `ae72c0c` (stack zeroization),
`7dfc5a7` (fix 27) and `786a4c3` (the shortest honest timeout). It found one fault, and its fix has
had no further reader.

**A rebuild that never ended.** The client fetched terms only from the peers that it knew at its
snapshot. If all of them left while terms were deferred, the operator followed the new committee's
blocks but fetched 0 bytes a second. Each start of consensus now adds its committee to the client.
`fetch_deferred_terms_from_operators_that_joined_after_the_snapshot` showed the stall without the fix.
With it, the test twice timed out while waiting for a status, at load averages above 100 on 32 cores.
By calculation its three new operators needed 60 of the 90 s at the limited rate. It now lifts that
limit for them, and passed its one run.

| Suspicion | Why it is wrong |
|---|---|
| A new `Consensus` votes before it is told to abstain. | It votes only in a poll, which follows the flag, and only after its probe. |
| A snapshot written while terms are deferred loads after a kill. | A deferred segment has no sealed file, so the store ends before it and no snapshot loads. `keep_new_terms_after_kill_with_deferred_terms_and_later_snapshots` covers it. That test timed out once under the same load, and then passed. |
| A power loss leaves a partial sealed file, or pruning loses state. | A segment is synced before its rename. After a restart the state comes from the peers again. Neither was tested: with pruning every 2 s, the operator rebuilt a second time and was live before the test saw the deferred state. |
| Execution or loading reads a deferred segment. | Only the incomplete last group is read, and only full segments are deferred. |
| The operator serves peers wrong data. | It offers its verified snapshot and committed blocks, but no terms of the new ledger. |
| A starved batch makes a block invalid. | It comes first, and others follow only below the allowance. |
| `access_secrets` returns a secret on the stack. | Each result holds it behind an `Arc`. |

Not fixed, from reading: before its snapshot is stored, a client whose peers all shut down learns no
others. It needs a restart with a current operator in `peers.identity_files`.

## Not fixed

These come from reading, and none was reproduced.

| Finding | Why it stays |
|---|---|
| Requests are free. Four keys of accounts can fill the ordering rate, 14 MB/s by default, and one can while nobody else is refused. Honest requests then get `overloaded`, and every log grows by 1.2 TB a day unless it is pruned. A full disk stops its operator. | It needs fees or quotas on the ledger. The log names the accounts, but operators can block them only in a proxy. |
| A flood from one account fills a lane's window of 1 MiB before it is limited. That takes 7.5 s to order if all 100 lanes are flooded, and can be repeated after a pause of 10 s. | A limit that always applies would slow imports and large traders on an idle registry. |
| A flood under unknown keys at every operator uses their common rate. An honest request with a stale key then expires without a proof of `wrong_key`. | The two cannot be told apart. An account proof shows the current key. |
| Copies of a request are charged to its signer until it executes, so a faulty operator can use up a client's share of contended lanes. | It ends at most 4 s after the request executes. |
| A sponsor of about 650 accounts, or a few warehouses, can make other rotations be skipped. | Accounts have quotas, and their sponsors are known. |
| One faulty operator can keep the leader from delegating block signatures. A faulty delegate can delay every acknowledgment by up to 300 ms unnoticed. | The first only restores the undelegated load. A faulty leader can already do the second. |
| A flood evades the pause of its lane with messages of another epoch, kind or channel. | The pause saves CPU time under a lane flood; it is no byte limit. |
| An operator that is more than a window behind also pauses honest lanes, whose connections carry catch-up responses. | A lane within its equal share loses about one round interval, and the pauses end with the lag. |
| Requested batches do not count toward congestion. Faulty operators can report batches instead of broadcasting them, and have them fetched eight at a time. | Windows and the ordering rate still bound them. Charging replies would pause honest holders. |
| An owner within its burst admits up to a whole window at once, and is charged at most 3.2 s for it. One submission of 1 MiB can so delay an honest lane for 7.5 s during congestion. | A budget of only the burst would never admit a request of 192 KiB. Clients fail over. |
| During congestion, a faulty owner can send large batches to 34 honest operators only. The others fetch each up to 2 s later and the leader waits for their reports, so the 34 may complain of an honest leader. | It costs a leader change. |
| A paused link also delays its sender's periodic reports and the batches that it relays. A paused leader cannot serve a voter's fetch. | A pause lasts at most 2 s for each batch, and voters also fetch from other holders. |
| The client detects overload only when a quorum refuses. With 33 silent operators, that takes every other one at once. | It still obeys each `Retry-After`, backs off exponentially and limits its hedges. |
| A large batch followed by a small one shortens the time that voters allow a leader for other large batches. | By calculation, 33 lanes can frame a leader only if others leave less than 4.7 MB/s of the ordering rate: at the default, only if all use their whole shares. A longer allowance would help a censor. |
| A request that does not fit its lane is refused unverified, so anyone can mark a full lane as contended. | Any account can do the same with a valid request. |
| The ordering rate counts bytes. Requests of 255 transfers reach about 800,000 tree updates a second, near what one core executes. | It needs an owner of very many receipts, and the leader stops ordering at 8 unexecuted blocks. |
| Peers' bytes are not rate-limited. 512 unauthenticated connections per round trip evict pending peer handshakes, and four client addresses can hold all API connections. | Network floods need a firewall. Established peer connections are not evicted. |
| A faulty voter can name every lane in a fetch. If that round is slow for another reason, all lanes are demoted for 30 s. | It costs latency only. |
| A catch-up response has at most 200 blocks and must end at a commit. More than 200 blocks under one commit can be passed only by state sync. | It needs 100 consecutive views without a commit. |
| A read of old history scans the list of all sealed segments, which grows by about 5,400 a day at 30,000 transfers a second. | It matters only after months of peak load without pruning. |

## Suspected and found sound

| Suspicion | Why it is wrong |
|---|---|
| An operator with amnesia passes its fence in an epoch that it had left. | A final block resets the committed round, so the fence is passed only in the new epoch. |
| Two operators register one encryption key, and the error that follows stops every operator. | `DealingContext::new` repeats only the check of each key that execution made. |
| The window of seen ids fills, so honest requests are skipped. | At the default rate, 120-byte requests and a faulty leader's extra batches reach 180,000 a second, below its 200,000. |
| A declared list length allocates memory. | Borsh's source limits the initial capacity (`hint::cautious`). |
| The read loop spins after a TLS `close_notify`, when rustls's `read_tls` consumes nothing. | The loop drains plaintext in each iteration, and that reports the closure. |
| hyper copies a response, which would release its reservation early. | Its source queues the `Bytes` on a socket with vectored writes. The test of finding 1 depends on it. |
| Clients exhaust file descriptors, which makes opening a segment fatal. | The HTTP server leaves 3,072 free. |

## Flow control

Two models that had not written it read `380960b`, `07bd713` and `cd375b1..f962e3a`. They traced the code
and ran nothing. Neither found a safety error.

| Finding | Resolution |
|---|---|
| A large batch after a gap, sent to the leader alone, filled its quota there, so that voters saw an omission. Four owners could also remove idle capacity for good. | Batches are verified in sequence, and only contiguous ones count. |
| That fix let an owner send the leader every second batch, and replies after a gap were dropped. | Repair requests are contiguous. An older test that expected a gap in the request now expects none. |
| Many versions of one sequence, or forks of held ones, bypassed the quota. | Two versions at most; a fork of a held batch is proved from its header. |
| Staggered decryptions used up a short switch deadline. | The agreement ends the stagger. |
| Forked lanes counted towards "most lanes omitted". | They are excluded. |
| The quota followed the round interval, which can be far below the commit latency. | It follows the leader timeout. |
| The new flood was weaker than the old: its operators refused clients, and it never repeated a batch. | Three floods, whose operators drop requests. |
| The share-cost script could miss the onset. | It selects samples by time and counts them. |

Left as they are:

- Hedges away from operators that acknowledge nothing have no budget; only the need for an answering
  majority limits them. An operator that acknowledges one write every 400 ms falls back under the older,
  slower rule. No fault mode drops only some requests.
- The replacement's window grew from 100 to 150 s with its duration, so its p99 covers about 30 s after the switch.
- That an acknowledgment of a hedged call restores no trust has no test of its own.

A further model read `232fc81`, and found no safety error. Two findings, both fixed in `02a9138`:

- An owner that alternates two headers at one deferred sequence is never paused. Memory stays bounded, but
  not the bandwidth. Each discard should be charged to the sender's request budget.
- Repair still sizes its requests for the own lane by the quota, so a restarted owner can cut a batch, and
  fork, before it has learned all earlier ones.

## Share proofs, omission and timeouts

Four models that had not written it read `e0983b0..66df0c3` in turn, and ran nothing. None found a safety error or a
leak of the key share. Each found a remaining way to frame an honest leader. A fifth read `dcef69a`, and found an
inaccurate name and two missing assertions. The first row below is the author's own finding.

| Finding | Resolution |
|---|---|
| An owner fills the idle capacity of voters alone, and the leader can take only a quota for each commit. | A batch counts as omitted only from when it is within its quota. |
| An owner sends the leader one batch in each scan interval, so that it never fetches. | A batch that `f + 1` peers have reported for 300 ms is fetched anyway. |
| Two owners send to 17 operators each, whose complaints add up. | A batch counts as omitted only once a quorum reports it. |
| Liars and one absent operator then prevent that quorum for good. | The wait ends after 5 s. |
| Repair penalized honest peers for batches that they had not claimed; then it asked only liars; then only partial holders. | Each peer is judged by its own claim. A full holder is asked first, and a retry asks both kinds. |
| One repeated share made an operator verify 32 suspects with pairings. | Their proofs are checked first. |
| The overload run accepted any outcome of a renewed write, had no least rate, and did not enforce its memory limit. | All three are checked. |
| Catch-up could evict a snapshot's view during its start delay. | The view is pinned first. |

Left as they are:

- A faulty leader can hold a busy lane to one quota in 1.8 s without a complaint. A shorter time would let owners
  frame a saturated leader.
- While the ordering rate is full, an honest leader can be replaced for a request above 69 KB. The sound fix would
  let a faulty leader block 49 lanes for 13 s.
- Liars that report to voters but not to the leader make a demoted lane wait for the slowest honest operator.
- A repair request names at most 512 batches, so a peer that is asked for nine full lanes is penalized.
- The framing attacks have scripted tests, but no fault mode. The decay of the timeout across views has no test.
