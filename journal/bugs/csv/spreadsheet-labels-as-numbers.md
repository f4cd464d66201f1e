# Error values and totals passed as receipts

**Finder.** A model that tested the CSV commands.

**Symptom.** `########`, `#SPILL!`, `#NV` and a fully filled `Total` row were accepted.

**Cause.** The list of error values was short, and only incomplete rows counted as totals.

**Fix.** More error values, and a receipt number that is only a label of totals, are refused unless marked as text.

**Cost and limits.** The lists cover common English and German error values, and English labels.

**Test.** `refuse_error_value_or_total_label_as_receipt_number`.
