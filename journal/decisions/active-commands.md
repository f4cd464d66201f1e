# Commands that follow the active receipts

**Problem.** `export` and a clerk's first `issue` read every receipt that a site ever had. Concurrent clerks waited for a
checkpoint after each serial conflict. A portfolio stopped at 500,000 receipts and took gigabytes before that.

All figures are of four operators on loopback, a release build without LTO, and 32 cores that other jobs kept at a load average of 30 to 125.
"0.2.0" is that release's command against the same operators.

## Export

An index of active receipts by site would cost 4 bytes each. Active records are all in memory anyway, so the operator scans them and
returns 65,536 ids a page. The members agree on the list. The client also requires that the proved quantities add up to the site's
proved totals, which every omission breaks, so completeness needs no honest operator.

## Issue

The ledger does not know receipt numbers, and absence has no proof ([import.md](import.md)).

| Option | Verdict |
|---|---|
| Verify all terms, as `import` does | Linear in the site's history: 114 s at 3.7 million. It remains the fallback. |
| Operators scan the site's terms for each call | Rejected by estimate: 2 GB at each of 34 operators. |
| An index in memory | Rejected by estimate: at least 3 GB at 800 million. |
| An index on disk, and `f + 1` signed answers | Chosen. 12 bytes a receipt; a lookup reads only its site's runs. It rests on the fault limit, where `import` does not. |

The query names the size of the terms tree in a verified state, so all honest answers are equal, and it returns the next serial there.
After a conflict that state comes from a block proof without receipts. The site's limits come from the latest checkpoint. Any problem
sends the command to a current one, so a stale limit never refuses a ticket.

| Retired, beside 500,000 active | `export`, s | The same, 0.2.0 | First `issue`, s | The same, 0.2.0 |
|---|---|---|---|---|
| 0 | 11.3, 12.3 | 12.2, 11.2 | 0.44, 0.32 | 14.8, 12.5 |
| 800,000 | 9.4, 11.1 | 25.0, 31.5 | 0.49, 0.49 | 30.9, 31.5 |
| 3.2 million | 21.2 at a load average near 100, 10.9 | failed | 0.66, 0.44 | 114 |

With generated receipts, whose retired ones are on disk, 500,000 active ones took 7.0, 5.9 and 6.9 s alone, and 10.4, 6.2 and 6.5 s among 20 million.

### Five clerks

The wrong guess was that block proofs would be enough. Five simultaneous tickets then took at most 1.3 s, but only one request gets each
serial, so clerks who do not pause draw lots every 0.2 s. A simulation of that predicted 10% of tickets over 2 s. It also showed that a delay
only after a conflict starves some clerks or leaves the tail, because newcomers never yield. So while the site is issuing, a ticket waits 30% of the time that it lacks to
an age of 900 ms, and starts again if another is issued meanwhile. The oldest then goes first.

| 50 tickets a run, alternately | Median, s | Maximum, s | Over 2 s | Tickets a second | One clerk in a loop, s |
|---|---|---|---|---|---|
| No delay | 0.49, 0.70, 0.61 | 6.25, 4.10, 4.69 | 4, 5, 4 | 5.2 to 5.7 | 0.1 to 0.6 |
| Oldest first | 1.19, 1.10, 1.11 | 1.88, 1.61, 1.70 | 0 | 4.0 to 4.3 | 0.4 to 0.6 |
| The same with 3.2 million retired | 1.20, 1.20, 1.28 | 1.74, 1.79, 1.80 | 0 | 3.8 to 4.0 | 0.4 to 0.6 |
| 0.2.0, 20 tickets a run | 6 to 8 | 26 to 34 | all | | |

