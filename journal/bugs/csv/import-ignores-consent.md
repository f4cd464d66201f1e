# An import stopped midway at an account that requires consent

**Finder.** A model that tested the commands of clerks and traders.

**Symptom.** `--dry-run` accepted 600 rows. The import then issued the first batches, and the ledger rejected the one that pledged to a bank with `consent --require pledges`.

**Cause.** The plan checked only that each account exists. Consent came later than the plan, and only the ledger knew it.

**Fix.** The plan proves the `Authority` record of each holder and pledgee of a new row, and applies `Consent::overlaps`, as the ledger does. `issue --draft` skips the check, because its deal gets a leg of the recipient.

**Cost.** Up to one proof for each recipient that has a record, 16 at a time. A proof also shows the absence of all accounts up to its `next_key`, so accounts without a record add none. `issue` takes one more round trip.

**Test.** `plan_issues_as_the_ledger_executes_them`.
