# An owner's lane comes first in a repair request

## Problem

Simulator seed 20016533 left a request on honest operator 9 without a result for 30 s. It fails in the
same way with 0.2.0. Operators 0 to 7 lost power while 9 kept running, so only 9 held batches 5 to 9 of
its lane. It also held large batches of the three faulty lanes 1, 6 and 8, whose owners served nothing.

1. Requests listed lanes in committee order, and a peer is served at two equal shares. Operator 9 sent
   one large batch of lane 1, which used up that rate for seconds, and dropped the other queries.
2. The dropped queries timed out, so the fetchers paused operator 9 for up to 6.4 s.
3. After each pause, the lowest lane got the single periodic retry. Operator 0 and the leader did not
   ask for lane 9 between 8 s and the end of the run.

No other operator held the batches, so only operator 9 complained.

## Decision

A request to an owner names the owner's lane first. Once a request for that lane has timed out, every
request to the owner includes it, unless one to the owner is still within its deadline. An honest owner
holds its whole lane, so faulty lanes cannot use the rate before it. A faulty owner gains nothing: it
can already refuse to relay.

The added queries bypass the fetcher's retry budget. They add no message, and at most one lane to a request.

## Options not taken (reasoned, not run)

- Sorting alone: a retry names one lane, so step 3 would remain.
- Rotating the lanes: an honest lane would wait for a large batch of each of `f` faulty lanes.
- A higher serving rate: it exists to protect slow links.

## Test

`request_lane_of_owner_before_lanes_that_it_relays` in the scripted consensus tests.
Without the change, all 14 of its requests start with lane 0. With it, seed 20016533 passes, as do the
500 seeds from 20016300 and the simulator's `load`, `slow_network` and `serving` tests.
