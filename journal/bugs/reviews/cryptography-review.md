# Cryptography review

A model that did not write the code read `crates/dealing`, `crates/crypto`, `crates/verify`, the JavaScript and Python verifiers, the TLS setup and the handling of secrets in `crates/ceremony`. This is a model review and no outside audit.

No equation, parameter, challenge input or subgroup check was found wrong. Old key shares were not erased from memory; that and three other defects are fixed.

## Sources

**The body of Groth's paper (ePrint 2021/339) was not available, only the start of its abstract.** [A later review](paper-comparison.md) compared the code with its text. These were read instead:

| Source | Used for |
|---|---|
| Alin Tomescu, "Groth21 PVSS" (alinush.github.io/groth21), in full | Both proofs, `S`, `Z`, rejection sampling |
| dfinity/ic, `fs_ni_dkg/nizk_sharing.rs`, and the prover, verifier and oracles of `nizk_chunking.rs`, at `10b47a8b` | Equations and challenge inputs; their comments cite sections 6.4 and 6.5 |
| dfinity/ic, `dlog_recovery.rs` at `046abd7c` and `encryption_key_pop.rs` at `57673bdb` | Search range; proof of possession |
| The called functions of blst 0.3.17, commonware-cryptography-curve25519 2026.10.0, ed25519-zebra 5.0.1, rustls 0.23.49, rand 0.10.5, borsh 1.9.0, zeroize 1.9.2 and @noble/curves | The assumptions named below. Field arithmetic and assembly were not read |
| The type stubs of py-arkworks-bls12381 0.5.0 | Checked and unchecked decoders. Its source was not read; the shared vectors test its subgroup check |

The author used the first two sources too, so an error that both share would go unnoticed. The bounds below were therefore derived again.

## Findings

| | Finding | Fix | Regression test |
|---|---|---|---|
| 1 | After a refresh, 4 of 4 operators had their whole previous share in memory. A quorum of old shares signs for ever. | The stack is zeroized after each operation on a secret. Shares and decryption keys are behind pointers. Stored secrets no longer use Borsh's `Arc` decoder, which frees a `Box` with a copy. | `erase_old_share_and_decryption_key_from_memory`, on real processes |
| 2 | All decryption keys and dealings of a process came from one hash ratchet without new entropy. One disclosure of memory gave every later share until a restart, whatever the number of refreshes. | `EntropySource::System` draws each seed from the operating system. The simulator keeps a seeded source. | `reproduce_no_seed_from_copy_of_system_source` |
| 3 | Masks came from `random_range`, which rand documents as biased in up to 1 of 2^64 samples. The masked sums were therefore not exactly independent of the chunks. No practical use of this is known. | `Uniform`, which is unbiased. | `reject_random_word_that_biases_mask` |
| 4 | JavaScript's `verifyCheckpoint` ignored a misspelled or positional `period` and accepted any current checkpoint. | `checkPeriod` refuses unknown fields. | `packages/javascript/test/vectors.test.ts` |
| 5 | The next epoch's decryption key is registered in advance, so one refresh does not end the exposure of a copied `epoch.secret`. The documentation did not say so. | Stated in `docs/protocol/dealings.md`. The design is unchanged, because absent operators must get shares. | None |

### Finding 1, step by step

Method: a release build, 4 operators, one refresh. Three seconds after the old secrets left the disk, each process's private writable mappings of up to 64 MiB were searched for their 64-bit limbs, in stored and in Montgomery form. The current share was the positive control.

| Build | Whole copies of the old share, per operator | Copies of 2 or 3 of its 4 limbs | Operators with a limb of the old decryption key |
|---|---|---|---|
| Zeroization on drop only | 2 | 1 to 4 | 1 |
| With stack zeroization and the new decoder | 0 | 1 to 4 | 0 |
| **Also with keys behind pointers** | **0** | **0** | **0** |

