# A delegate could use all of its account's locks

**Finder.** A model that tested the deals.

**Symptom.** A delegate that may only confirm locked 1,024 deals. For 7 days, also after its removal, the owner could not lock a
sale.

**Cause.** Half of the closed deals were reserved for the key of the account, but no locks.

**Fix.** From protocol version 5, a lock that a delegate signs needs fewer than 512 locks of the account. Letting the owner end
such locks was rejected, because a buyer may have paid against a locked confirmation. For the same reason `bind-key` still fails
after a change of keys until they end.

**Cost.** An account that signs only through delegates has 512 locks.

**Test.** `reserve_locks_for_the_key_of_the_account_from_protocol_version_5` committed all 1,024.
