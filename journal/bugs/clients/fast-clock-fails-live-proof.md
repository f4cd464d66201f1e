# A clock that is fast by more than the timeout fails live proofs

**Finder.** A model that tested the product.

**Symptom.** With a clock 20 s fast, each live proof fails with an error that names the offset. Release 0.1.0 succeeded.

**Cause.** The client requires a checkpoint of its own clock's period, and no statement of operators lowers that bound.

**Fix.** A client whose clock is over 2 s ahead of the time floor reads a block with its own nonce, and requires that block's period. The block follows
every acknowledged one, so no statement of the time is trusted. Lowering the bound to the operators' time would have let them pass an old proof to a device with a correct clock.

**Left.** A read of the latest checkpoint still fails with the error that names the offset.

**Tests.** `prove_with_clock_that_is_fast_by_more_than_the_timeout` and `test_prove_live_checkpoint_with_a_fast_clock`.
