# The gateway reported every hold to a lender if operators had no history index

**Symptom.** A lender's page of changes had the registrar's holds on receipts that were pledged to other accounts, or to nobody.

**Cause.** A hold does not name the pledgee, and a cursor does not list the collateral. The client read the pledgee from the receipt's
history, and reported the hold if the operators refused that read.

**Fix.** It then reads the lender's own feed from the first such hold on, which needs no index. The pledge is the lender's if the end of the hold
restores it, or if no end is visible and the hold's proved record names the lender. Any further refusal is the caller's error.

**Options.** An error for each hold would stop every lender's feed at the first hold in the registry. The feed alone, without the receipt's
history, would read a lender's whole backlog once for each page with a hold, also on operators that have the index.

**Other clients.** The trackers of the three packages know all receipts of their account, and need no lookup. `vidalia changes --account`
prints every enforcement, as its help says, and names no pledgee.

**Test.** `test_hold_and_lift_as_the_registrar`.
