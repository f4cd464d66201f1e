# Choice of the consensus protocol

## Problem

100 operators, 33 Byzantine, a checkpoint within 3 s of each period's end, and 0.32 cores per
operator when all 100 share one machine. With 33 silent, every quorum needs all 67 honest operators.

## Families

The figures of other systems are from the background measurements that preceded this project
(100 validators on 18 cores); they were not repeated here.

| Family | For | Against |
|---|---|---|
| DAG (Mysticeti, Starfish, Bluestreak) | No leader bottleneck | 25 to 62 ms of CPU per validator per round; fetches on the critical path; a 25 s gap with 33 adjacent frozen validators |
| Simplex with all-to-all votes (alto) | Three message delays | 46 ms of CPU per validator per round, so 10 rounds a second would take 46 cores for 100 operators |
| Minimmit, Alpenglow | Two message delays | Tolerate 19 faults of 100, not 33 |
| Jolteon | Linear; responsive view change | Timeouts are binding; see below |
| HotStuff-2 | Linear; safety depends on the voter's own lock only | A new leader may have to open twice |

Sources opened: the abstract of eprint 2023/397 and the authors' post on Decentralized Thoughts
(2023-04-01). The full text was not available, which is one more reason for the model check.

## Why not Jolteon

Jolteon was the first plan. Three versions were worked through on paper:

1. **Flat rounds, a timeout binds one round.** A round can be entered by a quorum certificate (the
   old leader continues) or by a timeout certificate (the next leader starts). A faulty leader can
   hold both and make an honest successor's first round fail. Repairing it with a separate leader
   number takes up to five round trips for a takeover, and the leader timeout must cover that.
2. **Rounds are (view, index), a timeout binds the view.** The takeover is one round trip. But an
   operator that lost its disk may have signed a timeout that the adversary keeps secret. It could
   rejoin only after a view change, and a stable leader may never cause one.
3. **The same with views of fixed length.** The two-leader race of version 1 returns at each boundary.

With HotStuff-2's rule, no timeout matters for safety, so a forgotten one is harmless. One hole
remained: a wiped operator may have voted in a later view that nobody else knows of. Requiring a
quorum's `NewView` signatures before the first vote of a view closes it, and limiting openings to
indices 1 to 4 bounds the rounds. The fence then follows from what a quorum reports, with no view
change. [model-check.md](../measurements/model-check.md) has the check of these rules.

## Complaints

A complaint binds nothing, so one operator with a slow disk never leaves 66 voters. There is no
amplification at 34 complaints, because 33 liars and one honest operator could then remove a good
leader. The price is a BLS signature on each complaint, so that a certificate can pull along those
who missed some.

## The end of an epoch

The first design gave a final block ordinary empty descendants. If the final block is committed
only through a descendant, catch-up would need the discarded descendants as its proof, and the log
would have to keep blocks that are never executed. Letting the descendants' votes name the final
block again makes one certificate a complete proof.
