# Feeds omitted the acts that an appointment or a restart cancelled

**Finder.** A model that tested the clients.

**Symptom.** A holder's feed ended with the notice of a transfer that a new appointment had cancelled.

**Cause.** Feeds consist of requests, and `cancel_pending_acts` changed the system table without deriving one.

**Fix.** From protocol version 5 it derives what the registrar's own cancellation does: `hold` for a transfer or a
voiding, and `rekey_cancellation`. Released verifiers know both.

**Cost.** Such a receipt's version rises by 2, so a lift that was drafted earlier must be drafted again.

**Test.** `derive_a_request_for_each_cancelled_act_from_protocol_version_5`,
`show_acts_that_an_appointment_cancels_in_the_feed_and_the_title`, and the models of the ledger's tests and of the
simulator.

**Over 5,000 acts.** The requests of 16,384 acts take about 3 MB, and at first they stopped at a block's 1 MiB of inner requests. That limit keeps a full block and its
execution record within a peer message, so cancellations now also take what the batches leave of their 12 MiB. `derive_a_request_for_each_of_8000_cancelled_acts` and `cancel_the_most_acts_and_redo_that_block` pass.

**Still open.** In a block with over 10 MiB of batches, the last acts can be cancelled without an entry, as is a hold within 8 of the last version. Spreading the entries over blocks needs a mark in
the records: a new kind does not decode in released clients, and with `due_ms` 0 they would show a cancelled act as due.
`derive_a_request_for_each_act_that_a_full_block_cancels` is expected to fail.
