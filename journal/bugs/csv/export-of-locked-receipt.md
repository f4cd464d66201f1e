# An export with a locked or held receipt did not import

**Finder.** A model that tested the commands of clerks and traders.

**Symptom.** The row had the pledgee 4294967294, and after a hold also that holder. Importing a test registry's export into itself gave an error for each row.

**Cause.** The export copied the leaf. Separately, a row always has `issued_to`, which the terms of other software may lack.

**Fix.** A locked row has no pledgee, and a held one has the parties of its proved `Hold`. The command lists both kinds. The parties are compared only with terms that name a holder.

**Cost.** One proof for each held receipt. The file does not mark these rows: another `status` would break programs that select `active`, and another column would be refused by earlier releases.

**Test.** `plan_transfers_and_export_as_the_ledger_has_them`.
