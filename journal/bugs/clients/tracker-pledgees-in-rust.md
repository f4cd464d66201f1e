# Over 256 pledgees stopped a Rust tracker

Found by a model that read the clients' code.

## Symptom

By reading: once an account's receipts are pledged to 257 accounts, which a warehouse can cause,
operators refuse every page of its tracker.

## Cause

The filter named every pledgee, and a query may name 256.

## Fix

Beyond that limit the tracker reads the unfiltered feed, as the packages do.

## Test

`select_whole_feed_if_pledgees_exceed_the_filter_limit` in `crates/verify/src/tracker.rs`.

## Cost

Such a tracker downloads every change of the registry.
