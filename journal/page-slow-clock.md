# A slow clock kept an old verdict green

Found by a model that used the page in Chromium.

- **Symptom:** With a clock 60 s slow, a file from before a release read "Pledged to you" 80 s
  later, although the page had verified a newer checkpoint.
- **Cause:** The age came from `Date.now()` alone.
- **Fix:** `time.ts` takes the later of the clock and the end of the newest live period plus the
  time since its arrival.
- **Test:** "age a live result although the clock is an hour slow" and "age a file from the newest
  verified checkpoint" in `packages/web/test/statements.test.ts`.
- **Cost:** None.
- **Limit:** A page that has never had a connection knows only the device's clock.
