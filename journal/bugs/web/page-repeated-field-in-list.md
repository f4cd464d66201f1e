# The page accepted a repeated field in a list of request proofs

Suspected by a model that tested the clients.

- **Symptom:** A list with a repeated JSON field was accepted, although the same single proof is refused.
- **Cause:** The page selected the entry with `JSON.parse`, which keeps only the last such field.
- **Fix:** The whole file first passes the package's strict parser.
- **Test:** "refuse a repeated field in a list of request proofs" in `packages/web/test/documents.test.ts`.
