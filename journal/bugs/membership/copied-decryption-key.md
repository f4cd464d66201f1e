# A copy of the epoch secrets yielded the next share

Found by a model that read the documented limits.

## Symptom

A copy of one `epoch.secret` decrypted that operator's share of the next epoch from the ledger.

## Cause

The key for the next resharing is registered right after a switch, and is on the disk for the whole epoch.

## Fix

Keeping that key only in memory until a ceremony addresses it was built first. The copy then yielded nothing, but eight other
tests failed, among them `rejoin_after_sleeping_through_several_epochs` and `keep_key_through_power_loss_of_all_operators_in_each_phase`:
an operator that stops around the start of a ceremony cannot decrypt its share.

An operator now registers another key 60 s before a scheduled refresh, and once it or `f + 1` members have approved a proposal
that starts a resharing. Faulty members alone cannot cause that.

That misses a resharing without notice, such as one for a lost share. Under protocol version 3, each attempt therefore fixes its keys only after 3 s,
in which every running member registers a new one. An automatic second resharing was rejected: each member's request would lengthen the wait for its own next lost share.

**Still open: an operator whose registration does not commit in that time**, because it is offline or a faulty leader omits its lane. A ceremony must go on
without `f` members, and an absent member must decrypt its share later from what its disk held. The copy holds the same, so no rule closes this case.

A model that attacked this fix found three more cases, and the model that fixed them a fourth.

| Case | Fix |
|---|---|
| A copy after the operator's own approval | It replaces the key again at `f + 1` approvals, and when one is missing. |
| A refresh restarts a running ceremony | It also replaces the key during a ceremony, and once more after the switch. |
| Ten starts with an open proposal fill the key ring | A new key evicts a replaced one. |
| A restored backup registered its replaced key again | A process registers only a key that it has generated, or else the epoch's first. |

## Test

The tests `revoke_*decryption_key*` and `register_no_replaced_key_from_a_backup` in `crates/ceremony/src/tests/recovery.rs`.
`revoke_copied_decryption_key_of_an_offline_operator` is an expected failure.

## Cost

Protocol version 3. Each resharing takes 3 s longer, and up to four more registrations for each member. Epoch secrets that are restored from before a resharing
need another one.
