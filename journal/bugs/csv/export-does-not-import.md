# An export with a split or a pledge to account 0 did not import

Found by a model that tested the clerk's commands.

- **Symptom:** The import into an empty registry exited with 1 and advised deleting one of the
  parts.
- **Cause:** Parts share the number of their original, and the pledgee was written as the plain `0`
  that an import refuses.
- **Fix:** The export writes `ACC-0-98`. Rows with one number, serial and terms and distinct ids are
  imported as `N`, `N/2`, `N/3`. Suffixes are counted and not taken from ids, so an import into a
  site that has the original, or another division of it, meets a known number with another quantity
  and stops.
- **Test:** `import_exported_parts_and_pledge_to_account_zero` in `crates/book/tests/files.rs`.
- **Cost:** Parts after the first have new numbers in the other registry.

## Equal parts in two files

Found by a model that tested the clients.

- **Symptom:** With two parts of 10 t in two files, both imports exited with 0 and only 10 t were issued.
- **Cause:** Each file's first part got the number `N` and equal terms, so the second counted as issued before.
- **Fix:** A row whose `terms` do not state its quantity gets the field `exported_receipt_id`. The second import
  then stops, and one with both parts issues the rest.
- **Test:** `distinguish_equal_parts_in_separate_files` in `crates/book/tests/files.rs`.
- **Upgrade:** A model that tested the fix found that it stopped the rerun of an earlier release's import. A receipt
  without the field now matches as before (`compare_exported_id_only_if_it_was_issued`).
