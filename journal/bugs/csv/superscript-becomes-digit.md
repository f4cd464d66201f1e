# A footnote mark became a digit

Found by a model that tested the clients.

- **Symptom:** `25401¹` was issued as 254,011 kg, and the recipient `42¹` was account 421.
- **Cause:** Unicode normal form KC maps superscripts, fractions and circled numbers to ASCII
  digits.
- **Fix:** `normalize_keyword` keeps those characters, so numbers, ids and dates with them are
  refused. Receipt numbers with them are distinct, also on the page.
- **Test:** `never_read_footnote_mark_as_digit` in `crates/book/tests/files.rs`.
- **Cost:** `A-1²` and `A-12` are no longer the same number.
