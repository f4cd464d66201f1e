# Verification of request signatures

## Problem

Every operator verifies every request, 30,000 per second at peak. If two operators disagree on one
signature, they disagree on a batch. ZIP 215 describes the cause: implementations that conform to
RFC 8032 need not accept the same signatures. Its rules make single and batch verdicts agree, so
only libraries that follow it were candidates.

## Measurements

One core of a shared 32-vCPU Zen 5 virtual machine, load average 12 to 32. Microseconds per
signature from wire bytes, with distinct keys; range of the medians of repeated runs. The first two
rows are from `signature_benchmark`. For the last two, the commonware crate was built without its
`std` feature, which forces the portable code, and timed alternately with zebra three times.

| Batch size | 1 | 4 | 16 | 64 | 256 | 1,024 |
|---|---|---|---|---|---|---|
| commonware-cryptography-curve25519, AVX-512 IFMA | 18-24 | 19-31 | 7-12 | 5-9 | 5-7 | 3.6-5.6 |
| ed25519-zebra | | 30-38 | 22-30 | 20-29 | 20-26 | 18-24 |
| commonware, portable | 48-55 | 51-74 | 32-47 | 29-39 | 22-31 | 20-28 |
| ed25519-zebra, in the same runs | 41-47 | 27-31 | 21-25 | 20-28 | 17-22 | 16-20 |

## Choice

- Commonware with IFMA: 30,000 signatures per second take 0.11 to 0.17 of a core in batches of
  1,024.
- Zebra for batches on x86-64 without IFMA, where it is 1.2 to 2.4 times faster. Other
  architectures keep commonware, whose NEON code was not measured.
- Batches below 4 are verified singly. We assumed that a batch of one costs as much as a single
  verification; it took 95 us against 22 us.
- Verification across lanes matters: 100 lanes at 10 batches per second carry 30 requests each, and
  batches of 16 cost twice as much per signature as batches of 1,024.

Building commonware without default features compiles and passes every test, but silently disables
IFMA. The manifest names the `std` feature for that reason.

Two libraries in one consensus rule are a risk. `crates/crypto/tests/ed25519.rs` requires equal
verdicts from both, singly and in batches, on 1,092 cases: all 196 pairs of small-order encodings,
64 pairs of torsion components with a reduced and an unreduced `S`, and 768 flipped bits.

## Own arithmetic without IFMA

**Problem.** Without IFMA the fastest of five libraries took 18 us a signature, which is 1.4 of an operator's 2 cores at
75,000 a second. The dalek family spreads the four coordinates of one point over the AVX2 lanes, which needs shuffles, and
computes both square roots with scalar code. Thousands of independent points need neither.

All times are for one Zen 3 core at load averages of 35 to 60, where a busy sibling thread adds up to half. Each row is the
quietest batch of runs that alternated with the previous row.

| Change | us a signature | Batch |
|---|---|---|
| ed25519-zebra | 18.3 | 1,024 |
| Four points in the lanes, for square roots and buckets; equal keys merged; coefficients of 128 bits | 10.0 | 1,024 |
| Products written in place | 10.0 to 9.4 | 512 |
| `vpmuludq` as inline assembly, because LLVM multiplied by 19 in 64 bits | 9.3 to 9.0 | 512 |
| Rejected: columns one after another, with barriers against reordering. LLVM spilled more. | 8.8 to 10.3 | 512 |
| Memory operands and a fixed order in assembly: 291 instructions a product, not 385 | 9.0 to 8.6 | 512 |
| Hints for the square roots of keys: on a hit; on a miss, with its page fault | 8.0 to 7.1; to 8.4 | 1,024 |
| Intermediate values of an addition in a reused buffer | 7.1 to 6.3 | 1,024 |

`journal/measurements/figures-peers.md` has the final comparison and the roofline. One key for a whole batch of 1,024 took 4.4 us
before the last two rows.

- **A lane handles one 32-bit word of each scalar.** With four different points in the lanes, two could need the same
  bucket. Windows of unequal width fill a word exactly, and the batch size selects their number.
- **Signed digits come from a bias** and not from carries. A coefficient is a random 128-bit number minus that bias.
- **The key cache stores only `x`**, and checks it against the curve equation. A cache of points would need the keys, a
  lock, and trust in its own correctness for a verdict on which operators must agree. It pays from a hit rate of about a third.
- **Below 12 signatures zebra is faster**, because 256 doublings use only one lane.
- **Batch size.** From 1,024 to 4,096 gains 8%, so jobs do not wait for more: on 100 machines they already hold 900 to 1,700.
- **Invalid signatures** cost what they did: one more check of each sender's group, or of each request of a call.

In ten whole operators of 2 cores on an idle machine, three alternating runs each:

| Offered 75,000/s for 10 s | Committed per second | Block proof, p99 | CPU time of a transfer |
|---|---|---|---|
| ed25519-zebra | 56,900 to 64,900 | 3.3 to 7.1 s | 26 us |
| Own arithmetic | 74,300 to 75,000 | 0.54 to 0.57 s | 16 to 18 us |

| Not built | Reason |
|---|---|
| Hints with IFMA | The library takes keys only as bytes, so it needs a fork. |
| Own IFMA or AVX-512F code | No machine here could run its tests. By instruction count, IFMA would take about 2.2 us against the library's 3.5. |
| Floating-point limbs | By count, a quarter fewer instructions on Zen 3, and slower on Intel cores with two floating-point ports. |
| Multi-buffer SHA-512 | Hashing is 3% of the profile. |
| `x` coordinates in each batch | They would save the remaining square root, but add 32 bytes to 139, and packets cost more. |
| Shorter coefficients | 96 bits would save about 4%. |

**Wrong guess.** The two multiplication routines looked like the whole cost. Copies that the compiler made around them
were a fifth of it.
