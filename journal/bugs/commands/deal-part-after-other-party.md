# A swap of two parts was refused

**Finder.** A model that tested the commands of clerks and traders.

**Symptom.** With both splits first, `transfer part1` gave "the receipt or part does not exist".

**Cause.** Each change of account started a leg, and the ledger counts parts within a leg.

**Fix.** An operation on a part joins the leg of its account's latest split. No other leg can name that part, so the effects are the same.

**Cost.** None.

**Test.** `swap_parts_and_report_their_ids_to_each_submitter`.
