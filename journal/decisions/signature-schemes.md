# Threshold and aggregate signatures

## Problem

Checkpoints and acknowledgments need one signature under one fixed key from any 67 of 100
operators, while 33 withhold shares or send invalid ones first. Consensus needs quorum certificates
before that key exists. The budget for 33 invalid shares is 100 ms of CPU in a period, and about
10 ms once their senders are known.

## Scheme

Only BLS was built. The other rows were rejected on paper. The FROST row follows the abstract and
introduction of RFC 9591; the ECDSA and hinTS rows are general knowledge, not checked here.

| Scheme | Fixed key | Rounds | Verdict |
|---|---|---|---|
| Threshold BLS | yes, by resharing | 1, no nonces | Chosen for checkpoints and block digests. The signature is unique, so any epoch can sign a period that another left unsigned, and a restart has no nonce to reuse. |
| BLS multisignature | no | 1 | Chosen for votes: it needs proofs of possession but no key generation, so it can order the dealings. Unsuitable for clients, who would have to track the committee. |
| FROST | yes | 2 | Signing is not deterministic, and the signer set is fixed before the second round, so one withholder forces another attempt. |
| Threshold ECDSA | yes | 3 or more | Interactive, with traffic quadratic in the signers. |
| hinTS | no | 1 | Needs a trusted setup, and the key changes with the committee. |

Signatures are in G1, because shares are what is decoded and multiplied most often.

## Finding invalid shares

Setup: `signature_benchmark`, one core of a 32-vCPU Zen 5 virtual machine with a load average of
about 13 from other work. The core alternated between two speeds, at which one share verifies in
0.83 ms or in 1.2 to 1.4 ms. Each cell lists the medians of three runs, in ms, from the first share
to the verified signature. The two programs ran alternately.

| Order of arrival | Verify singly | Search by halves |
|---|---|---|
| no invalid share | 4.4, 4.1, 4.2 | 4.6, 4.3, 2.9 |
| 1 invalid | 100, 87, 97 | 35, 33, 22 |
| 33 invalid first | 101, 87, 66 | 69, 66, 42 |
| 33 invalid, every second | 101, 86, 92 | 103, 104, 66 |
| 33 invalid, every third | 152, 130, 94 | 130, 133, 85 |
| 33 invalid after 66 valid | 154, 96, 94 | 53, 75, 54 |
| 33 invalid first, senders known | 10.8, 6.5, 6.8 | 6.6, 9.2, 6.5 |

1. **Combine first, verify the result.** One pairing check, and no subgroup check of a share.
2. **On failure, verify singly.** The first version. It met the budget only at the faster speed,
   and one invalid share cost as much as 33.
3. **Search by halves.** We expected bisection to lose, since checking both halves of every invalid
   range takes up to two checks per share. Keeping the value in the target group instead of a
   verdict gives the second half by one division, so the search never takes more pairing products
   than there are shares. It pays for a 64-bit multiplication in G1 and G2 per share. It is about
   3 times faster with one invalid share and equal in the worst interleaving. Replaced below.

Of the orders measured, the worst takes 85 ms at the faster speed and 133 ms at the slower, which
misses the budget. A proof of equal discrete logarithms on each share would avoid the pairings,
but would cost every healthy share; it was not built.

Three rules came from counting operations rather than from timing:

- Invalid shares that arrive one at a time would each cause a failed combination. After two
  failures, a set verifies every share first.
- Verifying a suspect's share whenever it could complete the quorum costs 33 checks per message if
  suspects send first. A set stops after 2 invalid shares until its caller marks it overdue (4 took
  11.5 ms on a slow core, and 2 take 8.2 ms). It
  cannot ignore suspects: a repaired operator may be the 67th.
- A suspect that is never cleared costs one check per message for the rest of the epoch, and one
  that is cleared at once can force a search for every second message. Clearing takes 16 valid
  shares, and twice as many each later time.

## Syndrome decoding

Halving still needs a pairing product for almost every share when every third is invalid. Power sums
of a group's residuals locate `w` invalid shares with `w + 1` products and a search over subsets in
the target group, where a multiplication takes 2 us against 750 us for a product. By counting
operations, groups of 8 are best: 7 need more products, and at 10 the subset search costs 8 products.

`benchmarks/peers`, with colluding shares, medians of three alternating runs in ms, at full core speed:

| Order of arrival | Search by halves | Syndromes (chosen) |
|---|---|---|
| 33 invalid first | 32, 31, 31 | 38, 36, 37 |
| every third | 64, 63, 62 | 46, 46, 47 |
| at random | 58, 56, 56 | 47, 47, 49 |
| 7 of every 8, 2 late | 46, 46, 45 | 48, 48, 51 |

The worst order gains a quarter and adjacent invalid shares lose a fifth; the adversary picks the order.
That is less than the halved number of products suggests: a weight takes 0.11 ms and a subgroup check
0.04 ms for every share. Most of the difference from the first table is the machine, whose cores ran up
to 2.5 times slower at other times. Then halving took 129 to 155 ms in its worst order, and syndromes
(with one optimistic attempt) 103 to 128 ms, so the budget is still missed there.

