# `--output` replaced a key file

Found by a model that tested the clerk's commands.

## Symptom

`rotate-key --key old.key --new-key new.key --output new.key` committed, replaced the only copy of
the new key with the proof, and exited with 0. The account was lost.

## Cause

`write_text` renamed over any file, and the check before the request only tested the directory.

## Fix

`check_replaceable` refuses an account key, a PEM private key and a `.secret` file, also behind a
symbolic link. `write_text` calls it, and write commands call it when they parse `--output` and
`--proof`, before a request is sent.

## Test

`keys::refuse_output_that_replaces_key` in `crates/vidalia/tests/cluster`.

## Cost

An existing output file of up to 64 KiB is read first, and is refused if it is unreadable.
