# One mistyped quantity rescaled a column

**Finder.** A model that tested the CSV commands.

**Symptom.** With one `25,40` among 20 rows of `25,401` kg between tabs, each was issued as 25.401 kg.

**Cause.** One unambiguous value decided any number of ambiguous ones.

**Fix.** A minority of unambiguous values decides only if it has at least two, one of a form that a dropped digit or a wrong separator does not produce. A plain majority rule would refuse most books in tonnes with three decimals.

**Cost and limits.** More files need `--decimal-separator`. It remains an inference: one value still decides one other, and two typos such as `25,4` decide a column.

**Test.** `refuse_quantities_that_a_typo_would_rescale`.
