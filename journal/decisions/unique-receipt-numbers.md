# The ledger does not check receipt numbers

## Problem

Two receipts of one site can carry the same number if other software issues them. The commands and the gateway never do
that: they read the site's numbers, and send `NewNumber` for concurrent issues.

## Why it stays a limit

- **No operator can tell it from a harmless case.** The ledger has no field for the number. It is a key in the terms, which are opaque
  bytes of the warehouse's choice. Software that repeats a number can as well write it under another key, in another spelling or in
  text that is no JSON. The same grain under two different numbers is the same harm, and looks like two loads.
- **The ledger has a unique number already.** Site and serial identify each issue for ever, and every proof has both. `capacity_tonnes`
  bounds the grain that a site's receipts claim.
- **A check of the usual key does not fit.** Execution reads no file and must not depend on what is pruned, so every operator would keep a
  fingerprint of each number ever issued in memory. At 8 bytes, 800 million receipts need 6 GiB, of the 0.6 GiB that are free.
  Checking only active receipts takes at least 0.6 GiB for 80 million, and misses the repetition of a cancelled number.

Only the site's own key, or its delegate, can issue, so no other party can cause a repetition.
