# A reconciliation reported a lost cursor as an outage

**Finder.** A model that attacked the refusal of [cursors of lost blocks](cursor-of-lost-blocks.md).

**Symptom.** With such a cursor, `reconcile_account` waited for 20 s and raised `UnavailableError`, after which a
caller retries.

**Cause.** Both packages waited for a proof at the cursor before they sent the cursor to an operator.

**Fix.** They send it first.

**Test.** `test_raise_refusal_of_cursor_above_the_checkpoint` and its twin in JavaScript.
