# `transfer-file` reported a transfer that never happened

Found by a model that tested the clerk's commands.

- **Symptom:** A row that sent a split receipt to its last holder counted as transferred before,
  with status 0. The sender still held its part.
- **Cause:** The planner compared the holder with the recipient before it read the status, and a
  retired record keeps its last holder.
- **Fix:** Only an active receipt counts as delivered by its record. For a retired one, the title
  must show that the signer last transferred it to the recipient.
- **Test:** `refuse_transfer_of_retired_receipt_to_its_last_holder` in
  `crates/vidalia/tests/cluster/reruns.rs`.
- **Cost:** A rerun reads one page of the title of each retired receipt.