A site still issued one ticket for each acknowledgment. With one of 0.45 s, the simulation gave five such clerks 2.6 s at the median and 4.8 s at p99.
[A rule of execution](#a-rule-of-execution-for-five-clerks) has replaced the delay.

## Portfolios

The ids come in pages, a tally replaces the list of receipts, and the commands keep the pages in a temporary file. The strict parser
built two JSON trees of each document; it now skips them if the text equals its own output. One run each:

| | 499,000 receipts, 639 MB | The same, 0.2.0 | 2 million with 64 bytes of terms, 677 MB |
|---|---|---|---|
| `holdings --output` | 15.9 s, 45 MB | 18.8 s, 2,175 MB | 29 s, 51 MB |
| `verify` | 8.9 s, 30 MB | 11.5 s, 3,683 MB | 12 s, 30 MB |
| `stream_portfolio`, Python | 59 s, 146 MB | | |
| `streamPortfolio`, JavaScript | 53 s, 335 MB | | |

The 64 s for which operators keep a state are now the limit. The packages spend 40 s of CPU time on those 499,000, and neither profile has a peak.

Both packages therefore failed with `period_expired` at 600,000. They also held all ids, and 16,384 receipts at a time. Now they hold one page of ids and at most 64 pages of proofs.
The following figures are CPU time on the loaded machine; [the totals](../measurements/figures-portfolios.md) are measured separately.

| Change | Result |
|---|---|
| JavaScript: `JSON.parse` unless a number is inexact, one buffer for encoding and hashing, and the window. Not measured singly. | From 123 to about 40 us a receipt |
| Python: `json.loads` without hooks | From 7.3 to 3.1 us a receipt |
| Python: parsing and encoding lists in columns | From 30 to 19 us a receipt for one page alone, but only from 69 to 64 us in a download |
| Python: one page verified at a time; no garbage collector; a window of 4 pages | 3%, 7% and 12% less. None was kept; the last would cost throughput at a long round trip. |
| The equal listings of `f + 1` members are compared as text and validated once | By estimate, validating 34 of them would have cost as much as the proofs. Not measured with 100 operators. |

Why a Python download takes over twice the time of its pages alone is only partly explained: the transport takes about an eighth.

A page of holdings without a period waited for a block that is dated 500 ms ahead. Only the first page needs that: it took 627 ms, and the next two 1.4 and 3.0 ms.

## A rule of execution for five clerks

| Option | Verdict |
|---|---|
| The ledger assigns the serial | Rejected: every verifier of history takes the serial from the request. |
| Requests for several serials, without a condition | Rejected: all of them commit if an operator orders them ascending. |
| Those with a condition, checked against each site's last 64 number hashes in the system table | Rejected: a new record changes the leaves that every package decodes for proofs of absence. |
| The same, checked against the terms | Rejected: execution reads no terms, and an operator votes before it has them all. |
| The same, checked against derived requests in the result window | Chosen. No new state, snapshot format or proof. |

An issue with the condition `NewNumber` derives two requests whose ids anyone can compute: "this serial has a known number" and "it has this fingerprint". A later
condition needs the first and the absence of the second for each serial that its signer has not checked, at most 16. A plain issue, an import, or a block that has left
the window lacks the first, so the condition fails and the clerk checks again. Splits take no serial. The fingerprint is the signer's claim: a key that can
issue can already repeat a number.

Rejected requests stay in the log, so a clerk of an idle site sends one, and the other seven only after `wrong_serial`. The command reports a rejection only when all have one.
A signer that takes over 0.2 s signs one request for each check. Such a signer, the wallet, an import and the command of 0.2.0 still compete for one serial, and
no longer does any clerk yield to them. A registry of version 3 rejects the condition at its index, and the command then repeats the issue without it.

`scripts/measure-distant-clerks`: four operators, and proxies with a round trip of 80 ms that hold each submission for 200 ms more, because the kernel had no netem.
Acknowledgments took 0.40 to 0.45 s. The operators and the new command were a debug build, the old command a release build; the load average was 33 to 105. Each time is that of a whole process.

| Alternately, three runs | One ticket alone, s | Slowest of five at once, s | 50 by five clerks: median, s | Maximum, s | Over 2 s |
|---|---|---|---|---|---|
| Oldest first | 1.08, 1.16, 1.17 | 3.70, 3.78, 3.78 | 3.30, 3.49, 3.44 | 5.40, 6.30, 5.72 | 46, 46, 46 |
| The condition | 0.99, 0.97, 1.02 | 1.52, 1.62, 1.52 | 0.89, 0.96, 0.97 | 1.52, 1.53, 1.74 | 0 |

Six concurrent commands entered 30 numbers twice each, a tenth of the entries with 0.2.0: 30 receipts. That release verified a title and the change feed afterwards.

### A trial by another model

A model that wrote none of that rule ran five clerks against four operator processes, at a load average near 100. About half of the entries repeated a recent number, some in
another spelling or with another quantity. A third of the commands that still ran after up to 1.2 s were killed, interrupted or paused, and then repeated. Every 10 s, one or two
operators were killed or paused, or all were killed. *Mixed* adds a clerk of 0.2.0, and an import of each release with overlapping numbers.

| Run | Successful `issue` commands | Signals to commands | Receipts | Issued twice, lost or misreported |
|---|---|---|---|---|
| Mixed, 100 s | 352 | 96 | 1,685 | 0 |
| Five clerks, 150 s | 469 | 103 | 247 | 0 |
| Mixed, 240 s | 811 | 185 | 2,607 | 0 |

The command of 0.2.0 exported the same receipts, and read the same number of issues from the feed. It verified 12 sampled titles, and both packages of that release 6 titles and request proofs.

The simulator's seeds from 700,000,000 have five such clerks, with checks that lag by up to three blocks. Their model knows the rule, and separately requires that no number has two serials
and that each entered ticket is issued. With the comparison of fingerprints removed from both the ledger and the model, 4 of 4 seeds report a repeated ticket.

Of 3,000 such seeds, half of them with a change of members, one exceeded the 60 s of recovery, and none broke a rule of tickets. In 1700000745 a newcomer replayed 3,880 blocks in 60 s, because that
seed limits a page to 3 blocks, where the default is at least 48, and the clerks fill many blocks. The workload and the limit are unchanged; later commits gave that seed another trace, which passes.
