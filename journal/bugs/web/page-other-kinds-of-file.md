# Valid site proofs were called malformed

Found by a model that used the page in Chromium.

- **Symptom:** A site proof, an account proof, an acknowledgment and a `totals` list each gave a red
  "not a well-formed proof file".
- **Cause:** Every unknown file was verified as a receipt proof.
- **Fix:** The page names the kind of such a file, and says that nothing is verified.
- **Test:** "name the kind of a file that the page does not show" in
  `packages/web/test/statements.test.ts`.
