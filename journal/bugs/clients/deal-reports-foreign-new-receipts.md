# The gateway reported other holders' receipts as those of a deal

**Finder.** A model that tested the clients.

**Symptom.** After an outage of 38 s, a committed deal had `new_receipts` 0 and 1 instead of 100 and 101.

**Cause.** The history took `first_receipt` from a request's own changes, of which a submission has none. The gateway replaced the absent id by 0.

**Fix.** The history states the id of the submission's result. The gateway omits `new_receipts` if the id is absent, as it is from operators of 0.3.0.

**Cost.** None.

**Test.** `list_new_receipts_only_from_a_known_first_id`, `swap_parts_and_report_their_ids_to_each_submitter`.
