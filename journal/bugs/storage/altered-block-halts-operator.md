# An altered block halted its operator as if it were abandoned

**Finder.** A model that ran the simulator's seeds.

**Symptom.** In seed 1077, an operator with one altered block in its log fetched a snapshot, and then stayed
at `conflicting_chain`.

**Cause.** The new comparison of stored and fetched blocks took every difference outside a diverged range for
an abandoned chain.

**Fix.** An abandoned chain never joins the current one again. A differing block whose stored child names the
right parent is therefore marked as diverged, and the backfill replaces it.

**Cost.** An altered block that is the last before a gap still halts the operator.

**Test.** Seed 1077 of `keep_every_promise_in_the_fixed_seeds` in crates/simulator/tests/scenarios/seeds.rs
fails without the fix.
