# Applying an old document accepted copied secrets

Found by a model that tested restores on real processes.

## Symptom

A quorum restored copies from before a restart, and applied the same document again. Three periods got two roots.

## Cause

`restart apply` always recorded the files as the original ones.

## Fix

It does so only if the document declares a loss of unknown height and excludes the periods up to the time of the copy.
An earlier document cannot, except within the 60 s by which an exclusion may lead, in which no period is signed.

## Test

`keep_copy_restriction_if_an_old_document_is_applied_again` in `crates/simulator/tests/serving/restarts/copied_secrets.rs`.

## Model check

Not covered. The restart model has no copies of the secrets, and assumes that no signed block rolls back.

## Cost

A quorum that moves its secrets between `endorse` and `apply` must accept the copy.
