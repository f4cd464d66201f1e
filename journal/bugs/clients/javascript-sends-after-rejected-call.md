# JavaScript kept sending after a bulk call had failed

**Finder.** A model that tested the clients.

**Symptom.** `recordRequest` failed once, and `submitOperations` was rejected with about 150 requests stored. Over 450 transfers then committed.

**Cause.** The first error ended the call while its other pages were running.

**Fix.** The call fails only after its running pages have ended, as in Python. No further page starts.

**Cost.** The error of a paged call can come up to one timeout later.

**Test.** "record and send nothing after a bulk call has failed" in bulk.test.ts.
