# Only some verifiers accepted a byte-order mark

**Finder.** A model that tested the clients.

**Symptom.** `verify` accepted a proof that begins with a byte-order mark, and both packages said `malformed`.

**Cause.** The command and the web page removed the mark, and the three libraries did not.

**Fix.** The libraries ignore one leading mark, which Windows tools add.

**Cost.** None.

**Test.** The shared vector "byte-order mark" now expects `valid`, and "two byte-order marks" expects `malformed`.
