# Copied secrets could be confirmed below a signed block

Found by the first model check of the rules for restored operators. Neither case was run on real processes.

## Symptom

Two operators of four restore their secrets too, and a block commits that conflicts with one which the group had signed.

| Case | What else it needs |
|---|---|
| The copies learn the signed block's certificate, and vote below it | That certificate has no vote which they have forgotten, and a leader proposes below it |
| The copies never learn that certificate | The intact signer had followed the block without voting and has restarted; the fourth operator had not signed, and has restored its data |

## Cause

The `f + 1` authoritative replies include one from a signer, but that only led to abstention if it showed a forgotten vote.
Nothing locked the copy. And a sender counted as authoritative if its log had the signed block, although its reply carries only
its highest certificate, which after a restart is its lock.

## Fix

A copy locks on the highest certificate when the replies confirm it. A reply is authoritative only if the certificate
in it is from the signed block's round or later.

## Test

`lock_on_the_replies_that_confirm_copied_secrets` and `reply_as_authoritative_only_with_a_certificate_of_the_signed_block`
each fail without their half. In `crates/consensus/tests/model/restore.rs`, the former rules are the mutations
`NoLockOnReplies` and `ReplyWithoutCertificate`. [model-check.md](model-check.md#restored-operators) has the bounds.

## Cost

One more synced write at the start of a copy. A restarted operator whose lock is below its signed block is not authoritative
until a peer has sent it a later certificate.

## Not fixed: a Byzantine signer

The only signer among the `f + 1` repliers can be Byzantine, and deny the block. With one copy, one such member, one that was absent and one that is down, four operators
fork: `confirm_no_copied_secrets_on_the_reply_of_a_byzantine_signer` is expected to fail. That takes more than `f` faults.

**Attempt.** A copy needed a quorum of authoritative replies. That test passed. But with one member of four down, an operator that had only moved its secrets
directory then halted the registry, which signs on without the change. Both operators see the same files and the same two replies, so no rule
can halt beyond the fault limit there and keep signing within it here.
