# Buffers and rates of the peer transport

These are the detailed rules and constants during the development of release 0.3.0, with their reasons. The specification states the mechanisms, and the code has the current values.

Operators exchange messages over TCP with TLS 1.3. Delivery is authenticated and best effort: a
message can be lost with its connection or at a full queue, and the protocols above resend.
Integers are little-endian, and structures use [Borsh](https://borsh.io).

## Channels

Each pair of operators keeps one connection open per channel, used in both directions. All four
go to the `peer_address` of the operator's identity. If the kernel has BBR, the bulk connection uses it, and any other once it has
lost two segments within 10 s. A lane whose received stream has had a gap within 10 s is emptied at most once in 20 ms,
which saves most of its acknowledgments.

| Channel | Byte | Carries | Largest message | Send queue per peer |
|---|---|---|---|---|
| Control | 0 | proposals, votes, certificates, signature shares | 1 MiB | 1 MiB |
| Lane | 1 | batches | 4 MiB | 8 MiB |
| Bulk | 2 | catch-up and state sync | 16 MiB | 24 MiB |
| Control copy | 3 | a second copy of each consensus message and signature share of Control | 1 MiB | 1 MiB |

With a third of the operators silent, a round waits for every other one, so a single retransmission
would delay it. A peer gets copies while its control connection is down, and for 30 s after a connection to it was opened or
lost a segment. While that applies to four peers, all get them. The receiver handles the first copy and drops the second.

Both control connections have `SO_PRIORITY` 6, so a queueing discipline with priority bands, such as
`pfifo_fast`, sends their packets first.

A queue accepts a message while it holds less than its limit, and drops it otherwise. While there
is no connection, messages older than 3 s are dropped too.

## Memory

Partial frames beyond 64 KiB and queued frames for a single recipient share one budget of 96 MiB on the
control and lane channels, and one of 256 MiB on the bulk channel (128 MiB for each bulk thread above 16 cores).
Half of a budget is reserved for the links of members and newcomers in equal parts, and all links share a further third.
Every 50 ms, while that third is exceeded, the link beyond its reserve with the highest average usage over about 60 s loses
its connection and its queue. The average outlives the connection.

A socket holds at most 128 KiB of unsent data, or 1 MiB on a current peer's bulk connection. `SO_RCVBUF` is
128 KiB on control connections and 64 KiB on those of former members.
peer-resources.md has the totals.

## Handshake

1. TLS 1.3 with X25519 and `TLS_AES_128_GCM_SHA256` or `TLS_CHACHA20_POLY1305_SHA256`, without SNI, ALPN or
   resumption. Both sides present their Ed25519 `identity_key` as a raw public key (RFC 7250).
2. The listener refuses a key that is not a current peer's. The dialer also requires the key of the
   operator that it dialed. The peers are the current committee and the approved next one. Former members
   may connect too, so that they can learn of their removal. Each channel dials one of them about every 2 s, in case it cannot dial. They get no broadcasts, and each of
   their connections is read at up to 100 messages or 128 KB a second. Their frames above 8 KiB are
   discarded, and their connection closes once a frame for it has been queued for 10 s. The bulk connection of the
   one that hands over its history has the limits of a member.
3. The dialer sends a hello, and the listener answers with its own for the same channel:

   | Offset | Bytes | Field |
   |---|---|---|
   | 0 | 2 | peer version, 4 |
   | 2 | 32 | registry id |
   | 34 | 1 | channel |
   | 35 | 2 | the peer version again |
   | 37 | 8 | a random id of the sender's process |
   | 45 | 1 | whether two processes have connected with the recipient's identity in the last 10 s |

   A side that finds another peer version or registry id closes the connection.
   The listener answers first in that case too, so that the dialer can report the mismatch.

Each host name has at most one lookup at a time, on its own thread. Dials use the last known
addresses meanwhile and after a failed lookup. They try up to four, in random order and 250 ms apart.

A TCP connection has 4.5 s, with a second attempt beside it every 1.5 s, and the handshake has 10 s.
At most two channels to one peer wait for a TCP connection at once.
Round trips of 3 s or more exceed the timeout of sent data. The addresses of each member's last inbound and outbound
session form one class, and all others a second. Each class has 250 handshakes a second, after a burst of 1,024, in equal
shares for its addresses or IPv6 /64 prefixes; further connections are closed. At 512 pending handshakes, the listener
aborts the oldest of the address that has the most, in the larger class.

### Introductions

A dialer whose key is refused connects again without TLS, at most every 30 s, and sends `V` and the `CommitteeProof` of its
epoch. The listener reads four at a time, of up to 2 MiB. If it has no recent block, it verifies up to 10 a second under the
group key, and accepts the members of a later committee.

## Frames

After the hello, each direction is a sequence of frames: a 4-byte length, then that many bytes. A
frame of length 0 is a heartbeat. On the two control channels, any other starts with an optional
nonzero `u32` that is equal for both copies. It then holds exactly one encoded message:

| First byte | Message |
|---|---|
| 0 | consensus |
| 1 | checkpoint and block signing |
| 2 | state sync |
| 3 | committed blocks for catch-up |
| 4 | a governance request of a future member |
| 255 | a packed batch: header, signature, `key_height u64`, and a byte string of entries |

An owner broadcasts its batches packed, which takes 87 bytes for a transfer in place of 139. `key_height` is 128 blocks
before its last executed one, or the height of the snapshot that it has loaded if that is later. Each request becomes an entry:

| Field | Content |
|---|---|
| Flags, 1 byte | Bit 0: the key is the signing key of the body's account at `key_height`. Bit 1: the body is as long as the previous one, and has at most 64 bytes. |
| Body | With bit 1, for each 8 bytes a mask of those that differ from the previous body, and then those. Otherwise a byte string. |
| Signature, key | 64 bytes, and 32 unless bit 0 is set |

A receiver keeps the keys of its last 512 blocks. It drops the batch if it has not executed `key_height`, or the sender does not own that lane in the current epoch. If the result lacks the header's
`payload_hash`, it also pauses that lane for 250 ms. A fetched batch is never packed.

The receiver closes the connection, and counts a violation for the peer, if a length exceeds the
channel's limit, a message does not decode, or a message belongs to another channel. It reads at
most 64 KiB from a connection before it serves every other readable one. It reads at most 4,000 messages
per second from a connection; the rest wait in the socket. So does a lane that consensus has paused,
and a bulk connection with 8 MiB of messages that the core has not taken.
Above 25 peers, each gets an equal share of 100,000 messages per second on every channel but the bulk one,
and keeps a burst of 4,000. TLS records below 1 KiB have the same limit as messages. A connection is closed after 17 KiB that are not
application data, such as key updates, and every 4 such bytes count as a message on the next connection.
With 48 or more peers, the receive buffers of all lanes share 12 MiB. By calculation, one of 100 lanes then
carries 11,000 to 22,000 transfers a second over a round trip of 80 ms.

## Liveness

| Rule | Value |
|---|---|
| Send a heartbeat after no write for | 2.5 s |
| Close after no byte received for | 7 s |
| Close after sent data stays unacknowledged for (`TCP_USER_TIMEOUT`) | 3 s |
| Close after a frame stays queued for | 30 s |
| Delay before a redial | 50 ms, doubling to 800 ms; times 0.5 to 0.75 for the lower operator id and 1 to 1.25 for the higher |
| The same after a TLS alert, such as for an unknown key | 4 s, times the same factors |

Either side dials, so a restarted operator is connected after one handshake, and one reachable
direction suffices. A new connection replaces the current one, with one exception that settles
simultaneous dials: a connection that the lower id dialed less than 2 s ago is kept against one
that the higher id dialed.

These are calculated upper bounds at one operator with at most 16 cores, for 100 members and the default
parameters. The faulty peers are 33 members, 42 newcomers (a third of the largest roster) and all 256
remembered former members, of which one at a time can have a member's bulk link. The sizes of short messages and the growth in decoding are estimates.
Tests cover the mechanisms; no run has applied all loads together.

## Memory

| Buffer | Limit | Total, MB |
|---|---|---|
| Partial frames and queued unicast frames, control and lane channels | the shared third and their reserves in a budget of 96 MiB | 60 |
| The same, bulk channel | the same in one of 256 MiB | 161 |
| Queued broadcasts, which all queues share | 30 s, at up to 250 KB/s on a link of 200 Mbit/s | 8 |
| TLS, reassembly and queue buffers outside the budgets | 345 KiB for each connection of a member or newcomer; 644 KiB for each former member | 275 |
| Waiting catch-up and sync requests | 32 of 4 KiB for each peer and serving budget | 53 |
| Responses that are being read from disk | 2 of 16 MiB for each of three serving budgets | 101 |
| Uncommitted batches | for each member 1 MiB verified, 2 MiB unverified and 2 MiB relayed | 173 |
| Relayed blocks, progress reports, votes and complaints | the latest of each member | 1 |
| Early signature shares, and requests for old signatures | 64 of each for a member or newcomer | 1 |
| **Sustained, in the process** | | **833** |
| Decoded messages of one turn, if all partial frames complete at once | about twice the first two rows | 442 |
| Kernel socket buffers | fixed, except for data in flight and bulk receive buffers; `net.ipv4.tcp_mem` limits the sum, by default to 9% of 8 GiB | 800 |

A bulk connection is read until the core has 8 MiB of its messages left to take, so a stalled core adds
what arrives during the stall.

## Outgoing traffic

| Responses | Limit for each peer | Members, MB/s | All faulty peers, MB/s |
|---|---|---|---|
| Batches for lane repair | two equal shares, 278 KB/s | 9.2 | 9.2 |
| Blocks and complete proposals | 768 references for each round interval, 261 KB/s | 8.6 | 8.6 |
| Batches of the leader's open proposal | 2.1 MB/s while these three rows stay below 8.4 MB/s together; otherwise 524 KB/s, less the peer's use of the other two | included | included |
| Catch-up, state and history | any part of 20 MB/s that these four rows leave; otherwise 400 KB/s, less the batches and blocks that the peer fetches. Former members have one share together, and at most 5 MB/s. | 2.2 | 17.2 |
| Second copies of blocks and complete proposals | 261 KB/s | 8.6 | 8.6 |
| Probe replies, view certificates and repeated votes | 50 probes and 50 others a second, in two copies | 2.3 | 4.8 |
| Shares and group signatures | 160 a second, in two copies | 2.1 | 4.8 |
| Time reports | one for each request | 1.3 | 2.1 |
| **Total** | | **34** | **55** |

Both totals exceed a link of 200 Mbit/s, which carries 25 MB/s. The first five rows therefore also share what the
own lane leaves of the estimated uplink, which keeps the queue of the link short wherever that queue is.

| Subject | Rule |
|---|---|
| Start and minimum | Half of the ordering rate: 7 MB/s. One ordering rate of the estimate stays reserved for the lane. |
| While responses are most of the traffic | The estimate falls from 50 ms of queueing. Until the first queue, their part grows by a tenth in each round interval. |
| Shares | The requesting members get equal shares. Newcomers and former members have one together. |
| Bursts | A peer without a debt gets one response of any size, and a voter 524 KB of the open proposal's batches. Faulty peers that request these at the same moment can still fill the link briefly. |

Control messages also have priority on the operator's own interface. Any host can saturate
the incoming direction.

Beside 33 faulty members and all non-members, an honest member keeps at least 200 KB/s at each server whose link is full.

## Processor time

| Work | Limit |
|---|---|
| Decryption and decoding | 100,000 messages a second on each control and lane channel, in equal shares; 4,000 on a bulk connection; 100 on a former member's |
| Signature checks of batches | the window, in which every lane keeps its quota |
| Pairings | an invalid certificate or signature bans its sender |
| Forwarded requests | 4 a second for each newcomer |
| The lifetime limit of an issue or split | one step for each distinct multiple of a quota that sites have reached |

Faulty lanes can fill the shared half of one voter's window. That voter then verifies what a proposal has
beyond a lane's quota during the round.
