# `import` did not check the limit of 256 totals

Found by a model that read the code. A model that tested the clients then saw an import issue 762 of
1,040 rows.

- **Symptom:** The checks passed for a file that would give the site 257 pairs of a commodity and a
  unit. The ledger rejects only the request with the last pair, so earlier requests would apply.
- **Cause:** `check_limits` covered only the status, the quota and the capacity of the site.
- **Fix:** It also counts the pairs of the proved site and the new rows.
- **Test:** `check_limit_of_totals_before_import` in `crates/vidalia/tests/cluster/reruns.rs`.
- **Cost:** None.
