# A JavaScript tracker restored from JSON skipped changes

**Finder.** A model that tested the clients.

**Symptom.** With records from `JSON.parse`, a poll passed an enforcement and a release without returning them.

**Cause.** The constructor keyed its map by the unvalidated id, a number, and lookups use a `bigint`.

**Fix.** It parses the account, the cursor and each record with their codecs.

**Cost.** A record with further fields is refused.

**Test.** "apply an enforcement to records that JSON.parse has restored" in packages/javascript/test/tracker.test.ts.
