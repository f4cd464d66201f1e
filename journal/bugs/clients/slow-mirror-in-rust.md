# One slow mirror failed a large portfolio in Rust

Found by a model that tested the clients.

## Symptom

A mirror that spread each correct answer over 4.5 s made `holdings --output` of 32,000 receipts fail
after 66 s.

## Cause

A response that keeps arriving is not hedged for 5 s, so the mirror got every page until the period had
expired.

## Fix

A proof of a named period that ended over 12 s ago goes only to operators. The rule needs no state, so it
also covers `export` and `totals`.

## Test

`mirrors::leave_mirrors_while_operators_still_keep_a_named_period` in `crates/client/tests/failover`.

## Cost

Operators serve the rest of any download that takes over 12 s, even with a fast mirror.
