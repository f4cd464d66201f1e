# Review of the transport, shares, admission and execution

A model that did not write the code made this review. It is no outside audit. It covers what
[seam-review-of-fixes.md](seam-review-of-fixes.md) left out, as of 4d7d3bd: the transport, `ShareSet`,
admission, and execution in `ledger` and `governance`. It also covers commits 2abe2c0, ea46246, ea3b3fa
and 4d7d3bd.

Faulty members could occupy every operator's core thread with TLS records. That is now bounded. The
review found no way for `f` operators to stop signing for good, crash an operator, take or lose the key,
or obtain a wrong signature. Only the finding was tested; the rest is by reading. No other model has
read the fix.

## Finding

A link's budget counted only decoded messages, but the core's thread also decrypts three connections
of each peer. It reads up to 64 KiB from each in every turn. rustls allows 32 key update requests
after each record with application data, and a heartbeat is such a record.

| Input on one connection | Measured before the fix | One turn with 99 connections, calculated |
|---|---|---|
| 10,000 key updates, 278 KB | 37 and 45 ms | 0.9 to 1.1 s |
| 16,000 records of 1 byte, 368 KB | 13 and 16 ms | 0.2 to 0.3 s |

These are two runs of a test build on a loaded machine; no cluster was run. Turns of 1 s exceed the
leader timeout, so periods would be late. Whether the backoff would keep blocks committing was not tested.

| Fix | Test, which failed before |
|---|---|
| A turn is charged for its records below 1 KiB, if they outnumber its messages. | `limit_rate_of_short_tls_records` |
| A connection closes after 17 KiB outside complete application data records. That also covers session tickets, padding and empty records. | `close_connection_after_many_key_updates_but_not_after_few` |
| Those bytes are charged to the link when the connection ends or is replaced. | `limit_rate_of_key_updates_across_connections` |

Parsing the record headers would allow a limit below one record. It was rejected because the handshake
can leave part of a record inside rustls, so the parser would not know its first boundary. Charging
every record would limit a bulk connection to 65 MB/s.

## Suspicions dismissed by reading

| Suspicion | Reason |
|---|---|
| Bytes after `close_notify` make the read loop spin. | The empty plaintext ends the connection in the same iteration. |
| A declared length, unread bulk messages or pending handshakes exhaust memory. | A buffer grows only with received bytes, up to the channel's limit. Undelivered bulk bytes are limited for each link, and handshakes to 512. |
| A peer takes another's link, or suppresses its messages with copy ids. | The TLS key selects the link, the roster never reuses a key, and each sender has its own filter. |
| A member's name blocks other dials or starts many threads. | Each name has at most one lookup, and a new name needs a quorum. |
| Invalid shares make `ShareSet` loop, or displace honest ones. | Each iteration removes a proof or sets a verdict. The index is the authenticated sender's, and each result is verified. |
| Suspects keep a set from verifying the shares that it needs. | The signer's timer and the leader's resend mark it overdue. |
| Broadcasting at combination releases a share too early. | It uses `try_sign`, which checks the signing limit and `is_signable`. |
| One peer's genesis offer forges a state or rolls an operator back. | The summary is computed locally, except for a generated test state. A running operator accepts only heights above its own. |
| Silent leaders raise the timeout repeatedly. | Each counts once for a view that it has lost, and a fresh commit clears the set. |
| Unknown keys or forged signatures fill admission. | Bytes are reserved after the signature check, and unknown keys share one bucket. |
| A split divides by a quota of 0, or quantities overflow. | The quota is charged before the division. Parts are summed in 128 bits, and totals saturate. |
| Process-local state changes an outcome. | `SeenIds` compares whole ids, and `KnownApprovers` only orders the checks. |
| A governance request reaches a missing blob or operator. | Closed proposals keep their blobs, and each change of the identities updates the operators. |

## Limits that remain

- By calculation from the times above, 33 members within their budgets can still use up to 40% of the
  core's thread for TLS, in bursts of about 0.3 s.
- The rate of handshakes has no limit. They run outside the core's thread.
- Once 34 honest members have approved version 2, the faulty ones hold a quorum of signatures and can
  corrupt the last. Each such activation costs 67 verifications in execution and weighs about 30
  transfers. This ends when a valid activation executes. A cache of valid signatures would only halve the
  cost, because faulty members can vary their own.
- A faulty lane can give an operator a batch that no quorum holds. From 10 s into a view, that operator
  then postpones no omission deadline, so an overloaded honest leader can be replaced.

The review did not read the HTTP server, the shards of the holdings index, the Merkle trees or
`parameters.rs`.
