# A rerun of `transfer-file` failed on a slow link

**Finder.** A model that tested the clients on real processes.

**Symptom.** At 1 Mbit/s, a file could not continue once the buyer had resold 32 of its imported receipts.

**Cause.** It fetched 32 large titles at once, which shared the link with their hedges until all timed out.

**Fix.** The titles pass through a download window.

**Cost.** At most 8 titles are in flight instead of 32.

**Test.** `download_one_title_at_a_time_on_a_slow_link`.
