# A number in an included column shifted a row

**Finder.** A model that attacked the refusal of [shifted rows](shifted-row.md).

**Symptom.** With `--include-column value`, a row that ended in `5,401` was issued in pledge to account 401, with the
value 5 in its terms.

**Cause.** Without a short row in the file, only a quantity or an ignored value was joined.

**Fix.** An included value is joined too if a standard one follows.

**Cost.** A valid `2026,7` or `12,401` in such a column and the pledgee's [was refused
too](code-column-refuses-valid-file.md).

**Test.** `refuse_row_whose_included_column_shifts_a_standard_one`.
