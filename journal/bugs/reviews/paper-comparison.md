# The dealing code against the paper

A model that did not write the code compared `crates/dealing`, and the polynomial and interpolation functions of `crates/crypto`, line by line with Jens Groth, "Non-interactive distributed key generation and key resharing" (ePrint 2021/339). This is a model review and no outside audit.

The copy is the draft of 16 March 2021, `DKG.pdf` in the repository farazshaikh/NiDKG at `b3faa38a`, with SHA-256 `404dcf88ce0b2cf9e6e489db140dca37a798ea94f067ff98bf73bc61c00ffbc6`. It could not be compared with the archive's file. The algorithms of sections 2.4, 2.5, 4, 6 and 7 and the security model of section 8 were read as extracted text. Section 5, the forward-secure encryption, is not implemented and was read only as section 7.1 repeats it. The [two](dealing-review.md) [earlier](cryptography-review.md) reviews lacked the paper.

**Every implemented equation, range and parameter matches. No code defect was found.** The specification's list of departures was wrong in four points, and the paper's main theorem does not cover this system.

## Algorithms

| Paper | Code | Result |
|---|---|---|
| 2.4 `Share`, Lagrange coefficients | `evaluate_polynomial`, `compute_lagrange_coefficients` | Equal, at the points `1..=n`. |
| 4 `SigShCombine` | `Bls::interpolate`, `try_interpolate` | Equal. The result is verified instead of each share, which suffices because signatures are unique (theorem 1). |
| 6.3 `Prove`, `PVfy`; 7.1 `KVfy` | `get_encryption_key`, `parse_encryption_key` | `z = e x + r` and its check are equal. The nonce derives from the secret and the operator id, which also determine the challenge, so no nonce meets two challenges. |
| 6.4 `Prove` | `SharingProof::create` | `F`, `A`, `Y`, `z_r` and `z_a` are equal; powers start at `x^1`. |
| 6.4 `PVfy` | `SharingProof::add_equations` | All three equations are equal. `R` and `C_i` are expanded into their chunks, as `DVfy` defines them. |
| 6.5 setup | `get_honest_sum_bound`, `get_chunk_bound` | `lambda = l = 128` gives `E = 2^ceil(lambda / l) = 2`. `S = n m (B - 1)(E - 1)`, and `2 l S <= Z < p / 2` holds with `Z = 2 l S`. `m = ceil(log_B p) = 16`. |
| 6.5 `Prove` | `mask_chunks`, `finish_proof` | Masks are in `[-S, Z - 1]`, sums in `[0, Z - 1]`, and a retry draws only new masks. `D_0 .. D_n`, `Y` and all responses are equal. The paper's `B_k`, `C_k`, `z_s,k`, `Y` and `x` are named `U_k`, `V_k`, `w_k`, `W` and `u`. |
| 6.5 `PVfy` | `ChunkingProof::add_equations` | The range check and all `n + 2` equations are equal. `w_k` is unsigned, which is its lower bound. |
| 7.1 `Deal` | `Witness` | `a_0`, `s_i`, `s_ij`, `R_j`, `C_ij`, `A_k` and `r` are equal. `S_j` and `Z_j` are absent. |
| 7.1 `DVfy` | `DealingContext::new`, `Dealing::parse`, `verify_dealing` | Has `1 <= t <= n <= N`, the counts, `shvk = A_0` and both proofs. Lacks the pairing check of `Z_j`, distinct keys and G1 subgroup checks. |
| 7.1 `VKCombine` | `combine_dealings` | Equal. `VKVfy` holds by construction. |
| 7.1 `SKRetrieve`, `SKVfy` | `decrypt_share`, `find_large_chunks` | Searches `[1 - Z, Z - 1]` with `Delta = 1`, in G1 instead of the target group. Same weights as `VKCombine`; the share is checked. |
| 8 `Transcript` | `add_approval`, `build_verification_job` | Exactly the old threshold of dealings, from distinct dealers, so at least one is honest. Each is verified against the public share at its dealer's index, by at least one honest operator among its `f + 1` approvers. |

Each challenge covers all inputs of the paper's oracle query, directly or through the hash chain.

## Findings

| | Finding | Change |
|---|---|---|
| 1 | `DVfy` and `Config` require distinct recipient keys, and the code accepts equal ones. The specification said so, but not that this departs from the paper. Equal keys reveal the differences of two recipients' chunks to everyone. The paper's proof of possession can be copied, so it needs the check; here the proof names the operator, so both holders know the secret and could publish their shares anyway. | Listed as a departure. `reject_key_copied_from_other_operator` and `accept_two_recipients_that_know_one_key` test it. |
| 2 | Three listed departures were none. Schnorr proofs of possession are section 6.3, 128 one-bit repetitions are an instance of section 6.5, and the paper also keeps `beta_k` across attempts. The first two differ only from DFINITY's implementation. | The list is corrected, and has the smaller differences that it omitted. |
| 3 | The proof sketch of theorem 18 extracts a faulty dealer's polynomial from "`n - t > t` honest receivers", which is false at `t = 67` of 100. The interpolation needs only `t` honest recipients, and `n - f = t` gives exactly that many. The step therefore holds for at most `f` faulty recipients, and gives no argument for 34 to 66, although the theorem's definition allows them. | Stated in the specification. The promises assume at most `f`. |
| 4 | Theorem 18 needs more than `n - t` recipients of each epoch, fixed when it is configured, that stay honest until they erase their secrets. That is the documented assumption of 34 honest erasures, but it excludes a fully adaptive adversary. | Stated in the specification. |
| 5 | Theorem 18 uses the chosen-ciphertext security of the encryption, which plain ElGamal lacks. The paper proves the two dealing proofs simulation sound (theorems 14 and 15) and not simulation extractable, so it does not supply the proof of knowledge of `r_j` on which the replacement rests. | Already a listed departure. A security proof for the variant is still open. |

The draft has two slips that the code does not copy. The chunking verifier parses `2 l + n + 2` points, where the prover sends `2 l + n + 3`. Theorem 15 bounds the batching error by `n / 2^lambda`, where the polynomial has degree `l`.
