# A repeated `deal submit` omitted what the deal had created

**Finder.** A model that tested the commands of clerks and traders.

**Symptom.** The second submitter, and `deal show`, got no ids of the new receipts. The text never had the id of a new account.

**Cause.** The ids came only from the acknowledgment of this request.

**Fix.** A review of a committed deal looks up the first leg that creates receipts, and the first that opens accounts. A leg's request id depends on its key, so the keys of the file and the account's current ones are tried together. The command line and the gateway share the result.

**Cost.** Further reads, only for committed deals that create something. If the history is pruned, the ids are absent and the text says so.

**Test.** `swap_parts_and_report_their_ids_to_each_submitter`, `review_deals_as_the_ledger_executes_them`. `issue_and_open_accounts_with_two_approvals` required the omission, and now requires the id.
