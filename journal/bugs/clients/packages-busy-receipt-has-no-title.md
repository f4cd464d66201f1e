# The packages could not fetch a title that took over 64 s

**Finder.** A model that tested the clients.

**Symptom.** After 102,400 transfers of a receipt, the command `title` failed with `period_expired`. Behind a proxy that
expires the period after one page, both packages did too.

**Cause.** Every page was read at the period of the first, which operators keep for 64 s.

**Fix.** After `period_expired`, the download continues at the latest checkpoint. The paths of those pages are moved into the
first page's blocks tree, with the path of the next newer entry. The whole title is then verified as before.

**Cost.** A title whose history is pruned is refused after one more attempt.

**Test.** `test_fetch_title_across_expired_periods_in_python` and `_in_javascript` in packages/end-to-end/test_long_title.py.
