# Compound faults on 100 machines

The setup and the figures of 88b7e5e are in [the manual](figures-compound-faults.md). This is
how they came about. Each figure is one run, and the worst driver's submit-to-proof p99, with 8 million
receipts. Most of these builds also logged every peer message. Many changes landed between two rows, so a row
does not show what one of them gains; their own entries have simulated figures.

## Runs

| Build | Degraded, 33 frozen | Degraded scenario 201 | Scenario 301 | Healthy, 70,000/s for 24 s |
|---|---|---|---|---|
| a1b678e | 11.1 s; one saturated driver saw a lag of 5.1 s | 36.7 s; 508,432 unknown; saturated drivers saw lags of 15.8 s | | |
| 98e0b9c: one scheduler, abbreviated proposals, the pacer | | | 22.1 s; 78,441 unknown | 13.5 s |
| 1e368ea: fewer control messages, forgers found once | | | 21.0 s; 8,556 unknown | |
| The same, with workers at a lower priority | | | 16.6 s; 1,487 unknown | 6.4 s |
| f48ddaf: slow start of a lane, half pace under load, measured deadlines | 3.16 s | 22.5 s; 23,136 unknown | 3.57 s | 2.87 s |

Three changes to the test came with the last row, and they all help it: three drivers in place of six on
the reference cluster, merged calls in the Rust client, and a hand-over to the faulty leader in one view
change in place of up to eight. The same build was not run with six drivers there.

## Causes, in the order found

1. **Refusals cost more than queues.** After a commit gap of 1 s, owners refused, and the drivers made 1.85
   million calls in 30 s. They saturated their own machines while operators were two thirds idle.
2. **Proposals and busy lanes filled links.** See [link-sharing.md](../decisions/link-sharing.md).
3. **Slow operators fetched everything many times.** Each healthy operator sent them 5.7 MB/s; with a retry
   budget, 78 kB/s.
4. **Packets are the CPU cost.** The machine's network path took 650 to 680 ms a second at 7,500 packets,
   whether they carried 15 or 20 MB. As soon as anything was late, control messages rose from 120 to over 550
   a second, which made everything later. The last row has 3,500 to 4,500 packets.
5. **Every new leader searched for the same 33 forged votes**, for over 200 ms, and was replaced for it.
6. **The leader has 330 ms a second more to do**, so a slow leader bounded the rate while the median machine
   was 29% idle.
7. **The core thread waited for a CPU** for up to 550 ms a second. Verification and execution now run at
   niceness 4. The measured row used 6 for verification and reads, and 4 for execution and HTTP.

## Not a gain: a larger window

In a burst, lanes carried 62,000 to 67,000 requests a second, half of them copies, while the median machine
was 30% idle. That looked like the window of 1 s divided by a commit latency of 1.3 s. The first 23 s of
scenario 301, on one cluster:

| Window | Unreported part | p99 |
|---|---|---|
| 1 s | a half | 2.84 s |
| 1.5 s | a third | 3.24 s |
| 1.5 s | a half | 3.62 s |

In the simulator, the second variant also raised the worst lag under overload from 2.0 to 2.4 s. The window stays.

## Misses and their bottlenecks

| Target | Measured | What is known |
|---|---|---|
| 70,000/s for 150 s, 80 million receipts | 10.2 s | The median machine spends 457 ms a second on signatures and 258 on execution (175 with 8 million receipts), and is 17% idle. Three honest leaders were replaced for omissions, and the backlog after two of them took a minute to drain. No lower rate was tried. |
| 200,000/s on 4 cores (16 operators, 1e368ea, 80 million receipts) | 141,000/s, 35 s | 20% idle. The busiest operator is offered 36,000/s, and its own requests cost 57 µs each. Not run with 100 operators. |
| 85% of capacity under twice the load, 33 frozen (120,000/s for 26 s, the second window above) | 55,700/s executed in its last 11 s; 46,700/s by the drivers' count; lag 1.1 s | 39% idle at the median; every round waits for the slowest machine. The capacity itself was not measured. |
| p99 within 4 s, 15 s after a partition (f48ddaf) | 8.8 s after 23 s | Five faulty leaders in a row, then a drain at 47,000/s. |
| Healthy acknowledgment within 600 ms | 664 ms | Not analyzed. An owner now syncs its batch before it sends it. |
| 30,000/s with 100 operators on one machine (cdd75e4, 40 s) | 26,950/s, 9.5 s; at 25,000/s offered, 23,900/s and 4.2 s | All 32 cores are busy in both runs. Release 0.1.0 took 8.2 to 8.4 s at 25,000/s in [earlier runs](one-machine.md). |

## Mistakes

- One series ran to its end although a machine had not received the files, and measured nothing. It cost 38 core-hours.
- The read load opened 25,000 connections on each of 12 machines, more than their limit of file descriptors.
- Drivers that start less than about 20 s after their launch are late with small packets.

These series and the simulator sweeps cost about 400 core-hours.
