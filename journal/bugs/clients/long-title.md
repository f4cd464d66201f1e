# A long title outlasted its period

Found by a model that tested the clients.

## Symptom

After 102,400 transfers of a receipt to its holder, `title` failed with `period_expired` after 65 s at a
round trip of 40 ms.

## Cause

The client read all pages at the period of the first, which operators keep for 64 s.

## Fix

Later pages may be of any later period. The blocks tree only grows, so the client can move their paths
into the first page's tree ([rule](../../../docs/protocol/history.md#responses)). The proof file and the API
are unchanged. Later pages do not go to mirrors, which could delay each.

## Test

`proofs::assemble_title_after_its_period_has_expired` in `crates/vidalia/tests/cluster`.
`rebase_each_path_into_each_smaller_tree` compares the paths with the definition of the tree.

## Cost

A title still takes one round trip for 64 requests, and `verify` reads at most 2 GiB.
