# Block proofs in the commands, the packages and the page

**Problem.** Every live check waited up to 2 s for a checkpoint. Block proofs remove that wait, but a saved one must never
pass for a current proof, and existing calls must keep returning what deployed verifiers read.

## Decisions

| Question | Options | Chosen |
|---|---|---|
| Freshness of a saved file | Default to "at most 2 s old"; require a nonce or a height | The second. `verify` has no rule that depends on the clock, and the packages have no default. |
| More than 256 receipts | Later pages by the first page's height; one nonce for all | One nonce. Pages by height would be quicker, but a saved list could not be verified by its nonce. |
| What the page saves | The block proof that it showed; a checkpoint proof | The batch proof of that block's period, if it has the same record and standing, because deployed verifiers read it. Otherwise the block proof, with a note. |
| Age of a live verdict on the page | The block's timestamp against the device's clock; a stopwatch | A stopwatch from the click, on both the wall and the monotonic clock. A dropped file has no age and is never green. |
| A commit whose proof fails | Return no proof; throw | `MissingProofError` with the acknowledgment, which is not an `UnavailableError`, so that nobody repeats the write. |

The independent checker's verifier follows the specification and shares no code, but its author had read the Rust verifier.

The packages and the page of release 0.2.0 refuse a block proof, and the packages also one that is relabelled as a batch proof
(`test_refuse_block_proof_in_deployed_verifiers`). Its `vidalia verify` was tried once, and said `malformed`.

## Timings

Four operators on loopback with 2 million receipts and 64 bytes of terms, a release build without LTO, and a new client
for each run. Other jobs kept the 32 cores at a load average of 50. Seconds, three runs each. Back-to-back checkpoint reads wait a whole period.

| Receipts | Interface | By nonce | Checkpoint |
|---|---|---|---|
| 1 | `collateral` | 0.21, 0.18, 0.20 | 1.41, 2.01, 2.01 |
| | Python | 0.27, 0.19, 0.20 | 1.31, 2.01, 2.00 |
| | JavaScript | 0.40, 0.47, 0.45 | 1.83, 1.76, 1.76 |
| | Page, from the click, five runs beside release 0.2.0 | 0.26 to 0.38 | 1.78 to 2.49 |
| 256 | `collateral` | 0.24, 0.19, 0.20 | 1.31, 2.01, 1.99 |
| | Python | 0.21, 0.30, 0.20 | 1.30, 2.02, 2.03 |
| | JavaScript | 0.54, 0.54, 0.49 | 1.31, 1.73, 1.69 |
| 20,000 | `collateral` | **2.58, 2.72, 3.07** | 2.03, 2.02, 1.98 |
| | Python | 2.62, 2.61, 2.53 | 3.58, 4.11, 3.74 |
| | JavaScript | 3.11, 3.11, 3.30 | 3.71, 3.70, 3.82 |

The worst gap was the command's large check, which was slower by nonce. Each page waits for its own block, and only 8 were in flight.
With 32, run alternately at a load average of 103 to 124:

| Receipts | 8 pages | 32 pages | Checkpoint |
|---|---|---|---|
| 20,000 | 3.92, 3.87, 3.28 | 2.23, 2.40, 2.34 | 3.40, 3.45, 2.29 |
| 100,000 | 17.2, 15.4, 18.0 | 8.2, 5.4, 6.5 | 6.8, 7.1, 5.9 |
