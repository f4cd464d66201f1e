# A part was confirmed as the whole number

Found by a model that used the page in Chromium.

- **Symptom:** A part of a split was green under the original number, and the verdict did not say
  that it was a part.
- **Cause:** The verdict compared only the number, which parts share.
- **Fix:** It names a part and both quantities, if the title has the split or the terms state more
  than the record.
- **Test:** "say that a receipt is a part of its number" in `packages/web/test/statements.test.ts`.
- **Limit:** Without a title, terms that state no quantity cannot show a split.
