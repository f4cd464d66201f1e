# Titles and the feed omitted a second approver, and the seller of a part

**Finder.** A model that tested the commands of clerks and traders.

**Symptom.** A transfer with two approvals named one key, and the transfer of a part none.

**Cause.** A change took its key from its own request. A leg has one key, and the derived request of the parts has zeros.

**Fix.** The history follows the requests of a block. A change has the other keys that signed its leg as `cosigners`, and an operation on a part has the keys of the request that created it. `title` takes both from the feed.

**Cost.** They are agreed, not proved: released verifiers refuse further fields in a title, so a saved one lacks them. Anyone can add a signature to a leg, so a cosigner need not be a delegate. A locked leg may be submitted without signatures, which the holder's `lock` change then has; a pledgee's lock makes no change. The `title --json` of 0.3.0 has no feed cursors for a sold part.

**Test.** `name_both_approvers_of_a_sale_and_of_its_part`.
