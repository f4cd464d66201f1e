# Restored backups

## Problem

In 0.1.0, five of seven operators that restored `data/` from a minute earlier and started first formed a quorum.
Their probes for forgotten votes reached only each other. An acknowledged transfer vanished, two roots were signed
for one period, and an intact operator panicked.

## Decision

Before a share leaves, the operator syncs a committed block that covers it to the secrets directory.

| Question | Options | Choice |
|---|---|---|
| Which block | That of the last signed period; each block with requests, and each that ends a period | The second. The first still loses acknowledgments of the last 2 s. A period needs the block that ends it, or a fork could add a block to it. |
| When | After the log has synced the commit; in parallel with execution | In parallel, on its own thread: one sync on the path of a share instead of two, and none before a vote. |
| Voting below the block | Abstain; treat the block as a lock | A lock: no vote whose parent certificate is from an earlier round. A commit is not synced, so after a power loss of all operators every log can end below the block, and abstaining would halt the registry for good. |
| The lock's measure | Height; round | Round. Certified blocks of an abandoned view can be higher than the signed block. |
| The file | Replace it atomically; two slots | Two slots in separate pages: one sync instead of two. |
| A snapshot above the block | Prove ancestry; accept it | Accept it. If the group signed the block, the snapshot's quorum includes an operator that checked it. |

A conflicting commit now ends consensus and all answers, and keeps the data. The flag is in memory; a restart finds
the conflict again through catch-up, unless the peers have pruned those blocks and offer only a snapshot. It is [stored by now](../bugs/restarts/restart-forgets-conflict.md).

With the file, the restored five commit nothing, and resume by themselves once an intact operator supplies the
blocks (`crates/simulator/tests/serving/backups.rs`). Without it, that test fails on a conflicting vote.

## What failed

- A replayed block that differed from the signed one first counted as a fork, and halted an operator whose own log
  was merely wrong. A conflicting commit never reaches the log, so that case now rebuilds from peers.
- The first version broke promise 5 with six stalling leaders in a row, in 6 of 12 simulated runs. One commit ended
  two periods, the older one's timer fired before the sync, and its backoff added 400 ms. Its timer now starts when
  the sync ends, and the 12 lags equal those without the file. 1,000 random seeds had not found it.
