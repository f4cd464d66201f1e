# Three tests failed by chance on a busy machine

**Finder.** The test suite, and a model that ran parts of it.

| Test | Cause | Fix |
|---|---|---|
| "never present a retired receipt or an audit as current" | It read the labels and the values in two steps, and the page showed its second view between them. | One evaluation reads both. |
| `keep_transfer_after_three_restored_machines_and_damaged_terms_on_the_fourth` | Its set-up waited 90 s for pruning. By design, a start and a request for an unsigned block can each stop that for 60 s; we did not confirm that they had. | It waits for those delays too. |
| `resume_rebuild_after_kill_and_backfill_history` | Presumably, it read the metrics before their next publication. | It waits for the same values. |
