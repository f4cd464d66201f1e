# `transfer-file` moved two of three rows although one needed consent

**Finder.** A model that tested the commands of clerks and traders.

**Symptom.** `--dry-run` accepted the file. The errors for a locked or held receipt also named the account 4294967294.

**Cause.** The plan read no `Authority` record, and had its own copy of the holder's rule.

**Fix.** It checks consent and the delegate as [an import does](import-ignores-consent.md), calls `SignerRole::check_signer`, and says "locked" or "on hold".

**Cost.** Those of the import.

**Test.** `plan_transfers_and_export_as_the_ledger_has_them`.
