# The wallet issued an invisible number and an ancient date

Found by a model that used the wallet and the page in Chromium.

- **Symptom:** A ticket dated 1027, or numbered with one zero-width space, was issued.
- **Cause:** The form's checks were weaker than those of the command line.
- **Fix:** It refuses text without a visible character, and a year before 1900.
- **Test:** "refuse an invisible number, an ancient date and a removed key" in
  `packages/web/test/live/tickets.ts`.
- **Cost:** None.
