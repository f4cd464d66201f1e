# An import stopped midway at a delegate's daily limit

**Finder.** A model that tested the commands of clerks and traders.

**Symptom.** A delegate with a limit of 10,000 t issued a part of a file of 15,000 t, after `--dry-run` had accepted it. The error named a row within the limit.

**Cause.** The plan checked only that the key is a delegate's, not its expiry, operations, approvals or limit.

**Fix.** The plan keeps the delegate's record from the checkpoint of the site's proof, and charges it with the ledger's `charge_mass`. `transfer-file` does the same.

**Cost.** The ledger rounds each request up to a gram, and the size of a batch depends on timing. So beyond the first request the plan rounds each row, and can refuse a file in pounds that is less than a gram a row below the limit.

**Test.** `plan_issues_as_the_ledger_executes_them`.
