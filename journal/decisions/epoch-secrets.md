# Keeping the epoch secrets

## Problem

Release 0.1.0 kept shares and decryption keys in one file, `epoch.secret`, and read it only at start. A bad checksum stopped the node, and the runbook said to delete the file. Damage could thus accumulate unseen for a 30-day epoch and surface at one joint restart; on `f + 1` disks, following the runbook lost the group key. Three tests failed on that code: a restart after one flipped bit, a running node that should notice the bit, and another operator's file, whose keys the node tried to register for ever although their proofs of possession name another id.

## Options

| Option | Result |
|---|---|
| Two copies, compared with memory every 10 s | Chosen. The check evicts the page cache first; otherwise it would compare memory with memory. |
| The union of both copies | Rejected. A power loss between the two writes would bring erased shares back until the state has loaded, which for a removed operator without data is never. |
| The highest generation wins, and the other copy is overwritten | Not enough. After both copies are lost, the node starts an empty ring; a backup that is then restored has a lower generation or none, and would be destroyed although it holds the last share. Only a copy exactly one generation behind is overwritten, and any other is quarantined. |
| Correcting one bit by trying each against the CRC | Rejected: it stops at the second bit. |
| Searching a damaged file for secrets | Chosen. The ledger has the public side of every secret, so each 32-byte window can be tested, and the file needs no intact structure. Either the share or its decryption key suffices. This also covers the upgrade itself, at which every operator has only one copy. The test flips a bit at 25 offsets that cover every secret, in all copies of 2 of 4 operators, and needs no resharing. |
| Refusing to start beside another operator's file | Rejected: the operator stays down until somebody acts, and the obvious action is deletion. The file is renamed and reported, and never erased. |

A failed write still ends the process, with one exception: when a *repair* fails, memory may hold the only intact copy, so the node keeps running, withholds its reports and retries. Each retry writes a new file, so it does not rely on a second `fsync` of failed pages.

## Siblings

- `identity.secret` was also read only at start. It has one copy, because it is backed up, but the same check now rewrites it.
- Erasure trusted the operator id alone. Given the state of another registry in which that id had left, a non-founder erased every secret. Retirement now needs the operator's keys among those that the roster once approved.
- `RLIMIT_CORE` does not stop a dump that is piped to a handler, and it was set after the secrets had been loaded. The process is now non-dumpable first. That also closes `/proc/PID/mem` to the erasure test, which now opens it while the node waits for its configuration on a FIFO.
- A removed operator's vote key can certify a fork of its past epochs for a peer with an old disk, so it is erased with the share. Offline backups keep it.

## Not covered

Both copies are on one disk. If more than `f` operators lose that disk within one resharing, the key is gone.
