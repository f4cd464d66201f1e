# `1001` and `#1001` were two receipts

**Finder.** A model that used the wallet and the command line as a clerk.

**Symptom.** One ticket was issued again as `#1001`, `No. 1001` or `1001.`, and `A-0017` as `A0017`. So was a number of one zero-width space, and, as a model that tested the clients found, an issued one with directional marks.

**Cause.** Only thousands separators made two numbers similar, and a text was empty only without any character.

**Fix.** Numbers with the same letters and digit groups are similar, and the second is refused unless an apostrophe confirms it. Operators index a hash of that form beside the fingerprint. A text needs a visible character.

**Cost.** The number index has version 2, with 16 instead of 12 bytes for each receipt on disk, and the import cache version 5; both are rebuilt once. A site with both `A-1` and `A1` needs an apostrophe.

**Test.** `refuse_other_spellings_of_an_issued_number`, `refuse_numbers_of_one_file_that_differ_only_in_spelling`, `refuse_number_without_a_visible_character`.

**Not chosen.** Redefining the fingerprint: an operator or a wallet of 0.3.0 would then miss an equal number, and issue it twice. Looking up each variant of a number takes dozens of reads and is never complete.

## Two clerks within a second

`NewNumber` had only the fingerprint, so concurrent issues of `1001` and `#1001` both committed. A number now also has the condition of its standard spelling, which is its letters and digit groups with hyphens,
if that differs. The first condition still meets that of a clerk with 0.3.0. Protocol version 5 accepts two conditions; version 4 rejects them, and the clerk then issues at one exact serial, which is safe.

**Cost.** A number such as `A17` or `A-0017` leaves one more derived request. Under version 4 it takes one more round trip, and concurrent clerks with such numbers commit in turn.

**Tests.** `refuse_a_number_after_an_overtaking_issue_of_another_spelling`, `check_and_record_two_conditions_from_version_5`.
