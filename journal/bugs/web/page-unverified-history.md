# A request for the history was ignored for a file

Found by a model that used the page in Chromium.

- **Symptom:** With "Also verify its history", a `prove` file was green.
- **Cause:** Only a live check read that option.
- **Fix:** Such a verdict is amber. A verdict on a title says that the history is proved and
  complete.
- **Test:** "say whether the history is proved" in `packages/web/test/statements.test.ts`.
