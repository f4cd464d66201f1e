# Proofs of the past and of portfolios

## Problem

Release 0.1.0 proved only who holds one receipt now. Lists and former holders rested on the agreement of
`f + 1` operators ([complete-answers.md](complete-answers.md)), which an auditor cannot check later. An
acknowledgment did not show what was transferred, and a Python report of 5,000 single proofs outlasted
the 64 s for which operators keep a checkpoint.

## The blocks tree

| Option | Decision |
|---|---|
| Sign old blocks on request, as old acknowledgments do | Rejected: a title of 100 transfers would cost 100 threshold signatures. |
| A file of all nodes | Rejected by arithmetic: 64 bytes a block are 20 GB a year, with their own checksums, repair and backfill. |
| Compute paths from the frontiers that every 16th execution record has for the backfill | Chosen. No new format; the migration of 0.1.0 logs, repair and the archive already cover it. |

**Wrong guess:** a frontier holds only left children, so it seemed to lack the right siblings. But a
right sibling is its last leaf folded with the tail of the frontier before that leaf. A path in a year's
tree reads about 15 runs of 16 records. Its time through an archive is not measured.

## Request proofs

The design names "the signed request". The id excludes the signature, so a verifier would have to check
it or accept altered bytes. Operators verify by ZIP-215. A verifier with other rules could be given a
signature that the ledger accepts and it refuses, by any former holder, and the title would never verify.
The proof therefore has the key and the body and no signature. The body is JSON, so the packages need only
the encoders with which they sign.

## Titles

A walk back from the proved version admits one sequence of requests, so the verifier replays no rule of
execution, and the server selects requests with the same walk. Paging runs backward too: each page must
move the walk, so a false page is refused at once and blames its sender. This replaced the agreed listing
and its replay, 295 lines.

The position of a change among those of its block is under no root, so a title has only the block's
first cursor. A test that compared a title with the feed showed this.

A generated receipt has no issue. Accepting any title that stops at version 0 would let an operator
remove the issue, and claim a holder for a time before the receipt existed. The genesis state summary is
gone with the first snapshot, so the proof opens the registry id instead, whose preimage ends in the test
state. A real genesis could imitate that ending only with nine chosen bytes in a proof of possession, or
a site quota of 2^32.

A part has no record before its split. Reporting the parent's holder would count the grain twice.

## Portfolios

| Option | Decision |
|---|---|
| One receipt proof for each receipt | 54 hashes each at 80 million receipts, and the state repeated. |
| One multiproof for the whole portfolio | Smallest, but the client must merge pages, in three languages. |
| A multiproof for each 256 receipts, with their terms and sites | Chosen. Receipts that are close in id share nodes, so pages lose little. The collateral check uses the same document. |
| Pages by cursor | Rejected: they are sequential, and the counts show an omission only at the end, without its page. |
| The ids from one operator, then pages in parallel | Chosen. The counts bound the list at once. |

A false id shows only in its page. Trying the next operator would let 33 of them cost one download each,
so the second attempt uses a list on which `f + 1` agree. Always agreeing would cost 34 lists.

The first version met the targets, so nothing was tuned: [journal/measurements/figures-portfolios.md](../measurements/figures-portfolios.md)
has all runs, with the server at 0f0c58c and a load average of 65 to 105. The server merges single proofs,
and so hashes a shared terms group once for each receipt; that is the first thing to remove.

## The feed of an account

A release names no holder, so a holder's database missed it and could never match the next portfolio.

| Option | Decision |
|---|---|
| Put every release in every feed, like enforcements | The feed's cost would follow the registry's traffic again. |
| Record the holder at execution | Not under the results root, so a backfill could not verify it. |
| Look up the pledge while indexing | A block read for each release. |
| The client names the pledgees of its receipts | Chosen. The index already has signers. A page ends after a pledge to a new one. |

The long poll goes to one operator and decides only when to read. The page itself is agreed at a verified
height, so a faulty operator can delay a change by one poll and not hide it.

## Tests

With a fixed faulty third, a client that picks operators at random can pass without meeting one. In
`test_borrowing_base.py` the first two of seven operators that are asked on each route falsify it, and the
test asserts that each forgery was served.

## The page

The previous page confirmed a pledge when the warehouse's proof had not arrived, and its tests expected
that. It is now amber. The page also called every operator at load and every 15 s; it does so on a click,
and to name the cause of a read that has taken 4.5 s.

Playwright 1.66 sends a command that Firefox 153 ESR lacks, so the tests use 1.64. It reports no download
there. One scripted run, which is not a test, served the page and a mock operator over HTTPS to both
browsers, and found the file that Firefox saved.

## Review by a second model

The command line, JavaScript and Python gave the expected verdict on 1,383 cases from a running cluster, of
which 24 were true. The defects were around the verifiers. `verify` checked each entry of a list by itself, so
it accepted a `totals` file with a site removed, repeated or from another checkpoint. The page could not read
a list, and its verdict on an old file omitted a suspension.
