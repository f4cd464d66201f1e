# A second reading of the dealing code

A model that did not write `crates/dealing` read its prover, verifier, combination and decryption line by line against `docs/protocol/dealings.md`, and derived each soundness argument again. The paper's text was not available, so this is not the [comparison with the paper](paper-comparison.md), and it is not an audit.

| Checked | Argument | Result |
|---|---|---|
| Sharing proof | `x` follows the statement and `x'` follows the nonces. The three equations force `sum(x^i s_i) = sum(x^i a(i))`, a polynomial identity in `x` of degree `n`. | matches the specification |
| Chunking proof | `y_0`, `U_k` and `V_k` fix each mask before the subsets are drawn. `w_k`, `D_i` and `W` precede `u`, and the powers start at `u^1`, so the nonces cannot absorb a wrong sum. Two sums in `0..Z` differ by less than `Z`, also modulo `p`. | matches |
| Batched equations | Each has its own power of a challenge that covers both proofs. | matches |
| Binding | The context has the registry, epoch, attempt, threshold, and each recipient's id and key; the statement adds the dealer. | complete |
| Small-order components | Verification and decryption multiply by the same cofactor, so both see the same plaintext. The secret key multiplies only subgroup points. | sound |
| Search | The giant steps cover `-Z..Z`, and every candidate is confirmed by a multiplication, so a fingerprint collision gives no wrong chunk. | complete |
| Degenerate sum | Cancelling the top coefficient needs the honest dealers' coefficients, because a dealing must encrypt real shares. | not reachable with `f` faulty recipients |
| Proof of possession | It names the operator id but not the registry. That suffices only because a registry never reuses an id and each key is generated for one id. | holds |

No defect was found in the crate. One was found in its caller: the job that creates a dealing held the dealer's share and the ChaCha generator by value. Running a boxed closure moves them to the stack and frees the box without zeroizing it, and the generator's seed determines the encryption randomness of the whole dealing. Jobs now hold secrets behind their own zeroized allocations. Copies on the stack remain.
