# Measuring and checking block proofs

## Problem

The testbed and the simulator knew only checkpoint proofs. A target of 0.5 s leaves no room for delays that the driver adds, and a
check of freshness is worthless unless some operator serves a stale proof that is otherwise valid.

## Decisions

| Question | Choice | Why |
|---|---|---|
| When does the driver read? | At the acknowledgment | Its tick of 25 ms would add up to 5% of the target. At 100 operators, a tick has about 6 such reads for each driver, so it would batch none. |
| Are block proofs steps? | No, they run beside them | Old workload files keep their steps, and `submit_to_proof_ms` its meaning. |
| Where does a stale block come from? | The view of an earlier period, with the signature of its last block | A replay needs an earlier read of the same receipt, which is rare among millions. The simulator has few receipts, so it replays too, lost blocks included. |
| How do seeds get these lies? | A field of the scenario, from a hash of the seed | A Byzantine fault would exempt its operators from the checks of recovery, and a new draw would change every other one. |
| How many reads has a load test? | One for every fifth write, from a second client | A simulated nonce weighs as much as a simulated request, which stands for `3,000 / n` real ones. Those reads cost no CPU time, and none starts with a nonce. |
| Which old active receipts has a partition? | By position | With a stride that shares a factor with the number of drivers, some would have none by id. |

## Cost

Four local operators with a million receipts, 15,000 writes/s for 10 s, load average 44 to 62, the drivers alternately:

| Driver | CPU time, s | Acknowledgment p99, ms | Submit to block proof p99 | Read by nonce p99 |
|---|---|---|---|---|
| d3630c21 | 1.57; 1.60; 1.99 | 360; 363; 342 | | |
| With block proofs | 2.18; 2.34; 2.30 | 319; 307; 388 | 330; 321; 399 | 315; 303; 387 |

That is about 4 µs more for each write, and 15 µs in all. The client's one verifier checks each block signature once.

## The checks can fail

| Planted bug | Caught by |
|---|---|
| The verifier accepts any nonce; any height; any age | Seeds 59, 15 and 0, as stale proofs |
| It ignores both the timestamp of the known block and the age | The replay after a declared loss |
| Operators never order a nonce | Seed 0, as a read without a proof |
| The verifier skips every rule of freshness | The history of real operators, three of which serve stale blocks |
