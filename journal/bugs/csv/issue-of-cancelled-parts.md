# `issue` accepted a number whose parts were all cancelled

Found by a model that tested the commands.

- **Symptom:** The command answered "was issued before" with status 0, although no grain of the
  number was outstanding.
- **Cause:** Only the status of the original was read, which stays `split`.
- **Fix:** A split receipt counts as cancelled if the proved cancelled parts add up to its quantity.
  `import` lists it in `cancelled_lines`.
- **Test:** `report_number_as_cancelled_after_its_last_part` in
  `crates/vidalia/tests/cluster/reruns.rs`.
- **Cost:** A rerun with a split receipt lists the site's receipts and reads the later ones until it
  finds an active part.
