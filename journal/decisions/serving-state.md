# One serving state

## Problem

Release 0.1.0 had six notions of readiness: `is_live`, `is_ready`, `signing`, admission's `is_open`,
whether the ledger was published, and consensus's `is_abstaining`. Setters changed them at different
points of a poll, and the checkpoint routes read none. A review by models found:

- After a wipe or rollback, the first proof was over 5 s old in 155 of 345 restarts. The ledger was
  current, but the newest checkpoint was still that of the snapshot.
- A disconnected operator answered listings for ever, because a published ledger was never withdrawn.
- With a checkpoint 218 s old, `status` and `/readyz` passed, because they looked only at blocks.

## Decision

A list of reasons (`Restriction`) and one table of what each removes (`Capability`).
[docs/serving.md](../../docs/serving.md) has the table.

| Question | Options | Choice |
|---|---|---|
| Shape | One ordered phase; a set of reasons | A set. An operator without a share may answer and not sign, and one in a halted registry must vote and not answer, so there is no order. |
| Who reads the clock | The core at each poll; each reader | Each reader. After SIGCONT the HTTP threads can run before the core has polled. |
| The latest checkpoint without recent blocks | Refuse; serve | Serve, unless the operator knows that it is behind or has not caught up since its start. It cannot tell a halt from a partition, the checkpoint names its period and no holder, and clients need it to diagnose a halt. |
| Single records | At most 5 s old; a barrier until a block proposed after the call has executed; a barrier 1 s back | The last. A full barrier adds the commit latency to each write, which begins with a version read. A stale version leads only to a proved rejection. |
| Voting while `f + 1` members are 20 blocks ahead | Always abstain; abstain only after a start | Only after a start. With 33 silent, a loaded operator that abstains stops the registry. |

## What failed

- The first table fed "the vote log is unconfirmed" back to consensus as an abstention. The probe ends
  inside a poll and broadcasts progress at once, which then still said "not voting" for up to 250 ms.
  Peers skipped four leaders in a row at a start, and four simulator scenarios failed. Reasons that
  consensus reports are now enforced by consensus alone.
- Refusing `/v1/info` until the first current block broke founding: a founder checks its registry id
  before a quorum exists. It is served as long as there is no group key.
