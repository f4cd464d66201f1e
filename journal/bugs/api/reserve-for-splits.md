# One holder ended a site's splits

Parts may take half of a site's free quota, and each issued receipt may have 64 parts of any size. So 8 truckloads at a quota of 1,000 used up every other holder's splits.

| Option | Why not |
|---|---|
| A share for each holder | A holder passes receipts to other accounts. |
| Exempt first splits from the half | They would take the quota that is reserved for issuing. |
| Reserve half of the parts' share for the first 4 parts of each issue, and for heavy parts (chosen) | Small splits stop at a quarter of the free quota instead of half. |

Using up the reserve takes a sixteenth of the free quota in issued receipts, or enough mass for the heavy parts. No rule on a finite quota stops a holder of most of the grain.

Versions 2 and 3 must execute as before, so `split_after_one_holder_has_split_many_truckloads` now runs under version 4.
