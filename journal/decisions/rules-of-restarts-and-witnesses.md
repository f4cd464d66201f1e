# Details of restarts, handovers and witnesses

These are the rules for rare cases, with their reasons, during the development of release 0.3.0. The specification has the rules on which safety rests.

## Applying

Applying verifies a quorum's endorsements, logs the blocks up to the restart block if the log leads there, and makes that block
the signed block. The operator then has a complete vote log in the next view. No operator votes after a restart until its
signed block is at or after the restart block, and from then on applying changes no vote state. An unconfirmed operator stays so unless it has endorsed that document since its reboot.

An operator releases no share while its signed block is a restart block, which lasts until a later block has requests or starts a period.
A quorum has then recorded the restart, so every later document descends from it, and no abandoned chain can collect more shares.

| Operator | Verifies the restart by |
|---|---|
| Applied it, or replays its log | the stored certificate |
| Was offline | catch-up, in which the endorsements are a commit certificate once `f + 1` members report that they have reached that restart, and a quorum has endorsed no later one |
| Is new, or has an empty disk | a snapshot under the group key; the backfill follows parent hashes through the restart block |
| Holds lost blocks | its administrator, who moves the data aside and applies the document |
| Has only signed lost blocks | either of the above. Once its chain has passed a restart whose exclusion covers its signed block, it replaces that block as applying does. |

Those reports are needed because faulty members can withhold their endorsements, and later complete a superseded document.
An endorser of a later document therefore does not follow it by catch-up.
An administrator can still apply that document, and the operator then endorses only its descendants. The endorsers of a later
document may therefore apply it too. They keep abstaining, and can endorse a third one. If the later document has a quorum, all apply that one.

Ancestry keeps the abandoned blocks, their snapshots and their signatures from every operator that lacks them, and halts one that holds them.
No operator backfills a checkpoint of `excluded_periods`. Lost blocks can fork below the base, so after an exclusion no signature of
an earlier height starts a rebuild, and a checkpoint of the 150 periods before the restart block is not stored if the log has another root.
An operator halts if it loads a snapshot that is above its signed block but lacks that block's restart. A mirror empties its caches after each
gap in the checkpoints, which every loss leaves.

## Execution

The child of a restart block cancels the switch before its requests execute, because abandoned blocks may have made the recipients erase their
shares and vote keys. The roster becomes the committee again, which lapses the open proposals if it differed, and a running ceremony starts its next attempt.
Cancelled newcomers are retired and need new identities. The restart block itself cancels nothing, because a later document can still return to a final block.
The block that activates version 4 does the same if a restart precedes it in its epoch.

A restart block with excluded periods appends `(height u64, timestamp_ms u64, start u64, end u64)` to the first governance leaf, activates protocol
version 2, lapses the open proposals and moves governance timers back to its timestamp. Such a block, and from version 3 every restart block, also
clears the reports of a running ceremony, unless its switch is ready and cannot be cancelled. After an exclusion:

- No share is released on an excluded period, or on any period before the restart block's.
- A request is skipped if its expiry lies between the start of the excluded periods and 60 s after their end.
- Future blocks leave the result window, and future checkpoints leave memory. The log keeps both.

## Limits

| Case | Limit |
|---|---|
| A member cannot write `signed-block.public` | It counts as faulty for the switch, and nothing commits until a quorum has signed. |
| Over a third have signed, and no data holds the final block any more | They endorse no document until their administrators remove the record. |
| An endorser reports an unknown signed height | It may have forgotten a handover. If such endorsers and the faulty members are over a third, only the reports of the next committee show that it has not taken over. |
| Administrators have removed such records | A member that kept the handover can confirm a lost snapshot of that consensus epoch to an operator that reaches no quorum. |
| An operator has the final block only from a backfill | It has no certificate for that block, so its peers pass it by a snapshot or through another holder. |

The handover adds one write of `signed-block.public` and one message delay to each switch.

## Record

| Field | Written |
|---|---|
| Vote state: epoch, view, last vote and lock | before the log has it, and so before the vote leaves |
| Signed block | after `signed-block.public`, and before a share or a handover signature leaves |
| Last restart document | after `restart.public`, and before the endorsement leaves |
| Protocol time at the boot | with the vote state, once a block or the members have confirmed that time; `restart apply` clears it |
| Whether it is confirmed | by `init`, and at a confirmation |
| While unconfirmed, the period of its first restart report and the document that it has endorsed | by `restart inspect` and `restart endorse` |

A start takes the later of the witness and the disk, and writes it back to the disk. A lost log stays incomplete,
because it also held the blocks that the votes promised, unless the witness shows that the operator has never voted.

The file has 1,024 bytes: the header `VDLWTNSS`, the kernel's boot id, the identity key, a hash of the configuration's directory, the
record, zeros and a checksum. Writers hold `flock`. A record of another boot, registry or format version, or a damaged one, counts as missing.

The node refuses a file that is a symbolic link, that another user owns or can write, or that holds anything else, such as the witness of another operator.
The default path is `/dev/shm/vidalia-UID/DIRECTORY-KEY`, with 16 hex digits of that hash and of that key. A link beside it names any other `witness_file`.
Each start removes the operator's witness at an earlier path, to which a restored configuration could return. With the default path, it also removes
that of a copy in another directory, so copies of one test registry that run at the same time each need a `witness_file`.

## Confirmation

An unconfirmed operator follows the chain and answers probes. It sends `WitnessRequest(nonce u128, epoch u32, uptime_ms u64)` to all every 250 ms.
A peer in that epoch replies with the request, a flag, its signed block, its time, its view certificate and its highest certificate.
The asker adopts the certificates of every member's reply, and drops one that is invalid or took over 5 s. A reply *confirms* if:

- the member is confirmed itself, remembers its votes, knows a certificate of its signed block, is not halted, and has applied or reached any restart that it has endorsed;
- it will vote for no block that the asker can have seen before its start. It refuses blocks over four leader timeouts old, so by default `uptime_ms`
  must exceed 2,900. They stay refused if the timeout grows. If it has already grown, each asker gets the configured one once between two commits;
- the asker's time was at most 250 ms ahead of the member's, plus the delay of the request.

| Restriction | It ends when | The operator then |
|---|---|---|
| `witness_missing` | `f + 1` members have confirmed, and every member that it hears has replied or 5 s have passed since `f + 1` did | locks on the highest certificate, skips the rounds up to its fence, and votes |
| `witness_pending` | `f + 1` members confirm with a signed block of this epoch that is above the fence and not final | is confirmed: it signs, reports ready, endorses with a known height and confirms others |
| | `f + 1` members confirm with its own final signed block | signs the handover, and starts again with the next committee |

A newcomer is confirmed in the same way, before it reports ready. No timeout confirms an operator. Its administrator can, and so does applying a
restart document that it has endorsed since the witness went missing. That document declares a loss of unknown height until after its report.

## Paths in the blocks tree

The log stores the tree: each execution record has a leaf, and every 16th has the
frontier before it. The frontier before a leaf holds its left siblings. A right sibling is the root of
its last leaf and of the last roots of the frontier before that leaf. A path reads at most 17 records
for each level.

An operator adds the frontiers to the records of release 0.1.0 in the background, and answers
`not_ready` until then. That needs all records from height 1. A block whose
results cannot be recovered yields no request or title proof.
