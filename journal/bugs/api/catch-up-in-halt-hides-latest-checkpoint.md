# An operator that caught up in a halt refused the latest checkpoint

**Finder.** A model that tested the core.

**Symptom.** `GET /v1/checkpoints/latest` got 503 until the halt ended.

**Cause.** `awaiting_checkpoint` waited for the last period before the catch-up, which a halt never signs. Only an
operator that had started in the halt was exempt.

**Fix.** The restriction ends 5 s after the catch-up. By then `checkpoint_overdue` refuses proofs without a period and
fails the health check.

**Cost.** An operator that is disconnected just after a catch-up names an old checkpoint, as any disconnected one does.

**Test.** `name_the_latest_checkpoint_after_a_restart_in_a_signing_outage`, which has the same cause. In two simulated
halts the operator did not reach its peers' height within 20 s, so those did not show the restriction.
