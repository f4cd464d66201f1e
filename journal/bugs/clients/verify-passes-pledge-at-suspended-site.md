# `verify --pledgee` passed a pledge at a suspended site

**Finder.** A model that tested the clients. The manual stated it as a limit.

**Symptom.** With a receipt or title proof, the command exited with 0 where `collateral` exited with 1. Only a warning and `collateral_verified` differed.

**Cause.** It read `FILE.site` only for `--unencumbered`, and `title` did not write that file.

**Fix.** Without `--at`, these proofs get the check of a batch proof, with the site from `FILE.site`, which `title` now writes too.

**Cost.** A script that passes a bare receipt or title proof with `--pledgee` gets `incomplete`. It must keep `FILE.site`, or use the file of `collateral`.

**Tests.** `require_site_of_pledge_in_receipt_and_title_proof` replaces a test that required the old exit status. `test_refuse_pledge_at_suspended_site_in_every_file` has the suspension.

Plain `holdings` did not show a suspension either. It now reads the suspended sites at the period of its page, which the same test checks.

## Regression: the file of `pledge --proof` had no site

A model that tested the fixed clients got `incomplete` for that file. `--proof` of `pledge` and `transfer` now saves `FILE.site` too, at the cost of one more read (`verify_pledgee_with_the_proof_of_a_pledge`).
The gateway's checkpoint proofs and titles have no second file, so its users need `/v1/proofs`.
