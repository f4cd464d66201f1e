# The node kept encrypting to a destroyed escrow key

**Finder.** A model that tested the operator's tools; the second case from reading.

**Symptom.** After the printed steps of `escrow restore`, `status` and `doctor` passed, and the new key decrypted nothing.
Conversely, a restored `config.toml` with the earlier key made the node erase the only file that the new key decrypts.

**Cause.** The node read `escrow_public_key` only at its start, and remembered no earlier one.

**Fix.** Each escrow job reads the key from the configuration file. The operator's marker in the escrow directory lists the keys that it has used,
and a replaced one is refused. `status` and `doctor` fail until the escrow is encrypted to the configured key.

**Cost.** Two more small reads every 10 s. A key that release 0.3.0 has replaced is in no marker.

**Tests.** `follow_new_key_and_refuse_a_replaced_one` and `keep_no_key_outside_the_secrets_and_encrypt_only_to_the_newest_key`.
The finder's script now moves each key offline before the start, as the manual says, because a start would move it into the secrets that the script deletes.

**A changed directory.** A model that tested this fix changed `escrow_directory` together with the key. The node wrote only to the old directory, and `status` passed.
The escrow job now fails until a restart. `fail_once_the_configuration_names_another_directory` tests that; the tester's script is the evidence from before the fix.
