# With pruning, a repeated `transfer-file` failed after a resale

Found by a model that tested the clerk's commands.

- **Symptom:** Once the issue of a resold receipt was pruned, the command exited with 1, named no
  line and moved no remaining row.
- **Cause:** The planner fetched the whole title, although only the signer's last transfer matters.
  An operator also refused a whole page if it reached pruned history.
- **Fix:** A page ends at the oldest kept request, and only the next page is refused. The planner
  reads pages until it finds the transfer. If that transfer is pruned too, the row gets an error
  with its line.
- **Test:** `page_title_within_blocks_and_beyond_one_index_lookup` in
  `crates/history/tests/proofs.rs` covers the page,
  and `repeat_transfer_file_with_pruned_titles` in `crates/vidalia/tests/cluster/reruns.rs` the planner.
- **Cost:** A title that reaches pruned history fails one call later. The rerun needs operators that
  have this fix.
