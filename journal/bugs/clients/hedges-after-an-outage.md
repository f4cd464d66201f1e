# Writes expired after an outage, because their hedges came late

## Problem

`commit_every_write_after_a_partition` runs 100 seeds, of which about 1% left a few writes unknown. It passed
only while none of those lay in its range, and the changes of protocol version 4 moved two there: seeds 21 and 42.

A trace of the four writes showed the [known cause](../consensus/writes-starve-under-equivocation.md). The first answers after the
partition raised the answer timeout from 866 to 2,812 ms. A write with 3 s left went to a faulty operator in that moment, and its call
kept that timeout, although the estimate was back at 1,266 ms 0.4 s later.

## Options

| Change | Seeds with unknown writes | `hedge_dropped_write_within_2_seconds_after_an_outage` |
|---|---|---|
| None | 2 of 100 | fails |
| Ignore latencies of over 6 s | the same 2 of 100: retries that had waited 5 s raise the estimate as much | not run alone |
| **That, and an open write's timeout follows the estimate downward** | 0 of 216 | passes |

The second rule needs later answers. The first covers a client that has none, which is the case of the unit test.
A bound on the growth of the estimate was not built: each operator returns several old answers at once.

## Cost

A write is polled at least once a second, so its hedge can still come 1 s after the lowered deadline. The run with
equivocation and packet loss on 100 machines, which took 22.5 s to a proof at p99, was not repeated.
