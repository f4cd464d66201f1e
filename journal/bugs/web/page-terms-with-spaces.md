# The page read no fields from terms with white space

Found by a model that tested the clients.

- **Symptom:** For terms from Python's `json.dumps`, the page denied the receipt's number and did not name a part as one.
- **Cause:** To exclude rounded numbers and duplicate keys, it required the exact spelling of `JSON.stringify`.
- **Fix:** It normalizes white space and escapes first, and keeps the digits of a number as text.
- **Test:** "read the fields of terms in any JSON spelling" in `packages/web/test/statements.test.ts`.
- **Cost:** None.
