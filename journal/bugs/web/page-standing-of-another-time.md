# The page showed today's standing under a past date

Found by a model that used the page in Chromium.

- **Symptom:** An old file of a then suspended warehouse read "in good standing", and the reverse.
  The saved file of a green check had no standing.
- **Cause:** The standing came from a separate site proof, whose period was dropped and which was
  not saved.
- **Fix:** A standing of another time than the record has its own date, and the verdict says that
  the past standing is not proved. Saving fetches the batch proof of the same period, which has the
  site. If there is none, the page says what the file lacks.
- **Test:** "date a standing that is not of the time of the record" and "save the standing of the
  warehouse with the receipt" in `packages/web/test/statements.test.ts`.
- **Cost:** Saving makes one call, and waits up to 4 s for it.
- **Limit:** No format holds a title together with the standing.
