# A new site took the other sites' reserved turnovers

**Finder.** A model that tested the core.

**Symptom.** In a registry near its lifetime capacity, an approved site lowered the lifetime limit of an unused site from ten
turnovers to one.

**Cause.** A proposal needed room for one turnover of each quota, but issues need room for ten.

**Fix.** From protocol version 5, a proposal that raises the sum needs room for ten turnovers of each quota, or as many as
`receipt_capacity` leaves below 2^32 receipts.

**Cost.** Such a proposal fails with `capacity_exceeded` until a quorum raises `receipt_capacity`.

**Test.** `grant_no_quota_from_the_reserved_turnovers_of_others_from_version_5`.
`grant_quota_that_only_retired_receipts_occupied_from_version_4` shows the old rule.
