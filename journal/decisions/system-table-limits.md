# Totals for the system table

## Problem

Records had limits only for each account. The 20,000 accounts of one warehouse could leave 41 million records, and every
operator ran out of memory. With 800 million receipts, 0.6 GiB of the 8 GiB target are free.

A single total would let that warehouse stop all deals of the others. A guarantee for every account does not fit: 4 million
accounts leave about 100 bytes each, and a record takes about 700 (31 MB of resident memory for 44,090 records, one run).

## Options

| Option | Verdict |
|---|---|
| A part for each site, for all records of its accounts | The state does not say which site opened an account, and verifiers fix the account leaf. A new tree could say it only for accounts opened from version 5 on, so an upgraded registry would have no isolation. A warehouse could also use up the part of its own customers. |
| A limit for each account that falls with the free space | Accounts that fill it in turn shrink the free space exponentially; about 2,300 leave nothing. |
| A reserve in proportion to the portfolio | Receipts move to the next account, and the records stay. |
| One threshold above which only small users add records | Ordinary small users reach it, and then no bank can add a delegate. |
| A reserve for each payer, a low limit on the sum of all use beyond the reserves, and a total | Chosen. It is a function of the records, so it needs no new state or format. |

## Decision

There are three pools, so that delegates, which never expire, cannot take the room of deals (`docs/protocol/deals.md`).

- A lock with a receipt counts against that receipt's site. A locked receipt cannot move, so this is exact: a site keeps about 300
  locks until 128 sites have filled their reserves.
- Other records count against their account, which keeps 8 delegates until 49,152 accounts have filled their reserves, and 4
  closed deals until 32,768 have. The example site has 20,000 accounts. **A site with a larger quota, or two together, can take
  these reserves.** No operator can tell them from that many ordinary users.
- Completing a deal that names a receipt adds no record. The withdrawal of a deal with a holder's lock needs none for safety,
  because the lock has used the version that a new lock would need. It is stored only if there is room. Exempting all withdrawals of locked
  deals was rejected: locking and withdrawing in turn would pass every limit.
- The withdrawal of any other deal needs its record, and fails if the excess and the account's reserve are both full. The account
  can then still move the receipt or rotate its key, unless it has only confirmed and locked.
- A change of keys and an act of the registrar never fail for these limits. A lock prepays the record that a change of keys can add.

The totals add up to 336 MiB, and grow with `account_capacity`, which a consortium with more memory can raise.

**Views.** The 35 views of recent periods keep every replaced record, so a small table that changes constantly could take
gigabytes. A view now loses its table, but not its receipts, once an estimated 128 MiB have been replaced since. The three newest keep theirs.

**Version 4.** Admission applies the same limits to an estimate of each request, and answers `overloaded`. It ignores pending
requests, and a faulty operator's lane bypasses it, so registries should activate version 5.
