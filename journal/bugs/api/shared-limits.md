# Limits that many clients share

**Problem.** Three resources had a limit for each client and none, or a useless one, for all together. Each had a test
that was expected to fail.

| Resource | Before |
|---|---|
| HTTP threads | 100 addresses could make 500,000 calls a second. |
| Handshakes | 2,000 addresses used the budget up, and a peer was refused. |
| Peer buffers | 20 of 60 peers held 80 of 96 MiB. |

**Choice.** Each now has a global cap and a reserve for each principal.

| Option for rates | Verdict |
|---|---|
| One bucket for all | Rejected: the flood takes every token. |
| A fair queue, as reads have | Rejected: a queued connection or handshake holds a socket, and it needs a dispatching task. |
| One token for each of 256 addresses in an interval, as handshakes had | Rejected: it has no share between one and unlimited, which a gateway needs. |
| **Admit while the client's recent use is below the bucket's balance** | Chosen: `FairRate`, 40 lines, for calls, early refusals of reads and handshakes. |

Recent use halves and is not reset, because after a reset the flood empties the bucket at once. With a half-life of
250 ms, 300 addresses that shared 2,000 tokens a second left a light one nothing at times: a use of 1 halves to 0, and
such an address looks new. The reserve lasts while each share is at least 2 in a half-life, so that is now 500 ms, and
33 faulty members cannot exhaust 250 handshakes a second.

No rule on addresses alone resists an unlimited number of them. Peers can be recognized, so the addresses at which they
have authenticated have their own rate. A member that was never connected since the start is reached by the operator's
own dial, which no limit affects. HTTP clients are anonymous: beyond about 6,000 flooding addresses for each thread,
the operator keeps its CPU time and honest calls are refused too. That, like a flood of packets, needs a filter in the network.

The same threshold does not suit buffers: 20 peers would still hold 20/21 of the budget. A fixed reserve with a shared
third limits a faulty third to half. Honest peers together lose room too: 85 MiB beyond 1.3 MiB each on the bulk channel,
where a chunk has about 1 MiB.
