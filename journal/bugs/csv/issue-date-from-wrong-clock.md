# `issue` recorded the date of a slow clock

Found by a model that tested the clients.

- **Symptom:** With a clock 400 days slow, the permanent terms had that date, with status 0.
- **Cause:** The default came from the device's clock.
- **Fix:** It comes from the checkpoint of the site's proof.
- **Test:** `issue_with_date_of_registry_despite_slow_clock` in
  `crates/vidalia/tests/cluster/reruns.rs`, which needs `faketime`.
- **Cost:** None.
