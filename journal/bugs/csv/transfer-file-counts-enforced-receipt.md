# `transfer-file` counted a sale that had been undone

**Finder.** A model that tested the clients on real processes.

**Symptom.** A receipt was sold, bought back, pledged and enforced. A new row for the first buyer counted as done, with exit status 0.

**Cause.** The search for the signer's last transfer ignored that the receipt had come back since.

**Fix.** The search ends at a change that makes the signer the holder, so the row is an error.

**Cost.** None.

**Test.** `count_no_sale_of_a_receipt_that_came_back_and_was_enforced`.
