# Who verifies which dealing, and what an operator persists

## Problem

A ceremony needs `n - f` dealings with `f` approvals each besides the dealer's: 67 x 33 = 2,211 verifications at 100 operators. If every operator verifies every dealing it takes 9,900, and on one shared machine that is most of the ceremony's time.

## Options

Setup: 31 operators in one process (`crates/ceremony/src/tests/cluster.rs`), real dealings, simulated steps of 100 ms, two verifications per operator and step. In the faulty case the first 10 dealers send a corrupt dealing and nothing else. The minimum without faults is 21 x 10 = 210; verifying everything would take 930.

| Rule | Verifications | Approval requests | Steps until the sharing is defined |
|---|---|---|---|
| A: the first quorum of dealings not known to be invalid, nearest preceding dealer first | 630 | 123 | 17 |
| A, 10 faulty | 920 | 123 | 22 |
| B: as A, but only the `f` members after the dealer start at once; the others after a delay | 210 | 63 | 18 |
| B, 10 faulty | 700 | 122 | 38 |

The wrong guess was that the order in A would be enough. It helps only when dealings queue up. When verification keeps pace with their arrival, each operator has one candidate at a time, and all verify it before the first approvals commit: 630 is exactly 21 x 30.

B reaches the minimum. With faults it pays one delay (0.5 s + 40 ms per member) for the silent verifiers. B is the choice, since a ceremony takes CPU time from transfers but nothing waits for it.

Dealers start 50 ms apart, so 10 MB of dealings reach each operator over 5 s and not within one block. A resubmission waits 2 s plus 1 ms for each 8 bytes, which is 15 s for a dealing, and then doubles twice.

## No protocol progress is persisted

Persisting the phase, the own dealing and the verdicts would add a recovery path for each phase. Instead each pass compares the replicated state with the key ring and does what is missing. A restarted dealer creates a second dealing, which is safe because the ledger keeps the first and both are encrypted sharings. Only decryption keys and shares are on disk, each before the ledger hears of it.

Erasure had one trap: after a restart the operator replays states that are older than its secrets, and "erase what the state does not address" would erase the current share. Each secret therefore carries its epoch and is erased only by a state that is past it. A key can be registered only in the epoch that generated it, so that a delayed registration cannot name an erased key.

The generator is a hash ratchet. With one seekable ChaCha stream, its state in memory would reproduce every erased decryption key and dealing. A seed from the operating system for each use later replaced the ratchet (`cryptography-review.md`).
