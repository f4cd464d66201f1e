# With a slow clock, one faulty operator gave the packages an old live proof

**Finder.** A model that compared the promises of the documents.

**Symptom.** With a clock 30 s slow and mock operators, `fetchProof` accepted a 30 s old proof from one of four.

**Cause.** The required period came from the device's clock, and one operator could confirm that clock.

**Fix.** Both packages measure the time floor of docs/protocol/clients.md before a live proof.

**Cost.** At least `f + 1` reads of the status a minute. If too few operators answer, the read
[fails](slow-clock-and-faulty-operator.md#too-few-answers).
The web page therefore connects to 34 of 100 operators for its first proof. Its test allowed 12, which could all be faulty; that limit
now applies to all calls but those for the time.

**Test.** `test_refuse_old_proof_of_faulty_operator_with_slow_clock` in packages/python/tests/test_outcomes.py, and its twin in
packages/javascript/test/outcomes.test.ts.
