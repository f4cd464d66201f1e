# `issue` accepted values that an import refuses

**Finder.** A model that tested the clients.

**Symptom.** It issued receipts in pledge to account 0, of the year 0226 and with the number `1.2E+11`, and dropped the first of two equal `--field` names.

**Cause.** Its arguments had their own parsers.

**Fix.** They use the import's, and a repeated field is a usage error.

**Test.** `refuse_issue_of_values_that_an_import_refuses`.
