# One definition of an operation

## Problem

`Enforce` appeared in 24 source files, and the compiler checked three of them. The verifier took the
signer of an unknown change for the holder, and the ledger read an unknown status as `Cancelled`.

## Options

| Option | Result |
|---|---|
| One accessor for each property (`get_role`, `get_receipt`, ...) | Six exhaustive matches over eleven variants, so a new operation edits six places. Not built. |
| **Two tables: `Operation::get_definition` and `ChangeKind::get_receipt_rule`** | Chosen. The rule hangs on the kind, because a tracker has only the change, not the operation. |
| Clippy's `wildcard_enum_match_arm` | It cannot be limited to some enums, and reported 112 matches, of which 8 concern these. A test with `syn` checks only them. |

`matches!(operation, Operation::After(_))` remains legal: it asks for one variant, and a new one
correctly answers no.

## Trial

I added `AssignPledge`, by which a pledgee passes a pledge on, and removed it afterwards. It took 8
lines in 3 source files: `types/operation.rs`, `ledger/operations.rs` and `workflows/bundle.rs`. The
compiler named the first two, and the two Rust models. On four operator processes the holder's attempt
got `not_pledgee`, the pledgee's committed, and `title` and `changes --account` showed it with the right
holder and pledgee, with no edit of the verifier or the history. The trial left out the two packages,
which need six more files, and the models.

## Cost

Three alternating runs of the ledger's benchmark on a loaded machine gave medians of 1,111 to 1,214 ns
for a uniform transfer before, and 1,169 to 1,445 ns after, which is within the noise of that machine.
Callgrind showed the real difference: `authorize_receipt` was no longer inlined, which cost 87
instructions a transfer. It is now always inlined, and a transfer takes 28 instructions fewer than before.
