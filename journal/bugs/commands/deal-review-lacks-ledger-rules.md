# `deal show` said `open` or `signed` for deals that could not commit

**Finder.** A model that tested the commands found the locked pledge, and one that read the code the splits and restarts. The rest came from comparing the review with the ledger.

**Symptom.** The review passed a pledge that another deal had locked, a deal that a restart had voided, a split with one part or a part of zero, an issue beyond the capacity or the quota, a new account at a suspended site or by a stranger, and the signature of a delegate beyond its daily limit.

**Cause.** The review repeats the ledger's rules on proofs, and nothing compared the two.

**Fix.** Each of those is an obstacle, or leaves the leg unsigned. The rule of a site's totals moved to `Site`, so both call it. No proof shows locked pledges or restarts, so `f + 1` members agree on them. Seeded cases now run each review and dry run against real operators.

**Cost.** One agreed read for each review, and one for each pledgee. `deal sign` refuses a delegate beyond today's limit, even if the deal would be submitted tomorrow.

**Test.** `review_deals_as_the_ledger_executes_them`, `plan_issues_as_the_ledger_executes_them`, `restart_from_backups_with_a_declared_loss`.

**What remains.** The quotas of parts and of the system table depend on counts that no leaf has, so an `open` deal can still get `quota_exceeded`. A deal with a lock cannot split, so `open and locked` is not affected.
