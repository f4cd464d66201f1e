# Importing a book exactly once

**Problem.** An import of 100,000 rows must take under 30 s, survive a kill, and never issue a receipt number twice. The ledger treats terms as opaque, so it knows serials but no receipt numbers. Up to a third of the operators lie, and any of them can hold a signed request until it expires.

Figures are from four operators on one 32-core machine that other jobs loaded (load average 20 to 190), one run each.

## Knowing what exists

| Option | Verdict |
|---|---|
| A local progress file | Rejected: wrong after an unknown outcome, an edited file or a move to another computer. |
| Ask an operator whether a number exists | Rejected: one false "no" issues twice, and absence has no proof. |
| A tree of numbers in the state | Rejected by estimate: at least 8 bytes for each of 80 million receipts, in every operator's memory. |
| Prove the site's `next_serial`, then the terms of every serial below it | Chosen. A page is checked for consecutive serials, so an omission causes a failover. |

The last one grows with the site, not with the file: a rerun against 100,000 existing receipts took 3.0 s. Terms never change, so their hashes are cached beside the key (4.0 MB; 2.0 s, of which up to 2 s is the wait for a fresh checkpoint). The first run on a new computer downloads a whole proof for each receipt. A Merkle multiproof would shrink that, but is another format for every verifier; it was not built.

The generated receipts of a test registry are not read, because their numbers follow from their ids. Otherwise an import into 80 million receipts would first download all of them; it takes 6.0 s.

## Sending requests ahead

A request holds at most 255 operations, so 100,000 rows need about 400. At the measured 0.23 s per acknowledgment, one at a time would take about 90 s.

The first guess was that serials make it safe to send many at once, since each request applies only at its own serial. That is wrong. Run A signs rows 0 to 253 at serial 0 and rows 254 to 507 at serial 254, and is killed. Run B, on an edited file, issues rows 254 to 507 at serial 0. Now A's second request fits, and issues them again. With the fix below removed, `reject_delayed_request_of_killed_import` shows that request committing. A test with three concurrent imports and a kill did not find it.

| Option | Verdict |
|---|---|
| Wait for the earlier run's requests to expire | Rejected: does not cover a concurrent run. |
| A running hash of the site's terms in each issue | Rejected: changes the site leaf and every verifier. |
| An `after` operation that names the previous request | Chosen. Execution already keeps the results of the last 60 s, so it is one lookup and no new state. |

A chain of up to 1 MiB goes in one HTTP body and so keeps its order in one lane. If a part of it is overtaken or refused, the rest is rejected and signed again.

| 100,000 rows | Time |
|---|---|
| Dry run | 0.8 s |
| Import, 10,000 / 1 million / 80 million existing receipts | 6.2 / 7.2 / 6.0 s |
| Import, 16 operators, 5 of them paused after 4 s | 9.5 s |
| Import, 100 operators | 11.7 s |

## Reading spreadsheets

`1,234` and `02/10/2026` have two readings. The rule is to use the other values of the column, and to stop if they do not decide. Inferring only the decimal separator is not enough: one stray `5,5` in a file of `27.125` would multiply the other rows by 1,000. A separator is therefore read as thousands only if another value shows that grouping.

The `csv` crate accepts an unclosed quote and takes the following rows as one cell, which in an ignored column would drop receipts silently. A separate pass refuses that.

Unknown columns are ignored instead of stored, because a column of farmers' names would otherwise reach every operator for ever. That risks losing a column of pledges under another name, so names such as `lender` stop the import.

Of 74 generated variants of a four-row file (delimiters, line ends, headers, number and date forms), 58 gave the expected result and 3 differed only in their ignored columns or in having no rows. The other 13 were refused: 8 whose content had been made invalid, and date serials, a row of totals, a row of units, a code fence and `corn.`, which is now accepted. None was misread.

A later run imported the clean file first, so that any misread field would show as a conflict with the issued receipt. Of 69 variants, 41 matched, one reported its extra column, one had no rows, and 26 were refused: they had changed or invalid content, date serials, extra rows or a code fence. A `transfer-file` of 100,000 rows took 7.1 s in one earlier run.

## Files that release 0.1.0 misread

"None was misread" above was true of generated variants and false of real books. The variants changed the form of known columns; real files add columns (`Void`, `Date Cancelled`, `Secured Party`) and use the same words for other things. Eight new tests on real processes failed before the changes below, four of them because a misread file exited with 0.

| Problem | Options | Chosen, and why |
|---|---|---|
| An ignored column voids or pledges rows | A longer list of suspicious names; stop at every unknown column | Stop. The list had four prefixes and missed the first three real files. The error prints the options to paste. An unknown column without values stops too, so that a command line does not depend on the day's data. |
| `Receipt #` became `receipt`, the registry id | Drop the name `receipt`; read `#` as the word "number" | The second, because `receipt` is documented. A number needs a site. An id with leading zeros is refused. A plain `receipt` column of warehouse numbers without a site still cannot be detected; a `quantity` column catches most such rows. |
| `12,805` in a semicolon file was 12.805 | Keep the guess from the delimiter; refuse | Refuse. Programs with a decimal point write semicolons too. |
| Canada's bushel of oats | A `pounds_per_bushel` field in the terms; a column; the weight inside the unit, `bu (34 lb)` | The unit. A column of pounds per bushel usually means test weight, which is a grade factor, and 0.1.0 let clerks publish such a field. In the unit, the weight survives export and import, and reaches `split` and `transfer-file` without further code. |
| New commodities | Ids from 11; a reserved range | From 4,100. Execution accepts any id, and a registry that had agreed on its own would have started at 11; its receipts would have been renamed. |
| Future dates | The clerk's clock; the proved checkpoint | The checkpoint, at UTC+14, so no time zone and no wrong clock matters. |
| Two `transfer-file` runs call each other's rows bad | Treat a version conflict as done; plan the rejected rows again | Plan again at the rejection's checkpoint. A conflict can also be a sale to someone else. |
| A buyer resold a row before the rerun | Skip every receipt that the signer lacks; read its history | History. The first would hide a mistyped id. It only decides between an error and a skip, so a false history cannot move a receipt. |

An import now fetches a proof of each row that exists, to name the cancelled ones. That gives up most of the cache's gain on a rerun of the same file; the cache still saves reading the rest of the site.
