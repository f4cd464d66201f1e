# Interleaved SHA-256

**Problem.** Without AVX-512, SHA-256 was 52% of a profile of loading and execution at 80 million receipts. The library then hashes one
message at a time, after copying it into a padded buffer. Each `sha256rnds2` waits 4 cycles for the previous one, although Zen 3 can start
one every 2 cycles. The roofline is therefore 64 cycles for a block, or about 20 ns on this machine.

The library's kernel for pairs takes only 64 or 72 bytes, and our nodes have 65. `sha_lanes.rs` pads in registers and interleaves messages.

| ns for one message, best of 200 | Receipt, 1 block | Node, 2 blocks |
|---|---|---|
| `sha2` | 70.3 | 96.6 |
| Padding in registers | 37.4 | 74.7 |
| 2 messages at once | 32.5 | 53.3 |
| 3 | 30.5 | 49.7 |
| **4** | 30.1 | 49.0 |

The second block of a node depends on one byte, so its schedule could come from a table of 64 KB. At 1.2 times the roofline that was not tried.
With AVX-512, batches of 16 or more still go to the library; no such machine was at hand to compare.
