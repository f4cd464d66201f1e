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
