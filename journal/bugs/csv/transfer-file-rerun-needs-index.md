# A repeated `transfer-file` failed without a history index

**Finder.** A model that attacked the fix of retired receipts.

**Symptom.** With `history_index_mib = 0` at all operators, and a sold receipt that its buyer had split, the
command ended with `Disabled` and named no row.

**Cause.** The earlier fix reads the title of a retired receipt, and turned only `period_expired` into an
error of the row.

**Fix.** `disabled` is an error of the row too, which says to delete it. Counting the row as done, as before
that fix, was rejected: without the title, nothing shows that the signer sold it.

**Cost.** Such a file needs an edit before it runs again.

**Test.** `name_row_whose_sale_no_operator_has_indexed` in crates/vidalia/tests/cluster/reruns.rs.
