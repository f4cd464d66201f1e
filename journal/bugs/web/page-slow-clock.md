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

## A mirror that lags as much as the clock

A model that tested the clients found this by reading. The page learned the time only from the latest checkpoint of one
server, a mirror first. If that server lagged as much as the device's clock, a file of that age stayed green, although
honest operators were reachable. Each check of a receipt or a portfolio now also measures the time floor.

`report the age of an old proof although a mirror lags as much as the clock` in `packages/web/test/page.test.ts` showed a
proof of three days as green with an age of 0 s before the fix.

Cost: a file check makes at least `f + 1` status calls, which hold for 60 s, and waits up to 3 s if too few operators answer.
It then has no floor, which is the known issue of a slow clock without a quorum. The list of checkpoints can still be
the mirror's; measuring the floor for it would make every idle page call 34 operators each minute.
