# Signing after an outage of any length

## Problem

With one of four operators offline and one that votes but withholds its shares, blocks commit and nothing
is signed. In 0.1.0, results left the ledger's window after 60 s, digests the signer after 90 s, and periods
after 300 s. After 65 s an executed transfer had no acknowledgment for ever, and after 400 s, 57 periods
with blocks had no checkpoint. No faulty operator is needed: a halt of 65 s directly after a commit loses
the acknowledgment, and by the code one of 300 s skipped the period of the last blocks.

## Options

Only the last was built; the others were rejected on paper.

| Option | Objection |
|---|---|
| Keep unsigned results and periods in memory | Unbounded, because faulty lanes keep ordering requests. After a catch-up an operator cannot tell which blocks others have signed. It does not help a client that asks a day later. |
| A file of unsigned statements, and block signatures in the log | A new format that repeats what the log has. A newcomer has no such file. |
| Sign whatever `f + 1` members vouch for | It needs no history, but 34 operators could then have any root signed, where today it takes 67. |
| **Read the statement from the log on request** | A quorum must hold the block. |

The log already has every digest, and a period's root is that of its last block, which a binary search over
timestamps finds. The group signature is the same in every epoch. So one path serves a client with an old
request, an operator that finds a hole, and the holes that 0.1.0 left.

- A peer's request only queues a read; the requester repeats it after 300 to 400 ms and gets the share then.
  That costs one retry and saves a table of waiting requesters.
- Any client can cause such reads at all operators. They are limited to 80 a second and a quarter of one
  thread's time, in round-robin order of the requesting operators. That also bounds the retained statements.
- Pruning waits for the scan of holes, not for their signatures. A hole that too few operators can sign
  would otherwise fill the disk.
- Accounts are refused after 10 s without a checkpoint, not after the 5 s of the health check, because a few
  failed leaders in a row can take 5 s and their backlog should be waiting in the lanes.

## Limits

An old request is found through the history index, so an operator that disables it serves only the last 60 s.
If over a third of the operators prune, old acknowledgments end where their history ends. A path through the
`blocks` tree would remove that dependency, but is another document than the frozen acknowledgment.

## Forwarded requests

A newcomer's requests skipped admission, at 8 KB/s for each newcomer and member whatever the lane's rate.
Admission alone is no cure, since four signers can fill a lane. All newcomers together now get a sixteenth of
a lane's share on average and a quarter at once, and only for one governance operation under their own key.

## Missing acknowledgments in 3 of 100,000 seeds

The rotating combiner was the first suspect for these failures at 4e1ab93, but the signer caused none of them.

In seeds 39510 and 63416, the simulator altered a logged block under a valid checksum, and a bit flip destroyed
its successor. Consensus continued from the altered hash, took the peers' chain for a fork, and halted before
any root was compared. The replay now compares the last readable block with its stored certificate, and a
mismatch starts a rebuild. An earlier altered block is found by its root, as before. Rebuilding after every
conflict was rejected, because it would discard the evidence of a real fork. A block that was committed as an
ancestor has no certificate, so an operator whose log ends with an altered one still halts.

In seed 64497, the simulated client asked only one operator, which was down for 105 s. The other three served
the acknowledgment for 60 s and, since they pruned, no longer. That is the limit above, so the error was in the
client, which has to ask other operators once its request expires.
