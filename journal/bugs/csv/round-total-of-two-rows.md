# A round total of two rows imported as a receipt

**Symptom.** With every cell filled down, the last of 25, 25 and 50 t was issued. So was a row with the grade `Total`.

**Cause.** The sum of two rows counted only with four significant digits. Only the receipt number was checked for a label.

**Fix.** The first or last row of the file or of a commodity is refused if it equals the sum of two or more others, and so is a grade that is only such a label.
A row with a quantity and three or more empty cells, which got one error for each, now gets one that names a total.

**Cost and limits.** Three real loads of 25, 25 and 50 t need one apostrophe. A filled-down total of a single row equals a second load, and only `--expect-total` finds it.

**Tests.** `refuse_outer_sum_whose_number_is_like_the_others`, `refuse_row_whose_grade_is_the_label_of_a_total`. Five cases that required the
acceptance of such a last row now require its refusal, or have a further row.
