# Operators with one configuration directory removed each other's witness

**Finder.** A model that tested the core; the other cases from reading.

**Symptom.** After a restart of all processes, three of four operators had no witness. With one `witness_file`, neighbors overwrote each other.
`restart accept-secrets` as another user confirmed that user's default witness, and reported success. SIGUSR2 early in the start ended the process.

**Cause.** Another key in the same directory was taken for an earlier operator. The command created a witness for any user. The signal had no handler until the storage was prepared.

**Fix.** A start removes only witnesses of its own key, and only `init` replaces another key's. The command creates a witness only for the owner of the secrets. The handler is installed first.

**Cost.** A repeated `init` leaves 1 KB in `/dev/shm` until the reboot.

**Tests.** `keep_witness_of_a_neighbor_and_remove_the_own_one_of_another_directory`, whose earlier form asserted the removal, `refuse_witness_file_of_a_neighbor`,
`create_no_witness_for_an_administrator_who_does_not_own_the_secrets` and `survive_clock_signal_early_in_the_start`.
