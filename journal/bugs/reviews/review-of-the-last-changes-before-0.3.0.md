# Review of the last changes before 0.3.0

A model that wrote none of them read the differences from `00db448a` to `60079ee5`. It found no loss, wrong answer, unsound `unsafe` or difference between machines.
A verdict without a run or a figure is by reading.

## Changed tests

| Test | Verdict |
|---|---|
| `ambiguous_rows.rs` | As strict. Three accepted books are now asserted to be refused, as the new rule demands, and the accepted cases have a further row. |
| `withhold_final_commit` | Stricter: the filter drops both forms of the commit. |
| `limit_queued_responses_…` | It no longer shows that the event loop enforces the budget. The two tests of partial frames do, and both failed with that call disabled. |
| `keep_the_rate_while_needed_shares_are_two_seconds_late` | The same trigger and bounds, without `should_panic`. |
| The simulator's writes | They follow the client's expiry rule. No deadline of a checker changed. |
| The end-to-end fixtures, `test_gateway.py`, `test_large_account.py`, `test_bulk.py`, `links.rs`, `views.rs` | As strict, or stricter. The mutation `unpaced-backlog` has another test, because `hot_operators` had stopped detecting it. |
| `scripts/test`, `scripts/phases` | A stub of a background part that failed early or late gave exit code 1, as it did with 2 cores. |

## Product

| Change | Verdict |
|---|---|
| AVX2 verifier | The same equation and the same canonical scalars. A hint is checked at each use. |
| SHA-256 kernels, tree commit, counts after a restart, prefaulting | The same roots. `MADV_POPULATE_WRITE` changes no byte, and the mappings outlive the thread. |
| Paused snapshots and index | Bounded, and no answer depends on the pause. |
| Expiry rule | It gives only unknown outcomes, and not before the timeout. |
| Streamed portfolios | The tally still checks completeness. An error of the faster parsers counts against that operator alone. |
| Failing lanes | **Fixed:** an owner could send 60 batches to all but the leader just before its debt became excessive. The leader then fetches one for each commit, and a scripted voter complained after 1.5 to 1.8 s. Such a lane's next batch is now due from its last commit (`keep_leader_that_orders_one_batch_at_a_time_of_a_failing_lane`). No simulated fault plays the whole attack. |
| Failing lanes | **Open:** readers' nonces count as failures. By calculation, they alone can limit a lane with few writes if `max_requests_per_second` is below about 200 for each member. |
| Pacer | **Open,** as `sign_on_time_with_a_slow_signer_that_has_a_slow_disk`. Evidence of latency drops the limit, and a wait of over 10 s then counts as an outage. |

The pacer's runs have 7 simulated operators, of which 2 withhold their shares, and 30,000 requests a second for 50 s. Each cell has the longest lag in seeds 0 and 1.

| The needed member | Pacer of `00db448a` | Pacer of `60079ee5` |
|---|---|---|
| 1,250 ms for each sync | 2.9 and 2.7 s, at 8,400 and 14,400 a second | 2.9 and 3.0 s, at the full rate |
| 1,400 ms | 3.1 and 3.1 s, at 2,700 and 3,400 a second | 3.7 and 3.3 s, at the full rate |
| 900 ms, and it executes 18,000 a second | 14 and 48 s | 14 and 54 s |
| 1,100 ms, and it executes 18,000 a second | 4.2 and 6.7 s | 52 and 52 s |
