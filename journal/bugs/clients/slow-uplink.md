# Bulk commands made no progress on a slow uplink

Found by two models, which tested the clients and the clerk's commands. A model that read reqwest found
the second cause.

## Symptom

At 768 kbit/s, every run of `import` of 10,000 rows issued nothing. At 384 kbit/s or less,
`transfer-file` failed for most of 2,000 rows.

## Cause

The commands sent 850 KB or 8 pages at once, and hedged copies shared the link, so no body arrived within
an operator's 10 s. Also, the `read_timeout` of reqwest runs from the start of the upload until the
response head, so the client ended any upload after 12 s.

## Fix

The first batch has 8 KiB, and each further size follows the duration of the previous batch. A batch is
signed just before it is sent. The client applies its own timeouts, and that of a response head allows
for an upload at 64 kbit/s.

Starting large and shrinking after a failure was rejected: it cannot tell a slow link from a halted
registry, so the command would outlast its timeout several times.

## Test

`bulk_writes::import_book_that_takes_longer_than_one_upload_may` in `crates/vidalia/tests/cluster`. The
signal test there shows the small first batch of `transfer-file`. Unit tests cover the sizes and the
timeout.

`reject_delayed_request_of_killed_import` needs a chain of two requests, which the first batch no longer
is. It now withholds the first such chain of a longer book, and makes the same checks.

## Cost

On a fast link, a large file takes about four more round trips. While a commit takes over 5 s, batches
stay at 8 KiB; a first version stopped growing at 2.5 s, which a model that attacked the fix found.
Hedged copies still share a slow link: the 10,000 rows took about 75 s at 768 kbit/s.

## The Rust library

It sent a whole page, or all concurrent single submissions, at once. With mock operators that allow 10 s for a
body, 87 requests of 300 KB in total at 200 kbit/s gave 87 unknown outcomes from `submit_batch` and 86 from
concurrent `submit_request` calls.

A client now has one [upload window](../../../docs/protocol/clients.md#bulk-work). It counts delivered bytes and not
durations, so a silent operator cannot shrink it. The two cases take 15.5 and 13.6 s, of which the link needs 12 s
and hedges the rest. A page does not end inside a chain of `import`, whose order needs one body.

Tests: `crates/client/tests/failover/slow_uplink.rs`. `send_no_further_pages_after_the_timeout_of_a_batch` expected
exactly 8 calls; the window holds some back, so it now expects at most 8 for four times as many requests.

Cost: after 3 s without writes, the window restarts at 32 KiB and doubles with each round trip. While response heads
take over 3 s, it stays small. At 10,000 transfers/s on 7 operators of one machine, the p99 of acknowledgments
was 331 and 348 ms, against 343 and 346 ms before; with two operators paused, 476 and 382 ms against 432 and 462 ms.
