# One warehouse could fill every operator's memory

**Finder.** A model that tested the deals.

**Symptom.** 1,100 accounts left 1.1 million records of invented deals, which extrapolates to over 8 GB for one site.

**Cause.** Records had limits only for each account. Views also kept all replaced records, and a block kept each intermediate
record of its requests: 1 MB for 255 `SetConsent` operations of an account with 32 delegates.

**Fix.** Protocol version 5 has [totals and reserves](../../decisions/system-table-limits.md), which admission applies under
version 4. Old views lose their tables under heavy change. The table keeps one previous record for each key until the request
ends, and a request stores only its last consent. The trial of a lock no longer stores the record once for each locking account.

**Cost.** A registry holds about 19,000 locks and 43,000 closed deals beyond the reserves. Above about 700 changed records a
second, system proofs reach back fewer than 32 periods.

**Test.** The four tests of crates/ledger/tests/ledger/table_limits.rs failed.
`report_a_full_table_while_protocol_version_4_has_no_limit` covers the estimate of admission.