- **Wrong guess:** one optimistic attempt instead of two should have saved 3 ms. It made the set verify
  the 33 valid shares that follow the invalid ones, which a test of operation counts caught. Reverted.
- Secret weights could be applied to the keys once per epoch, saving about 7 ms. Not built: the crate
  has no source of randomness, and weights that hash all inputs need no secret.
- Unweighted syndromes would let colluders frame an honest sender. `tests/share_search.rs` has such shares.

## On a saturated machine

A metric of the CPU time for checkpoint shares replaced an estimate from thread times, and showed two errors:

- The testbed's wrapper of the scheme did not forward the search, so every fault run had verified singly:
  91 to 136 ms at the median operator. A lint now requires wrappers to implement every method.
- The operator that combines block shares cleared its suspects after 16 valid block shares, and searched
  again a few periods later. Periods and blocks now have separate suspects.

The first period then took 94 ms at the median and 111 ms at most, and later ones at most 10 ms. A healthy
period takes 5 ms there, so the core is about half as fast as in the benchmark. Verifying the first shares
singly until four are valid should have been cheaper against early senders; it took 109 and 171 ms, and was reverted.

## Proofs instead of pairings

The search still missed its budget on a saturated machine. The first period's CPU time there, in ms at the
median and the slowest operator, for the adjacent and the random set, one run each:

| Version | Median | Slowest |
|---|---|---|
| Syndromes with hashed weights | 82; 104 | 114; 116 |
| Secret 32-bit weights, applied to the keys once per epoch | 81; 102 | 105; 129 |
| A Chaum-Pedersen proof on each checkpoint share (chosen) | 40; 41 | 48; 51 |

Secret weights vanished in that noise. In the benchmark, at random order, they took 0.39 of the peer's time in
two runs, after 0.44 to 0.46 in three. They stay for block shares and votes. One optimistic attempt instead of two
gave 0.35 to 0.37, but lost in the order "33 first" (0.76 after 0.63), and was dropped again.

Each liar costs a search at least one pairing product, so no search could halve the time. Rejected on paper:

- Hints from peers: testing a false hint also costs one pairing for each liar.
- Stopping when a peer's signature arrives: it spreads the work over periods, and adds to its total.
- A pairing with AVX-512 IFMA: we found no published Rust crate.
- A proof with a 128-bit challenge: about 30% quicker than the search. Only a filter, whose result is verified
  anyway, can have 48 bits.

The proof costs every operator four constant-time multiplications and 39 bytes a share. Suspects' shares were at
first still verified with pairings; a review showed that one repeated share forces 32 of those.

## A new leader among 33 forgers

On 100 saturated machines each new leader searched 67 votes for the same forgers in 200 to 240 ms, and was
replaced for it. It now prefers the signers of the last quorum certificate. With votes in bursts of 10 that takes 6
verifications instead of 69. If the forgers have changed, it takes 73. These are
operation counts from `tests/share_set.rs`; no time was measured.

- Waiting for the preferred members until a timeout would let one of them, by withholding, make the round slower than
  the search. So each attempt still verifies deferred votes, up to one invalid one.
- Only certificates of votes are used, because a forger can send valid complaints.
- Proofs on votes would cost every healthy round four multiplications at every operator. Not built.
- A search on another thread would take the same CPU time, which is what such a machine lacks. Not built.

A second cost came from reading the code: every round or block that reached its timeout verified all 33 suspects again, so
a slow 67th member cost 33 pairings for each message. After one such futile search, the next takes three timeouts. A
repaired suspect that is the 67th then waits that long once.

The simulator ran these changes together with the collectors and the rarer version reports of `acknowledgment-path.md`,
before it had a cost per packet: 100 saturated operators at 30,000 requests a second for 10 s, of which 33 forge votes
and shares and do not propose. The cells list seeds 0 to 3.

| | Replaced honest leaders | Acknowledgment p50, ms | Proof p99, ms |
|---|---|---|---|
| Before | 2, 0, 0, 1 | 1,317, 796, 883, 1,170 | 3,962, 3,112, 3,425, 4,077 |
| After | 0, 0, 0, 0 | 746, 808, 742, 912 | 3,631, 3,169, 2,971, 4,323 |

## Distribution of shares

Checkpoint shares go to all peers, so no aggregator can fail: 50 messages per second and operator.
For 10 blocks per second that would be 990 more, so block shares go to the leader.

Resending shares until peers confirm them needs confirmations and per-peer state. Instead, whoever
lacks a signature broadcasts a request with a bitmap of the shares that it holds, and peers answer
with the signature or their share. The same path serves lost shares, followers, diverged operators
and a silent leader. Requests are batched every 150 ms. `acknowledgment-path.md` has the later changes.
