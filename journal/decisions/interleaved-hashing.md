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
