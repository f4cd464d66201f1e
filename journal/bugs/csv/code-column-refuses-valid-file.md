# A code before an account was refused as a shifted row

**Finder.** A model that attacked the refusal of [shifted rows](shifted-row.md). It was a regression of two of those
fixes.

**Symptom.** Six valid files were refused, such as one with the contract `PO-7731` before the recipient 43.

**Cause.** Any text around the digits counted as a currency, and included columns were joined too.

**Fix.** Only a currency counts. Two of the six files stayed refused: they have plain numbers in an included column,
and so the same bytes as a shifted row.

**Cost.** The first list of currencies [was too short](unlisted-currency-shifts-row.md).

**Test.** `read_code_before_an_account`, which fails without the fix.
