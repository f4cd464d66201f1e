# An import repeated numbers with thousands separators

**Finder.** A model that tested the CSV commands.

**Symptom.** After a spreadsheet had saved `1001` as `"1,001"`, a rerun issued every row again.

**Cause.** `build_number_key` keeps thousands separators.

**Fix.** An import refuses such a number unless it is marked as text. The key is unchanged, because `1.001` may be a distinct number.

**Cost and limits.** A real number of that form needs an apostrophe. `issue` and the page take typed numbers literally.

**Test.** `refuse_receipt_number_with_thousands_groups`.
