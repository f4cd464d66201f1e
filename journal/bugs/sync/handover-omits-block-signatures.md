# Block signatures left with their holders

**Finder.** A model that attacked the [handover](../membership/removed-operator-hands-over-history.md).

**Symptom.** Two of four members pruned, and the other two were replaced. The newcomers had the old blocks, but their requests got no acknowledgment.

**Cause.** Signatures were neither backfilled nor handed over, and signing a block again needs a quorum that holds it.

**Fix.** After the members have confirmed a range of blocks, the removed operator sends its slots of that range, until `f + 1` have stored
them. A member compares the bytes with its own slot first, so only a missing signature costs a read of the log and a pairing. Sending needs no
state at the members; a backfill would need a cursor there, because nothing shows which blocks were ever signed.

**Cost.** One message and one item in peer version 3. A message has 64 signatures, to fit the limit of a request. By calculation, a day of full
load takes 15 minutes at a round trip of 65 ms, and longer where members must verify it. A restart of the holder begins again.
A member whose disk is replaced still gets signatures back only on request, or from the next handover.

**Test.** `keep_block_signature_whose_holders_are_removed` in crates/simulator/tests/history.rs fails without the fix. It now really prunes, and checks
over 64 signatures instead of one. `confirm_only_block_signatures_that_are_valid_and_durable` covers the member.
