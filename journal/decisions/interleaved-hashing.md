# Interleaved SHA-256

**Problem.** Without AVX-512, SHA-256 was 52% of a profile of loading and execution at 80 million receipts. The library then hashes one
message at a time, after copying it into a padded buffer. Each `sha256rnds2` waits 4 cycles for the previous one, although Zen 3 can start
one every 2 cycles. The roofline is therefore 64 cycles for a block, or about 20 ns on this machine.

The library's kernel for pairs takes only 64 or 72 bytes, and our nodes have 65. `sha256/interleaved.rs` pads in registers and interleaves messages.

| ns for one message, best of 200 | Receipt, 1 block | Node, 2 blocks |
|---|---|---|
| `sha2` | 70.3 | 96.6 |
| Padding in registers | 37.4 | 74.7 |
| 2 messages at once | 32.5 | 53.3 |
| 3 | 30.5 | 49.7 |
| **4** | 30.1 | 49.0 |

The second block of a node depends on one byte, so its schedule could come from a table of 64 KB. At 1.2 times the roofline that was not tried.
With AVX-512, batches of 16 or more still go to the library; no such machine was at hand to compare.

## Execution against release 0.2.0

The ledger benchmark on an idle Zen 3 machine, 80 million receipts, `--blocks 200`, a uniform transfer in the median block, three runs. The
new builds ran side by side in five processes and the release in two, on separate cores.

| us | Without the holdings index | With it |
|---|---|---|
| 0.2.0 | 3.39, 3.45, 3.41 | 3.61, 3.59, 3.87 |
| Now, with the library's hashing | 3.83, 3.65, 3.63 | 3.99, 3.75, 4.00 |
| **Now** | 2.42, 2.06, 1.87 | 2.38, 2.30, 2.01 |
| The same, prefetching the queues of the holdings index; no gain, not kept | 2.04, 1.94, 1.88 | 2.47, 2.23, 1.90 |

The second row stands in for AVX-512, where hashing has not changed, and is still 3 to 13% slower. It is not instructions: outside the compression
function, Callgrind counts 4,970 for a transfer in 0.2.0 and 4,986 now (1 million receipts), after the three sorts of each block's changes became one.
What remains is presumably memory: each change now also enters the list of recent changes, the states of recent blocks and the next snapshot's patch.

## With AVX-512

The library's kernel for 16 messages copies each into a padded buffer and writes each digest word by word. `sha256/transposed.rs` pads with constants and transposes in registers.
On a busy Zen 4 machine at 3.7 GHz, ns for one message:

| | Receipt, least; median | Node, least; median |
|---|---|---|
| 16 lanes | 22.6; 24.9 | 40.2; 43.1 |
| The same with a loop of 16 rounds; not kept | 23.6; 25.2 | 41.1; 42.4 |
| The SHA extensions, 4 messages | 17.8; 25.1 | 33.9; 46.9 |

We expected 14 ns a block. Zen 4 starts one rotation of 512 bits in a cycle, and only 1.5 to 1.8 instructions of such a mix, which gives 17 ns. The SHA extensions win in the best runs, presumably while the core's
other thread is idle. The 16 lanes stay because the slowest machines are the busy ones. No other processor was measured.

## Reading each record once

In a profile of a virtual machine among 100, the portfolio counts, the holdings index and the states of recent blocks took about a seventh of execution. Each read scattered records or nodes that the
block touches anyway, and a block has more of those than the TLB has entries. The journal now has each overwrite's new value, and a level saves a node when it overwrites it.

One operator with 80 million receipts at 20,000 transfers a second for 25 s, both builds at the same time. The execution thread took 5.5, 5.1 and 5.3 us a transfer before, and 4.9, 4.0 and 4.6 with these
changes and the kernel above. They were not timed separately.
