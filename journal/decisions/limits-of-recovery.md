# Limits of recovery

An operator that has lost or restored its data counts as faulty. Each limit below needs more than `f` such members, or looks to the operator like another case.

## A faulty member leads an absent operator to an abandoned block

A block is abandoned only by a restart document. Endorsers refuse one that omits a certified block of theirs, unless it declares a loss. A committed block is certified at a quorum, which shares `f + 1` members with the endorsers,
so it is abandoned only if all of those are faulty or have lost it. Until `f + 1` honest members have applied the document, a quorum can also truthfully report no restart. The absent operator then sees what it would see without a document.
The same count holds for a removed or forgotten handover: its signers are a quorum, and each held the final block.

## A snapshot is installed without the check for a fork

The check compares two committed blocks of one height, which differ only after more than `f` faults or a declared loss. Without block records at a quorum, the operator cannot tell that case from an ordinary absence.
Refusing would stop every operator that returns to such a committee. After a declared loss, the state that it replaces is abandoned anyway.

## Signers of a handover must remove their record

A member signs a handover only while it holds the final block and its ancestors. If over a third have signed and no data holds that block, over a third have lost their data.
Storing the block beside its record would not help, because its ancestors are lost with the log. Whether the next committee has taken over shows only in its own reports, which `draft` checks.

## A reboot between `endorse` and `apply`

That reboot loses the confirmation that the document would give, and repeating `endorse` does not renew it. The operator cannot tell it from a restore of a copy that was taken between the two commands, after which it may have signed for long.
The members confirm it as after any reboot. If too few can, a further document does.

## Not a limit: two lost vote logs of four

`keep_transfers_if_a_disk_is_restored_before_a_wiped_operator_has_voted` repeats the halt of [the independent check](../measurements/independent-check-0.3.0.md) in the simulator. A restart document resumes the registry with the last transfer.
