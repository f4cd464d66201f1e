# `import` issued a repeated number as a part of a split

**Finder.** A model that tested the clients.

**Symptom.** A file with a receipt of 20 t and its two parts issued 40 t. So did a repeated row in a file with columns named `receipt_id` and `serial`.

**Cause.** Equal numbers, serials and terms sufficed for a part, even if there were no terms.

**Fix.** A part needs terms, and the parts may not exceed the quantity in them. The input of
`import_exported_parts_and_pledge_to_account_zero` had three parts of the whole quantity each, and now has a real split.

**Test.** `refuse_repeated_number_of_rows_that_cannot_be_parts` in crates/book/tests/ambiguous_rows.rs.