The second build passed the regression test in the test profile, and only the release build showed the partial copies. Their probable cause is the move of an enumeration whose unused bytes had held the share. Erasure depends on code generation, so run that test with `--release` too after a compiler update.

The test later failed in 9 of 9 runs of the test profile, after a change to state sync that touched no secret. One Montgomery limb of the old decryption key was in a freed heap block of each operator that had not restarted. The stack was zeroized once for a whole pass of the ceremony, so a value built later in that pass could carry a stale limb to the heap in its padding. That mechanism is inferred; the value was not identified. With a zeroization after each operation on a secret, the test passed 5 of 5 runs.

Wrong guesses: the start-up seed passed through a `Vec` that was not zeroized and was expected to stay in memory, but one search (without a positive control) did not find it. A stack overflow seemed to show that jobs need over 512 KiB; the cause was the zeroization buffer itself.

## Dealings

Write `s_ij` for the logarithm of the subgroup component of `C_ij - d_i R_j`. Every statement defines these values, so soundness needs no extraction.

- **Sharing.** If an equation's relation is false, at most one `x'` satisfies all three. Otherwise `sum(x^i (s_i - a(i))) = 0`, which for a wrong share holds for at most `n` values of `x`. The total is `(n + 1) / p` per query.
- **Chunking.** `y_0`, `U_k` and `V_k` fix `sigma_k` before the subsets are drawn, even if `y_0` is the identity. The first `n + 1` equations fix the responses. The last then says that a polynomial in `u` of degree 128 is zero, whose coefficient `k` is `sigma_k + sum(e_ijk s_ij) - w_k` and whose constant term precedes `u`. Two sums that differ by a chunk of magnitude `Z` or more are not both in `0..Z`. The total is `2^-128 + 128 / p`; one bad chunk suffices, so there is no factor `16 n`.
- **Parameters.** `S = n m (B - 1)(E - 1)` and `Z = 2 l S` match both sources at `E = 2` and `l = 128`. `Delta < E` gives `Delta = 1`. At `n = 128`, `Z` is below 2^35, within the 2^36 of `SmallMultiplier`.
- **Zero knowledge.** An honest sum is in `0..=S`, so each value in `0..Z` has exactly one of the `Z + S` masks. An attempt is accepted with probability `(256 / 257)^128 = 0.607` for all chunks, so the attempt count reveals nothing. Each response has its own uniform nonce. The encrypted masks are hiding only under DDH in G1, so the chunking proof is computational zero knowledge. DFINITY's prover also keeps `beta_k` across attempts.
- **Challenges.** Each covers all earlier messages of its proof, and everything that DFINITY's covers except the constant generators and repetition count. They add the registry, epoch, attempt, threshold, recipient ids and dealer. Scalars are reduced from 512 bits.
- **Subgroups.** Encryption keys and G2 points have full checks. For other G1 points the argument needs complete additions. blst uses a table with incomplete ones below 32 points, which equals `MIN_PIPPENGER_POINT_COUNT`, and a dealing has over 290. This is an implementation detail of blst, which `sum_products_of_points_outside_subgroup` tests.
- **Timing.** In the x86-64 release build, the scan for an honest chunk is a loop of `pcmpeqd`, `pand` and `por` without a data-dependent branch. Nothing else was disassembled, and no timing was measured.

A one-off verifier on py-arkworks-bls12381 evaluated Tomescu's equations one by one, with a subgroup check of every point. It agreed with `verify_dealing` on 12 of 12 dealings: honest, out of range but provable, at the bound, and of another dealer, each at `n` = 1, 4 and 100.

### Worst-case decryption

At `n = 100` the search has 528 chunks and a table of 1.88 million entries. Chunks at the bound add 7.5 million giant steps. `dealing_benchmark`, one thread of a shared 32-core virtual machine at load average above 100, range of three runs:

| `n` / faulty dealers | Dealings that verify | Every chunk at the bound | Peak memory |
|---|---|---|---|
| 100 / 33 | 2.2 to 2.5 s | 4.9 to 6.2 s | 47 MB |
| 128 / 42 | 2.0 to 2.2 s | 6.4 to 8.6 s | 58 MB |

The default `switch_deadline_ms` is one hour. Key generation waits only 5 s, and a genesis may set any deadline. A recipient that misses it decrypts from the stored dealings afterwards, so this delays signing and loses no share.

## Known bugs of other implementations

| Bug | Test |
|---|---|
| Commitment of the wrong length or degree | `reject_commitment_of_wrong_length`, `reject_identity_as_first_or_last_coefficient` |
| The sum loses degree | `reject_combination_that_loses_degree_or_secret` |
| Index 0, duplicate or out of range | `reject_invalid_dealer_indices`, `keep_first_share_and_ignore_indices_outside_committee`; the evaluation point is the index plus 1, added in the field |
| Rogue contribution | `reject_rogue_coefficient` |
| Key without proof of possession | `reject_key_without_known_secret`, `refuse_rogue_key_without_possession` |
| Identity key or signature; keys that sum to zero | `refuse_identity_malformed_and_off_subgroup_keys`, `refuse_identity_signature_under_keys_that_sum_to_zero` |
| Point outside the subgroup | `reject_coefficient_outside_subgroup`, `ignore_small_order_components`, `refuse_signature_with_cofactor_component` |
| Wrong constant term; unknown dealer | `reject_wrong_constant_term`; `store_dealing` requires a member |
| A private message contradicts the log | Not applicable: there are no private messages |
| Old shares erased too early | `erase_old_secrets_after_switch_and_after_catch_up_but_not_before` |
| A stored share off the polynomial | `replace_stored_share_that_is_not_on_agreed_polynomial` |
| A sender overwrites a share | `keep_first_share_and_ignore_indices_outside_committee` |
| Two invalid shares cancel | `return_valid_results_when_invalid_shares_cancel` |
| Replayed dealing | `reject_dealing_replayed_in_other_context` |
| Threshold off by one | `sign_with_67_of_100_shares_and_not_66` |
| Out-of-range chunks pass the proof | `decrypt_out_of_range_chunks_that_pass_proof` |
| Ed25519 batch and single verdicts differ | `accept_all_small_order_encodings`, `accept_torsion_components_and_refuse_unreduced_response`. They compare both libraries, but only with the instructions of the CPU that runs them |

## Other code, without findings

- **Ed25519.** Both libraries use the cofactored equation, require a reduced `s` and draw 128-bit weights. Each job's seed is secret and drawn after its signatures are fixed. commonware rejects an empty batch, which the single path handles.
- **BLS.** Votes, acknowledgments, checkpoints and proofs of possession have four distinct tags. Shares are combined without subgroup checks, and every result is checked. The 63-bit weights of the share search decide only which shares are combined and who is suspected.
- **Unsafe code.** Each foreign call has pointers of the expected sizes, the one slice cast is between transparent types, and no empty slice reaches a blst function that indexes it.
- **Domains.** Hash domains have no length prefix, and none is a prefix of another. The identity key also signs TLS handshakes, whose input starts with `0x20`; requests and batches start with `0x0e`.
- **Verifiers.** All three bind the leaf index, tree size and exact path length, and refuse identity, off-subgroup and non-canonical points. Rust's `verify_checkpoint` checks only the signature, as it documents; the JavaScript and Python functions also check the age.
- **TLS.** Client authentication is mandatory, the handshake signature is verified against the presented key, the dialer compares that key with the expected peer's, resumption is off, and a removed peer is disconnected.

## Open

- A security proof for plain ElGamal with Schnorr proofs of possession in place of the paper's chosen-ciphertext-secure encryption.
- CPU registers, swap and kernel buffers are not erased. The memory search covers shares and decryption keys, not a dealing's randomness, which the same zeroization protects.
