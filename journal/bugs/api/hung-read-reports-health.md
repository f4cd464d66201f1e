# An operator with a hung bulk disk stayed ready

**Finder.** A model that tested disk faults.

**Symptom.** Proofs got no response, while `/readyz` and `status` succeeded.

**Cause.** Reads had no timeout.

**Fix.** A read for a client fails after 10 s, and sets `reads_stalled` until it returns.

**Cost.** A stall shows only after one client has waited for 10 s.

**Test.** `fail_hung_read_and_keep_its_stall_until_it_returns` and `fail_health_check_while_a_read_is_stalled`. They
call new functions, so they did not run before the fix.
