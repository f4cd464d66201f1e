# `POST /v1/receipts` mixed blocks

**Finder.** A model that read the API's code.

**Symptom.** One answer could show one half of an atomic request.

**Cause.** Each record was read under its own lock.

**Fix.** `get_receipts` copies all records in memory under one lock. The others are retired, and are read from disk
afterwards.

**Cost.** Execution can wait for a copy of up to 65,536 records. This was not measured.

**Test.** `read_a_list_of_receipts_from_one_block`.
