# Peer transport and the threads of a node

## Problem

With 100 operators, each one sends and receives up to about 2,000 small and 1,000 4 KB messages per
second. On one 32-core machine that is 300,000 messages per second, so every 10 µs per message costs
3 cores that signature checks need. A production operator has 2 cores. Encrypting 4 KB takes on the
order of 1 µs, so the cost had to be in system calls and wake-ups.

## Measurement

`cargo run --release -p vidalia-node --example transport_load -- 100 INTERVAL_US 24000` runs 100
processes in a full mesh on loopback, each with 2,970 messages per second each way at random phases.
That is the worst case for batching: hardly two messages to one peer share a write. The figure is the
process's CPU time divided by its received messages, so it covers one send and one receive.

Setup: a 32-vCPU AMD EPYC virtual machine, Linux 7.3, BBR. **Other builds and tests kept the machine
loaded in every run** (load average 16 to 190), and I never had it idle. The variants alternate within
a round.

| Variant | µs per message, rounds 0 to 5 | Median of 1 to 5 |
|---|---|---|
| A. tokio, 2 workers, a reader and a writer task per connection, channels to one consumer | -, 25.6, 21.3, 22.8, 47.7, 29.4 | 25.6 |
| B. One `mio` loop with rustls on the consumer's thread | 37.1, 38.2, 21.9, 29.7, 40.2, 25.7 | 29.7 |
| C. B, with at least 1 ms between turns | 34.2, 26.2, 22.9, 26.7, 26.4, 20.9 | 26.2 |
| D. B, with at least 4 ms between turns | 27.5, 21.6, 24.8, 27.6, 23.4, 20.6 | 23.4 |

| Variant | Median one-way latency in ms, rounds 0 to 5 |
|---|---|
| A | -, 12.8, 68.1, 101.8, 3.1, 12.1 |
| B | 2.6, 1.2, 44.7, 8.3, 2.0, 4.6 |
| C | 1.5, 1.5, 17.9, 5.2, 7.2, 2.2 |
| D | 3.5, 3.2, 7.0, 4.0, 5.5, 3.2 |

A was a throwaway program with the same TLS configuration and traffic; it is not in the repository.

The two tables must be read together. A process that is starved of CPU finds many messages at each
wake-up, so it looks cheap, and pays in latency: A's three cheapest runs had latencies of 13 to 102 ms.
Among runs with a median latency under 4 ms, A cost 48 µs (one run), B 37 to 40, C 21 to 34 and D 21
to 28. I take from this that the single loop saves a little by itself and that the pause between
turns saves more. The CPU medians alone do not separate A from C, and the comparison should be
repeated on an idle machine.

A profile of C was flat: 68% kernel, 24% this program and 8% libc. The two largest symbols were
`finish_task_switch` (7.8%) and `_raw_spin_unlock_irqrestore` (5.8%), and no other exceeded 2.5%.
AES-GCM decryption itself was 1%. No variant went below 20 µs, so further gains need fewer messages
and not cheaper ones.

## Choice

C. The interval is the setting `peers.coalescing_interval_ms`. D is cheaper in five rounds of six, but
a commit passes about ten turns, each of which it delays by up to 4 ms.

- **The core's thread owns the Control and Lane sockets.** A turn reads every ready socket once,
  handles all inputs, polls the core once and writes once per peer. The kernel's socket buffer is the
  only receive queue, and 64 KiB per connection and turn makes it fair.
- **The pause is a sleep, not a poll timeout.** A packet or a job completion that arrives during it
  wakes nobody. Other threads write to the eventfd only while the loop is blocked in `epoll_wait`.
- **The socket is read into one 64 KiB buffer, and rustls is fed from it.** `read_tls` takes at most
  4,096 bytes per call (`READ_SIZE` in rustls 0.23.49), which would be two system calls for a batch
  just over 4 KB. A short read ends the reading, which saves the call that returns `EAGAIN`. I did not
  measure these two separately.
- **Handshakes run on tokio**, which hands the socket and TLS state to a loop. Timeouts and name
  resolution stay ordinary async code, and an unauthenticated client never reaches the core's thread.
- **Bulk uses the same loop on its own thread**, so decoding 16 MiB never delays a vote.
- **Job threads wait on a condition variable**, because spinning takes CPU from the other 99 operators.
- **`TCP_USER_TIMEOUT` is 3 s.** TCP's retransmission delay doubles during a partition, so an old
  connection can stay silent long after the network has healed; a new one does not. This is reasoned
  and not measured, because loopback tests drop no packets.

## Not done

- QUIC: not built. The cost is per message in the kernel, and QUIC would add acknowledgments in user
  space.
