# `genesis` accepted sites from which no node starts

Found by a model that tested the operator's tools.

- **Symptom:** With a test key as a warehouse key, `genesis` and `doctor` exited with 0 and `node`
  with 4.
- **Cause:** The validation of a genesis repeated only some of the ledger's checks of a site.
- **Fix:** Both commands also let the ledger build the tables of the genesis.
- **Test:** `refuse_genesis_with_site_that_ledger_refuses` in
  `crates/vidalia/tests/cluster/founding.rs`.
- **Cost:** Both build the initial state in memory.
