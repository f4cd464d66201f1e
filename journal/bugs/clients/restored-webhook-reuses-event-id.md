# A restored gateway sent new changes under a used `webhook-id`

**Finder.** A model that tested the clients.

**Symptom.** After a restore of the state directory, a release arrived under the id of a delivered pledge. A receiver
that ignores stored ids dropped it.

**Cause.** The id was a prefix of the webhook and `delivered_count`, which the restore had set back.

**Fix.** Each event gets a random prefix, in the same write as its body. The file keeps its format, and an event that
was pending before an upgrade keeps its id, which a hash of the body would have changed.

**Cost.** After a restore, changes arrive again under new ids, and `sequence` goes back. A receiver recognizes them by
`cursor`.

**Test.** `test_reuse_no_event_id_after_a_restore`.
