# Interleaved damage stopped the backfill, and contiguous damage slowed it

**Finder.** A model that read the code.

**Symptom.** In a test, an operator never got a record from the only other holder, which lacked the record
before it. Of about 400 damaged heights in a row, the backfill had repaired almost none after 10 s.

**Cause.** A page without a frontier needs `f + 1` confirmations, and a holder computes the frontier from up
to 16 lower records. Each turn found only the one damaged height beside its gap.

**Fix.** The client computes the frontier from its own records and from the leaves of unconfirmed pages, and
checks it against the trusted head. Before the first turn of a gap, it reads outward until the heights are
intact.

**Cost.** Up to 1,024 leaves in memory.

**Test.** Both tests of crates/sync/tests/sync/repair/damage.rs fail without the fix.
