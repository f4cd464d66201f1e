# A late result replaced the clerk's next form

Found by a model that used the wallet and the page in Chromium.

- **Symptom:** On a slow link, the result of a ticket replaced the form of the next one. A reload just after
  **Confirm** showed an empty form, although the ticket was issued.
- **Cause:** The issue opened its result whatever the screen was, and only a pending request survived a
  reload.
- **Fix:** A result or error for a screen that the clerk has left is a notice above the current one. The form
  lists the last request, whose summary has the ticket number.
- **Test:** "keep the next form when a result arrives late" in `packages/web/test/live/tickets.ts`.
- **Cost:** None.
