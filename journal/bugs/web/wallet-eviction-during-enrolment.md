# An eviction during the enrolment lost the account

Found by a model that compared the code with its dependencies' documents.

- **Symptom:** A farmer could send his enrolment link and receive grain while both keys existed only in
  IndexedDB, which Safari deletes after a week without a visit.
- **Cause:** The recovery sheet came last, because it names the account.
- **Fix:** The sheet is confirmed before the enrolment code appears, also in a stored wallet that is halfway.
  The farmer adds the account number later, and the clerk knows it too. A wallet without an account offers the
  recovery, which warns of delegates and settings, because the enrolment's check may never have run.
- **Test:** "recover grain after an eviction during the enrolment" in `packages/web/test/live/recovery.ts`.
- **Cost:** The QR code of a first sheet has no account number, so a recovery needs that typed.
