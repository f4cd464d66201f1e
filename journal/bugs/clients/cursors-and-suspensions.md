# Two silent gaps of the change feed

## A cursor without its period

After a declared loss, heights repeat. A cursor without `cursor_period` was refused only while it was above the chain, and
later skipped changes.

| Option | Verdict |
|---|---|
| Count the losses in the cursor | Released clients compute cursors from the heights of proofs. |
| Refuse only up to the highest lost height | The state does not keep it, and a page without `last_height` can pass the last signed block. |
| Refuse every such cursor above the restart's base | Built. |

That alone would lock out a program that polls over plain HTTP, whose pages had no period to store. Pages without
`last_height` now carry one; those with it keep their digest. The state does not tell a loss from a reset of the time, so a reset has the same effect.

## A suspended site

A suspension ends collateral without changing a receipt, so a tracker reported nothing.

| Option | Verdict |
|---|---|
| A new kind of change in the feed | Released clients refuse an unknown kind. |
| The site's receipts among the `mismatches` | That field means a false feed, and the released example asserts that it is empty. |
| A proof of each site in each poll | About 2 KB for each site, every few seconds. |
| A signed list of the suspended sites | Built, as `poll_account`. A reconciliation takes the standing from its proof. |

The list is read at the latest checkpoint, because a long feed can outlast the state of its own.
