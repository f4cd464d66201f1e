# A wider download window failed a portfolio on a slow link

**Finder.** A model that attacked the fix for [pages with a high latency](slow-pages-expire-portfolio.md), which
caused the bug.

**Symptom.** At 370 kbit/s, 6 of 6 downloads of 2,560 receipts ended with `period_expired`. They had taken 54 to 59 s.

**Cause.** A page within 1.25 times the fastest widened the window, and the first page always is. Two pages then took
over 5 s, and their hedges used the link.

**Fix.** That rule was removed again.

**Cost.** Pages with a high latency were fetched one at a time again.

**Test.** None covers the hedges.
