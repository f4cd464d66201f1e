# A large batch outlasted its timeout in Rust

Found by a model that compared the Rust client with a bug of the packages.

## Symptom

In a test with a silent operator, `submit_batch` kept sending pages after the first had timed out.

## Cause

Each page had its own timeout, of at least 2 s, and the window shrinks to one page.

## Fix

Once a batch has had no answer for its timeout, or for 2 s if a page has expired, that page is reported
as unknown without a call.

## Test

`send_no_further_pages_after_the_timeout_of_a_batch` in `crates/client/tests/failover`.

## Cost

A caller that submits many pages of long expired requests may get unknown outcomes for later pages that
were not sent.
