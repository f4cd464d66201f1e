# A replaced phone took the account back

Found by a model that used the wallet and the page in Chromium.

- **Symptom:** **Replace my recovery sheet** on the old phone disabled the new one without a warning. **Sign**
  there did nothing.
- **Cause:** The request sets both keys, and the wallet checked only the recovery key. A deal's review dropped
  the useless signature silently.
- **Fix:** The wallet proves that the phone has the account's key before it shows the sheet, and again before
  it signs. A deal shows a warning instead of its buttons. A rejected replacement says to keep the old sheet.
- **Test:** "change nothing from a replaced phone" in `packages/web/test/live/recovery.ts`.
- **Cost:** One more wait for a checkpoint.
- **Limit:** `rotate_key` has no precondition, so a recovery between the last proof and the commit is still
  undone. "keep a recovery that overtakes a new sheet" is expected to fail. No operator can tell that request from a
  harmless one: it has the bytes with which the holder of the current sheet moves the account back, and the old phone
  has just been given that sheet. `after` orders a request only behind another, the recovery key can sign nothing but
  `rotate_key`, and the phone's key cannot change the recovery key. A fix needs a new operation that names the expected key.
