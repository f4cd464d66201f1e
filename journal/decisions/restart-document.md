# The restart document

## Problem

Three lost data disks of seven halted the registry for good, although the key was intact. So did the loss of a signed
block, and a quorum that started with a future clock halted it until that date.

## Decisions

| Question | Options | Choice |
|---|---|---|
| The new consensus epoch | The next `Epoch`; the document's hash in each signed statement; a range of views | A range of views. `Epoch` also names shares and ceremonies, and a new statement changes stored certificates. Every later block descends from the document's hash. |
| Proof for other operators | A new peer message and log record; endorsements that are votes | Votes. Consensus, the log format, replay and the block backfill needed no new rule. |
| Where it runs | An administrative route; commands on stopped operators | Commands. The administrative port has no authentication, and a stopped operator's blocks cannot change between check and signature. |
| Split endorsements | One for each epoch; one for each number | Each number. Otherwise a faulty drafter halts the registry for good with two documents. Safety rests on the signed block. |
| Future blocks | Discard them; keep them | Keep them. They hold acknowledged transfers, and the older snapshots are soon gone. |
| Their requests | Keep their ids; skip their expiry times | Expiry times: 32 bytes for each restart. The reset waits until requests from before the jump have expired. |
| Signed reports | Yes; no | No. A faulty member can sign a false one, so each endorser bounds every field itself. |
| Finding the jump | Record it in the state; read the log | The log, which keeps it out of every block's execution. A quorum that has pruned the jump [reads it from its halts](../bugs/restarts/pruned-fork.md#a-pruned-jump-of-block-time). |

## What was wrong at first

- Excluding only the declared periods. After two restores, the lost chain can fork below the base. All earlier periods are
  now excluded too; the model refutes the first rule.
- After a reset and a process restart, the log's record of the periods that the jump had sealed was cut to those outside the exclusion.
  These lay in the present and had the old root, and signing stopped. A scripted test and schedule 393 found it.
- An operator with lost blocks could pass the restart by a snapshot and keep serving them as history. It now halts.
- The model first reset time into the period of the last true block, and found two roots. The product waits 60 s, and the model now waits one period.

## Model check

Operators remember no votes and may hold any committed chain. The model calls the production `covers_lost_block`,
`find_exclusion` and `contains_period`; the other rules are restated. It does not cover uncommitted bases, a loss
together with a reset, ceremonies, or blocks and shares of the next epoch.

An operator learns of a complete document or a commit at any time or never, which covers withholding. From every state, the three
honest administrators must be able to resume alone: all follow a final block, or all apply the latest document that one of them
has and endorse a new one. That one may declare a loss and use any known base, so the check does not cover `draft_restart`.
The last search exempts states in which a followed final block conflicts with another operator's signed block, and fails without that exemption.

| Search | Periods, blocks, documents | States | Refuted mutations |
|---|---|---|---|
| Loss | 3, 3, 1 | 225,686 | signed block ignored; no exclusion; only declared periods (with 4 blocks); shares after endorsing; applying twice |
| Competing documents | 2, 2, 2 | 424,738 | one number endorsed twice |
| Reset | 4, 4, 1 | 475,492 | no exclusion |
| Superseded documents, no exclusions | 2, 2, 2 | 111,429 | applying forgets a later endorsement (two roots); its endorser refuses to apply (halt) |
| A third document; one block cannot give two roots | 2, 1, 3 | 520,239 | none |
| Final blocks | 2, 2, 2 | 191,984 | an endorser defers a final block until `f + 1` reports (halt) |

The searches also check [catch-up across a restart](../bugs/restarts/following-superseded-documents.md#model-check) and [halt proofs](../bugs/restarts/pruned-fork.md#model-check).
[A separate one](../bugs/restarts/restart-beside-next-committee.md#model-check) has a next committee.

## Other checks

| Check | Result |
|---|---|
| 1,100 schedules that end in restarts (every fifth seed from 503), at `93e9aac` | All pass. The faulty operators have stopped by then, so only scripted tests send old certificates, signatures and snapshots. |
| The nine mutations in `scripts/check-mutations`, applied in a test build | Each fails its test or seed. Applying twice first survived, because the peers' probe replies also found the forgotten votes; the test now reads the log. |
| Fuzz target `restart`, 90 s | 2,281,783 runs without a finding. |
| Processes: 3 of 7 disks lost; 4 of 4 restored; 4 clocks a day ahead | Each resumes. The reset waits up to 60 s. Nothing ran with 100 operators. |
