# The page called a valid request proof in a list altered

Found by a model that tested the clients.

- **Symptom:** A list with the proof of a rejected transfer of receipt 20261014000000017 was red.
- **Cause:** The page took the entry from `JSON.parse`, which rounds integers above 2^53.
- **Fix:** It takes the entry from the package's exact parser.
- **Test:** "round no integer in a list of request proofs" in `packages/web/test/documents.test.ts`.
