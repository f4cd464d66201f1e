# The text of a deal misstated approvals, confirmations and pledges

**Finder.** A model that tested the commands of clerks and traders.

**Symptom.** One of two approvals was `[unsigned]`, a signed confirmation was still asked for, a free receipt was PLEDGED if its buyer would pledge it, and bushels were shown as pounds.

**Cause.** The text had only three standings, used the locks in place of the signatures, and took the pledgee from after the deal.

**Fix.** Legs have their count of signatures, also in the output of `deal sign`. Only an issue is marked as pledged. A receipt's quantity also has the unit of its terms.

**Cost.** None.

**Test.** `describe_a_confirmed_sale_whose_buyer_pledges`, `name_both_approvers_of_a_sale_and_of_its_part`.
