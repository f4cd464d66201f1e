# A clock that is fast by more than the timeout fails live proofs

**Finder.** A model that tested the product.

**Symptom.** With a clock 20 s fast, each live proof fails with an error that names the offset. Release 0.1.0 succeeded.

**Cause.** The client requires a checkpoint of its own clock's period, and no statement of operators lowers that bound.

**Open.** No fix was built. The operators' time is unsigned, so using it would let a [forged list](forged-operator-list.md)
pass an old proof to a device with a correct clock.

**Test.** `prove_with_clock_that_is_fast_by_more_than_the_timeout` is expected to fail.
