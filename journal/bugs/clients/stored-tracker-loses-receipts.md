# A JavaScript tracker stored with `formatJson` resumed empty

**Finder.** A model that tested the clients.

**Symptom.** The restored tracker passed an enforcement and a release without returning them.

**Cause.** `formatJson` wrote a `Map` as `{}`, and `Array.from` read that as an empty list.

**Fix.** `formatJson` writes the values of a `Map` or `Set`, and the constructor refuses what is not iterable.

**Test.** "restore the receipts of a tracker that formatJson has written" in packages/javascript/test/tracker.test.ts.
