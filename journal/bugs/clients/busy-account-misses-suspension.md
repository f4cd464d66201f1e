# The pages of a busy account never had a suspension

**Finder.** A model that tested the clients.

**Symptom.** A bank with 800 changes a second kept up with the registry, but neither its pages nor its webhook reported a suspension of 30 s.

**Cause.** A page read the suspended sites only if neither it nor the previous page was cut at 1,000 changes, so that the list could not be older than the previous one.

**Fix.** Every page reads the list at its own checkpoint, before the feed. It keeps the previous list only if the cursor is of a later checkpoint.

**Cost.** One more agreed read for each page of a backlog, whose `site_changes` can be ahead of its `changes`.

**Test.** `test_report_suspension_in_first_page_of_backlog`.
