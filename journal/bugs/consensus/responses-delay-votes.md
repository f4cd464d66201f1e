# Responses to faulty peers delayed votes

Found by a model that calculated the serving rates. It was first run as the simulator's `request-flood` case.

## Symptom

Five of 16 operators asked the leader for recent batches, on links of 200 Mbit/s. In two seeds of 20 s, eight
honest leaders were replaced. One seed had a lag of 3.6 s and a proof p99 of 17 s.

## Cause

Every serving rate was a constant, and together they exceeded the link. Nothing had priority there.

## Fix

Batches, blocks, catch-up and state share one rate. It starts at half of the ordering rate, grows only while it
is in use, and falls while round trips show a queue. In six seeds no leader was replaced, and the longest lag
was 0.7 s. Control connections also have `SO_PRIORITY` 6: behind `pfifo_fast` at 200 Mbit/s beside 33 bulk
connections, the median delay of a test socket fell from 4.0 to 0.2 ms.

## Failed attempt

A limit that began unbounded and fell only after a queue appeared. Each new leader first served a burst of
several seconds, so 12 honest leaders were replaced in the same two seeds.

## Test

`keep_leader_and_latency_while_faulty_peers_flood_it_with_requests`, `give_only_control_connections_a_higher_priority`,
and the tests in `crates/consensus/src/lanes/response_pacer.rs`. No real cluster has run this flood.

## Cost

By calculation, a server takes 1.2 s to reach 20 MB/s and 3 s to reach 100 MB/s, and longer with a lower
`max_requests_per_second`. One whose round trips show a queue for any reason serves only half of the ordering rate.

## Not fixed

Each peer's first response, and a voter's first 524 KB, leave at once. Replies to probes and to requests for
shares are not paced. The memory and processor time that faulty peers can use are unchanged.
