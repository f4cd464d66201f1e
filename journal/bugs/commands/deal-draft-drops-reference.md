# `deal draft` dropped a reference without a pledge

**Finder.** A model that tested the commands of clerks and traders.

**Symptom.** `--reference INVOICE-17` on a sale exited with 0, and the deal had no reference.

**Cause.** The reference was added to the legs that pledge, and nothing checked that one exists.

**Fix.** The draft is refused with exit status 2. Keeping the text would not help, because titles and the feed show a reference only with a pledge.

**Cost.** Such a script must drop the option.

**Test.** `end_deals_by_withdrawal_expiry_and_another_trade`.
