# Key generation and resharing

## Problem

With threshold 67 of 100 and 33 operators that may withhold shares, one honest operator without a share loses the group key permanently. An operator that is disconnected for a whole ceremony, and targeted by every faulty dealer, must therefore recover its share from the ledger alone, and no share may be published. All 100 operators must finish in 3 minutes on 32 cores, with decryption tables under 256 MB.

## Methods

The first three columns come from an earlier survey on the same machine type, at n = 100 and t = 67, with honest dealers only.

| | Feldman with reveals (commonware) | Golden (commonware) | Groth21 prototype | This implementation |
|---|---|---|---|---|
| Absent recipient | Its share is published | Decrypts later | Decrypts later, unless a dealer cheats | Decrypts later |
| Dealing | 16 KB, and 6 KB per recipient | 36 KB | 96 KB | 106 KB |
| Create | 18 ms | 161 s | 0.19-0.23 s | 0.22 s |
| Verify | 10 ms | 12-18 s | 180 ms | 64 ms |
| CPU per operator, 67 dealings | 0.9 s | 1,000 s | 12.5 s | 5.2 s (sum of the steps) |

Feldman is the fastest, but a network partition of 33 honest operators publishes their shares, and the adversary then holds 66. Golden needs 28 core-hours per ceremony. Groth21 (ePrint 2021/339) is the only one that meets both requirements. If all 100 operators verify all 100 dealings, the extrapolated total is 730 core-seconds, or 23 s on 32 cores.

The paper's text was not available. The equations come from Alin Tomescu's notes "Groth21 PVSS" (alinush.github.io/groth21) and were compared with `nizk_sharing.rs`, `nizk_chunking.rs` and `dlog_recovery.rs` in dfinity/ic. [A later review](../bugs/reviews/paper-comparison.md) compared the code with the paper itself.

## Setup of the measurements

`examples/dealing_benchmark.rs`, n = 100, one thread of a shared 32-core AMD EPYC virtual machine at load average 10 to 19. Three builds ran side by side, three times. Tables give the range of the three medians.

## Chunking parameters

The chunking proof is approximate. With `l` repetitions and challenges below `E`, it shows that `Delta * s` is in `(-Z, Z)` for some `Delta < E`, where `Z = 2 l n m (B - 1)(E - 1)`. The recipient must be able to search all of that range, for 33 x 16 = 528 chunks.

| `l`, `E` | False proof passes | Range per chunk | Proof points | Worst case, 33 dealers |
|---|---|---|---|---|
| 32, 256 (DFINITY) | 2^-256 | 2^49.6 | 64 | About 90 minutes with a 256 MB table (extrapolated from 0.4 us per step) |
| 64, 4 | 2^-128 | 2^37.8 | 128 | About twice the next row (extrapolated) |
| **128, 2** | 2^-128 | 2^35.6 | 256 | **4.2-5.4 s with a 30 MB table** |

The first row is the bound that the proof gives. A real dealer could not force most of it, since a large `Delta` takes an infeasible number of hash queries, but the switch deadline would then rest on an unproved estimate. Binary challenges remove `Delta`, and reduce soundness to one sentence: a sum cannot be in a range of width `Z` both with and without a chunk of magnitude `Z`. They cost 10 KB and 192 points per dealing, which is 10% at n = 100 but most of the work at n = 4 (create 32-51 ms, verify 12-18 ms).

Chunks stay at 16 bits. 8-bit chunks would double verification, which every operator pays for every dealing, and at n = 128 would exceed the request limit.

## Search

One table serves all out-of-range chunks of a decryption, and is built only if there is one. It is keyed by the x coordinate, which covers `s` and `-s` with one entry.

"Provable" is a real faulty dealer: its chunks are about `Z / 12`, and it centres its masks so that the proof passes. "At the bound" has every chunk near `Z`. That dealing cannot verify, so it gives an upper limit. All times include the honest dealings' 0.2 s.

| Variant | 33 dealers, provable | 33 dealers, at the bound | Peak memory |
|---|---|---|---|
| Projective additions, normalized in batches of 256 (this build also had subgroup checks, 0.1 s) | 2.8-4.2 s | 10.5-14.5 s | 48 MB |
| Batched affine additions, table sized for chunks of `Z` | 2.2-2.7 s | 3.7-3.9 s | 82 MB |
| **Batched affine additions, table sized for chunks of `Z / 4`** | **1.5-1.8 s** | 4.2-5.4 s | 48 MB |

The first version sized the table for the bound. That was the wrong target: 16 large chunks add up in the subset sums, so even 2^60 hash queries allow a mean magnitude of only about `Z / 4` (normal approximation). The search runs outward from 0, so the smaller table is faster for such dealers and still complete for the rest. One faulty dealer costs 0.15 s.

## Verification

| Variant | Verify one dealing |
|---|---|
| Prototype | 180 ms |
| One multi-scalar multiplication for all 104 G1 equations, subgroup check per point | 143-147 ms |
| **The same, with the total multiplied by the cofactor instead** | **66-90 ms** (fastest runs 62 ms) |

A subgroup check of the random linear combination alone would be unsound: the cofactor is divisible by 3, so a bad point would pass one time in three. Checking 128 random subset sums is sound, and was estimated at 20 ms. Clearing the cofactor costs nothing in verification, and the recipient needs it only for its own 32 points per dealing. `blst`'s windowed multiplication builds its table with incomplete additions, which can be wrong for points of small order, so the cofactor multiplication is a separate double-and-add.

The remainder is about 26 ms of decompression for 1,977 points (13 us each) and the multiplications. Uncompressed points would exceed the request limit at n = 128.

## Other decisions

- Equal encryption keys are accepted. Rejecting them looks safer, but two faulty operators could then block every attempt by registering one key.
- Key generation also weights dealings by Lagrange coefficients. A plain sum would save about 0.3 s per ceremony and add a second code path.

## Checks

- Changing bytes of a dealing changes its challenges, so every equation fails at once, and such tests cannot detect a missing equation. `forged_proofs.rs` therefore makes fresh proofs that violate one equation each. Disabling each of the six kinds of equation in turn failed the expected test. So did five other mutations: of the range comparison, the constant term, the dealer binding, the cofactor handling and negative search steps.
- A one-off verifier on py_ecc 8.0.0, written from `docs/protocol/dealings.md` by the same author, accepted four encryption keys and each equation of a dealing at n = 4.
- Not done: a timing analysis, and a security proof for the variant without chosen-ciphertext-secure encryption.
