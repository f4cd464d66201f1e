# Whole review of what a minority controls

A model that did not write the code made this review, as of a003094. It is no outside audit.

It read the product source of `governance`, `ceremony`, `dealing`, `crypto`, `checkpoint`, `peers`, `sync`,
`replica`, `ledger` and `consensus`; the transport, driver and job pools of `node`; the record and packed
trees of `merkle`; and the reader, writer and recovery of the log. It did not read the rest of `merkle`,
the log's maintenance, the terms store, `history` or the HTTP server.

It found no way to take or lose the group key, and no message that causes a panic or stops signing for
good. It found three ways to use an operator's memory, which by calculation can end its process, and two
ways to keep rounds slow. Each test below failed before its fix. The tests show the mechanism at one
operator: no memory was exhausted, and no cluster was run. No other model has read the fixes.

## Findings

| Finding | Calculated effect | Fix and test |
|---|---|---|
| A former member can leave an incomplete frame of the largest size on each channel. Former members are outside the fault limit, and 256 are remembered. | 22 MiB each: 0.76 GB for 33, and 5.9 GB for 256. | Their frames above 8 KiB are discarded as they arrive. `discard_large_messages_of_former_member` |
| A former member can request data and read it slowly, so that its send queues stay full. | Over 32 MiB each: 1.1 GB for 33, filled at 5 MB/s. | Its connection closes once a frame is 10 s old. `drop_responses_that_former_member_reads_slowly` |
| An abbreviated reference has 4 bytes and decodes to 36. Their number was checked only after decoding, on the core's thread. A batch query grows about fourfold. | 9.4 MB for each message of 1 MiB. 33 members that complete 66 frames in one turn occupy 0.6 GB, and 256 former members 4.8 GB. | Both lists have a limit in the decoder. `refuse_to_decode_proposal_above_the_batch_limit`, `refuse_to_decode_more_queries_than_all_lanes_hold` |
| An owner sends evidence of its own fork to one voter alone, and renews it. That voter then reports no further fork, so the leader never throttles the lane. | While `f` members withhold votes, each round waits for that voter to fetch the other versions: up to 4 MB at 2 MB/s. Views fail until the timeout has grown. Empty blocks still commit. | A verified fork is reported even if its evidence is not new. `report_ordered_fork_although_its_owner_sent_the_evidence_first` |
| The same evidence stopped that voter's repair of the lane, so the owner needed only to withhold its batches. | The same. | A forked lane is repaired like any other. `fetch_reported_batch_of_lane_with_fork_evidence` |

Closing the connection on a former member's large frame was rejected: one that has missed its removal
still sends batches, and its progress reports follow them. Forwarding all new evidence to the leader was
rejected: the owner can send it while the leader is faulty, and it is stale 64 batches later.

## Suspicions dismissed by reading

| Suspicion | Reason |
|---|---|
| An interim ceremony erases a needed share, or interrupts a roster change for ever. | Erasure keeps the current share and all from the running attempt on. Each interruption raises the requester's `recovery_count`, and each attempt doubles the timeout. |
| A parameter change fails an assertion of `LaneLimits`, or reaches consensus within an epoch. | The clamps keep two batches within a quota for 1 to 128 members. Parameters change only in a final block. |
| A logged outcome makes a restart load another state. | The result must have a checkpoint's root. Otherwise the snapshot loads by itself. |
| Portfolio counts, `After` or the split index differ after a restart. | Counts use each receipt's first journal entry after rollbacks. `After` compares whole ids within the window, which the state defines. The split index is a function of the receipts. |
| The copy index skips the check of an invalid signature. | A match compares all bytes, and needs a valid batch or an earlier request of the same check. |
| An abbreviation restores another block. | The restored block must have the leader's hash, and a vote names the hash that the voter computes. |
| A `Progress` causes an index or arithmetic panic, or stops a lane through the pacer. | Lengths are checked before it is stored, and times wrap. The pacer uses a median and keeps an equal share. |
| A deferred vote never verifies its batches. | The delay is fixed, and required batches ignore the window. |
| Faulty sources exhaust the retry budget. | Each timely response earns a retry, and items take turns at the periodic one. |
| A message causes pairings without a limit. | An invalid certificate or signature bans its sender. A valid one is adopted once or charged to a budget. |
| A request for reversed, extreme or archived keys is fatal to its server. | Empty ranges return early, keys saturate, and an unavailable archive counts as absent data. |
| Time reports move an operator's clock. | They need `f + 1` members within 125 ms, and never replace a confirmed time with anything but the own wall clock. |
| A hello's version or duplicate report affects other links. | The version resets only that link's queue, and only `status` reads the report. |

## Limits that remain

All are by calculation. [peer-resources.md](../../decisions/peer-resources.md) records the later work on them.

- A faulty member or newcomer can still occupy 22 MiB of partial frames and over 32 MiB of send queues at
  each operator: 1.9 GB for 33. At 80 million receipts that leaves about 1 GB of 8 GiB.
- Each member may request 50 blocks a second, of up to 18 KB and on two connections. 33 members can so
  request 58 MB/s from each operator, which exceeds a link of 200 Mbit/s.
- Faulty lanes can fill half of one voter's window. It then repairs only a quota of another faulty lane,
  and fetches the rest during the round.
- A split beyond its site's quota sums over all sites, at most 4,096, and is charged only by its bytes.
