# The command line and the packages gave different verdicts

Found by a model that tested the clients.

## Symptom

`verify` accepted a receipt proof with 300,000 trailing spaces, which the packages refuse. For an altered
hash in a batch or portfolio proof, they returned different error codes.

## Cause

`verify` measured the document without surrounding whitespace. The Rust verifier checked the signed state
before the pages, and the packages after them.

## Fix

`verify` applies the size limit to the whole file. The Rust verifier has the packages' order, which
`docs/protocol/history.md` now states.

## Test

Three portfolio cases of `packages/vectors/history.json` break two rules each.
`bad_input::refuse_altered_proof_files_and_wrong_expectations` has the padded file.

## Cost

Some invalid proofs get another error code from Rust than before.

A model that tested the clients found one more case: the packages checked a request proof's inclusion before its state, and so gave
`wrong_request` or `invalid_path` for Rust's `state_root`. They now use Rust's order, which two cases of `history.json` check.
