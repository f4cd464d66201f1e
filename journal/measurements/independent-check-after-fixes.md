# Check of clients' records on 100 local operators

The [earlier check](independent-check.md) preceded the rewrite of consensus. A model that wrote none of the product
repeated it once, on commit `0d986b3`, with 100 `vidalia-testbed node` processes on one machine of 32 cores, over loopback.
The registry had 60,000 receipts with 64 bytes of terms, and a load of 2,000 writes/s for 320 s. Two recorders of
`packages/checker` ran beside it. The schedule and the exemptions were fixed beforehand.

| Seconds | Fault, of 33 random operators unless stated |
|---|---|
| 8 to 39 | Invalid and withheld shares and votes; dropped requests, false rejections and stale proofs |
| 44 to 103 | Five kinds of faulty leader; altered proofs and silence toward clients |
| 108 to 132 | Equivocation; then a kill while one of them leads |
| 148 to 174 | 33 honest operators paused, then cut off |
| 184 to 206 | 11 honest operators wiped, while 22 others lie to peers |
| 220 to 230 | 11 killed, 11 cut off and 11 equivocating |
| 241 to 254 | Equivocation; from 244 s, a partition of all in halves |
| 268 to 292 | Invalid shares and false rejections; all 100 killed at 272 s and started at 274 s |

Only deadlines were exempt: during the two outages, and for 10 s after each.

| Record | Requests | Committed | Unknown | Proofs | Periods with a deadline | Largest lag in them (ms) | Violations |
|---|---|---|---|---|---|---|---|
| First recorder | 4,218 | 2,935 | 0 | 1,916 | 130 of 148 | 857 | 0 |
| Second recorder | 4,210 | 2,907 | 0 | 1,927 | 130 of 148 | 968 | 0 |
| Load driver, with that model's own checker | 640,000 | 640,000 | 0 | 52,584 | 142 of 160 | 795 | 0 |

The recorders' other requests were deliberate races and invalid writes. None of their 933 invalid answers came from an
honest operator. Outside the exemptions, submission to proof took 2,574 ms at p99 and at most 3,867 ms. Two honest leaders
[were replaced](traces-of-record-checks.md#two-replaced-honest-leaders).

Six exempt periods were late, by up to 11.5 s after their end, and all were signed. Signing resumed 0.2 s after the
partition, and 4.7 s after the start of all.

Not run: power loss, a resharing, a change of members, the full rate or size, and operations other than transfers, pledges
and releases. The checks cover the five promises only.

## Commit `bf31158`

Another model wrote a checker that replays all results and recomputes each signed state. One run on 100 local operators, 33 of
them Byzantine, with kills, pauses, partitions and wiped disks, found no violation in 308,992 requests of 156 s, of which 511
had no result. The largest lag of the 60 periods with a deadline was 977 ms; 17 periods around two outages were exempt. The test
suite ran on the same machine meanwhile. There was no resharing.
