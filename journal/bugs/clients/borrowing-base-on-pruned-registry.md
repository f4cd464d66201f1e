# The borrowing-base examples crashed on a pruned registry

Found by a model that tested the clients. Both examples fetch the title of each collateral, and did not catch the
`period_expired` of operators that have pruned it. The totals need only the portfolio proof, so the examples now finish and
list those receipts as `receipts_without_title`. Any other error still ends them.

`test_report_collateral_whose_title_is_pruned` runs both through a proxy that refuses titles, and failed before the fix.
