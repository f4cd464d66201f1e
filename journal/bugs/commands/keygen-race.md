# Concurrent `keygen` runs replaced a key

Found by a model that tested the clerk's commands.

## Symptom

Two `keygen` runs with the same `--output` both exited with 0, and one could print a public key
whose secret key no longer existed.

## Cause

`save_key` checked that the file was absent, synchronized a temporary file, and then renamed it over
whatever had appeared meanwhile.

## Fix

If the file was absent at the check, the rename refuses to replace one. The other run exits with 2.

## Test

`keys::accept_only_one_concurrent_keygen` in `crates/vidalia/tests/cluster`.

## Cost

A new key needs a file system with either an exclusive rename or hard links.
