# A mirror that started in a halt called signed periods unsigned

**Finder.** A model that tested the clients.

**Symptom.** Two of four operators stopped, and the mirror restarted. It answered 404 for every named checkpoint and proof,
which the operators served.

**Cause.** Its feed takes only a current checkpoint, and a period after the feed's newest one counted as unsigned.

**Fix.** A mirror without a current checkpoint asks the operators for the named one. Starting the feed from a checkpoint of any age
was not chosen: one faulty operator could have named a very old one, and the mirror would have fetched every period since.

**Cost.** In a halt, a mirror takes up to 3 s to answer for an unsigned period. A portfolio's list of ids needs agreeing
operators, so it can still get 503 then.

**Test.** `serve_named_period_from_mirror_that_starts_in_a_halt`, which times out without the fix. Its first version started the mirror
while the last checkpoint was still current, and passed without the fix.
