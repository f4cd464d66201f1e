# Constants of threshold signing

These are the detailed rules and constants during the development of release 0.3.0, with their reasons. The specification states the mechanisms, and the code has the current values.

## Protocol

| Event | Action |
|---|---|
| A block with requests commits, or one that ends a period | It is synced beside the key share. No share leaves before that. |
| A period is sealed and durable | The share goes to all peers, and each combines. |
| A block with results is executed | The share goes to the block's three combiners (`f + 1` if that is less), each of which broadcasts the signature. They advance with the height through a pseudorandom order. Without a signature, it goes to the next three after 160 ms, and again after 320 ms. |
| A block signature is 200 ms late, or the newest checkpoint 400 ms | The collector requests the shares from all peers and broadcasts the signature. Each member is the collector for 100 ms, in a pseudorandom order. |
| A checkpoint is missing after 400 ms, or a client waits for a block signature | A request goes to 3 peers and repeats; those for blocks go at most every 300 ms, and a collector's request counts as one. Each answers with the signature, or with its share if 3 shares can complete the quorum. |
| The same, but a later period or block is signed, the statement is old, or the operator is no member | The request goes to all peers; for a recent block, only after one to 3 peers. |
| An outage ends | The newest period is signed first, then the rest of the last 150 at 20 per second, and every older one that has a block. An operator that can combine a period earlier broadcasts its share then. |
| The epoch changes | Unsigned statements are signed with the new share. Early shares of the next epoch wait; those of past epochs are dropped without blame. |
| A valid signature names another root | The operator stops signing and reports the height. |

Shares are combined unverified, and only the result is verified. If it is invalid, each share is
checked once and the senders of invalid ones become suspects, separately for periods and blocks. A
suspect's share is used only when it is needed, and after its own verification. A member whose public
share is the identity is a suspect for the whole epoch, and its shares are ignored.

Votes and block shares have no proofs, so a failed combination first uses what the operator
already knows. For votes it prefers the signers of the last quorum certificate, and for block shares the members that
are no suspects of periods. One pairing checks the sum of their shares. The other shares are deferred:
each attempt verifies them only up to the next invalid one, until the preferred members complete the quorum. If more
than 2 preferred shares are invalid, all shares are checked.

A statement costs at most 2 invalid shares of suspects until its first timeout. After a timeout that needed
no suspect, that limit holds until the third.

## Old periods and blocks

The signer keeps 150 periods and 90 s of block digests in memory. It reads any older statement from
the log when it is requested: a digest is in its block's execution record, and a period's root is that
of its last block. The current committee signs it, so neither a restart nor a change of operators
loses an unsigned period or result. A quorum must hold the block.

Each operator stores the block signatures that it learns in `block-signatures-*`, within 500 ms. One
that has a signature answers with it, also in a halt, so a block needs a quorum only once.
A removed operator hands its signatures over.

| Subject | Who requests it |
|---|---|
| A block | The operator at which a client asks for the acknowledgment |
| A period with a block and no checkpoint | Each operator. While periods are signed on time, it scans its log, newest first, for 32 such periods at a time. It skips those that stay unsigned for 20 s, and tries them again after 2 minutes, like those whose blocks it cannot read. |

With `prune_history`, an operator removes only blocks that this scan has passed, and no more
for 60 s after a signing outage, so that clients can still fetch their acknowledgments. A skipped period stops pruning until it is signed,
for at most an hour. It also waits 60 s after a start or a state sync if its log is unusually long, skipped blocks included.

For 10 minutes after a start, a state sync or an outage, each request for an unsigned block stops pruning for 60 s more.
An operator that prunes and lacks a requested block or period then fetches the blocks below its oldest one.

After 10 s without a
checkpoint, operators refuse accounts' requests. They still vote, order and accept governance requests.

## Limits per sender

| Input | Limit |
|---|---|
| Items in a message | 32 |
| Shares for future periods, heights or epochs | the last 64 |
| Requests | 160 units per second; a message costs 4 and an item 1 |
| Old statements that wait to be read | 64; an operator reads at most 80 a second, for each requester in turn |
| Group signatures after an invalid one | ignored for 10 s, doubling up to 640 s |

Statistics count invalid shares, missing checkpoint shares and
invalid signatures for each operator, and a warning names the operators at most every 10 s. Shares
that are not needed are not verified, so the count of invalid shares is a lower bound.

## Measurements

Recorded with commit `4c3fc6e`, on one core of a shared Zen 5 virtual machine under other load; ranges cover three runs.

    cargo run --release -p vidalia-crypto --example signature_benchmark

| Operation | Time |
|---|---|
| Verify a request signature in a batch of 1,024, with AVX-512 IFMA | 4.3 to 5.4 us |
| Verify a multisignature of 67 | 0.9 to 1.5 ms |

Threshold recovery has the time to combine shares.

    cargo run --release -p vidalia-checkpoint --example signing_benchmark

This program runs 100 signers for 6 s of virtual time, at 10 blocks per second and a round trip of
40 ms. Every operator has a waiting client. Latency excludes CPU
time; messages are the mean per operator. It was recorded with commit `24d1966`.

| Scenario | Longest time from execution to block signature | Messages sent per second |
|---|---|---|
| Healthy | 40 ms | 109 |
| 33 send invalid shares first | 40 ms | 109 |
| 33 are silent | 40 ms | 109 |
| 33 are silent, and one executes 1 s late | 1,040 ms | 223 |