- Another allocator: libc was 9% of a profile of a saturated 100-operator cluster, and about a third
  of that was `memmove`. Not tried.

## Wrong guesses

- I expected the single loop to beat tokio's tasks by a wide margin in CPU. It did not: the kernel's
  share is the same for both.
- I expected the transport to dominate a real cluster. In that profile (20,000 transfers per second
  offered, about 15 cores obtained) the core's thread spent 14% of all samples in the kernel, and
  signature checks took 46%.
- `nice -n -15` did not protect a measurement from other programs. With `sched_autogroup_enabled`, the
  kernel divides the CPU between `setsid` groups first, so 100 operators together get the share of one
  compiler run.

## HTTP

One operator of four, 1 million receipts with 470-byte terms, no writes, `wrk -t1 -c32` on the same
loaded machine, three runs of 4 s:

| Request | Per second | Server CPU per request |
|---|---|---|
| latest checkpoint | 51,600 to 79,000 | 14 to 25 µs |
| proof of a random receipt | 14,400 to 20,900 | 124 to 173 µs |
| cached proof from a mirror | 38,900 to 42,200 | 22 to 28 µs |

By extrapolation, an operator's hundredth of 150,000 checkpoints and 90,000 proofs per second costs
0.13 to 0.19 cores.

## One peer delaying the others

Release 0.1.0 had two shared resources that one peer could fill.

**Name lookups.** `TcpStream::connect` resolves on tokio's blocking pool, five threads on two cores. The dial timeout abandoned the future but not `getaddrinfo`, so one name that timed out filled the pool, and no other peer could reconnect. The same 1.5 s timeout covered the lookup and every address, so a dead first name server (5 s in glibc) or a dead first address failed every dial.

| Option | Verdict |
|---|---|
| A larger pool | Rejected: dials start faster than lookups end, so any size fills. |
| An asynchronous resolver crate | Rejected: it bypasses `nsswitch.conf`, so the node and the administrator's tools could disagree. |
| One lookup at a time for each name, on its own thread, with the last addresses kept | Chosen. Threads are bounded by the peer count, and a DNS outage no longer prevents a reconnection. |

**The bulk mailbox.** It held 16 messages of any size, and the bulk thread blocked on it. Six-byte messages within the rate limit therefore took every slot: with 1,000 of them ahead, another peer's message needed over 20 turns of the core. Each link now has its own limit of 8 MiB, and the thread never blocks. A lower message rate was rejected because 33 peers multiply any rate.

## Copies and congestion control follow loss

**Problem.** On 100 machines without loss, the leader received 33,600 TCP segments a second and the median operator
17,600, both with those of the machines' tunnel. The tunnel took 0.55 to 0.9 cores, more than the core's thread. Two
defenses against loss were always on.

| Defense | Cost without loss | Now |
|---|---|---|
| A second copy of control messages | Twice the control packets of the leader and the combiners. An ordinary operator hardly gains, because the idle connection has heartbeats. | For 30 s after a loss or a new connection |
| BBR | It paces a batch in pairs of packets. | After two losses in 10 s, and always on the bulk channel |

A relay that delayed packets of 1,500 bytes by 25 ms each way showed the pacing, with ten batches a second on each connection:

| Batch | Acknowledgments and reads for each | Delay beyond the path, p50 |
|---|---|---|
| 4,400 bytes (30,000 transfers/s) | 2 | 2.5 ms |
| 11,000 bytes (75,000/s) | 3.8 | 10 ms |
| Either, over loopback, where the pacing rate is high | 1 | 0.1 ms |

A socket that had started with BBR stayed paced after a change to CUBIC, so a connection never changes back. The test
machine's default was BBR and could not be changed, so **the unpaced case was not measured there**, and neither was the gain
of omitting copies. `TCP_QUICKACK` changed nothing, and `SO_RCVLOWAT` caused more acknowledgments.

On 100 machines, a later build with both changes received 15,900 segments a second at the median and 24,800 at the leader,
and 17,100 at 75,000 transfers a second, against 23,000 at 60,000 before. The machines and other code differed too.

The first loss costs little because a lane is a probe with 40 packets a second, and losses to four peers enable all copies.
By calculation, copies are off only below a loss rate of about 0.003%. Real machines retransmitted 10 segments a second
without loss, mostly probes to paused hosts, so a retransmission counts only if the peer reports no duplicate.

**Thread priorities.** The core's thread waited for a core about 0.3 ms a turn. A shorter scheduler slice
(`sched_setattr`, 0.3 and 1 ms) did not lower the wake-up delay of a test thread beside three busy ones, on a loaded machine,
so it was not built. In a profile of 40 operators, TLS was under 1% and BLS about a fifth of the CPU time at 4,000 transfers a second.
