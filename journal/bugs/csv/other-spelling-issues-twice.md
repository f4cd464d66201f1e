# `1001` and `#1001` were two receipts

**Finder.** A model that used the wallet and the command line as a clerk.

**Symptom.** One ticket was issued again as `#1001`, `No. 1001` or `1001.`, and `A-0017` as `A0017`. So was a number of one zero-width space, and, as a model that tested the clients found, an issued one with directional marks.

**Cause.** Only thousands separators made two numbers similar, and a text was empty only without any character.

**Fix.** Numbers with the same letters and digit groups are similar, and the second is refused unless an apostrophe confirms it. Operators index a hash of that form beside the fingerprint. A text needs a visible character.

**Cost.** The number index has version 2, with 16 instead of 12 bytes for each receipt on disk, and the import cache version 5; both are rebuilt once. A site with both `A-1` and `A1` needs an apostrophe.

**Test.** `refuse_other_spellings_of_an_issued_number`, `refuse_numbers_of_one_file_that_differ_only_in_spelling`, `refuse_number_without_a_visible_character`.

**Not chosen.** Redefining the fingerprint: an operator or a wallet of 0.3.0 would then miss an equal number, and issue it twice. For that reason `NewNumber` keeps the fingerprint too, so two clerks who enter different spellings within the same second can both succeed. Looking up each variant of a number takes dozens of reads and is never complete.
