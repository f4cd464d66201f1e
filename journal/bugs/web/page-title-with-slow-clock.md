# With a slow clock, the page refused a live title

Found by a model that tested the clients.

- **Symptom:** With a clock 5 s slow, a live proof with its history, or a file saved just before, was "dated in the future".
- **Cause:** The page verified both against the device's clock alone.
- **Fix:** A fetched title is verified at its own period, which the client has checked. A file is compared with the time
  that live checkpoints have proved.
- **Test:** "verify a live title and a new file although the clock is slow" in `packages/web/test/statements.test.ts`.
- **Cost:** None.
