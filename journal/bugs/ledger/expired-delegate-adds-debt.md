# An expired delegate's key blocked its account

**Finder.** A model that tested the deals.

**Symptom.** Rejected requests under the key of an expired delegate made every operator refuse the owner's requests.

**Cause.** Admission took each listed delegate for a current key, so the limit of unknown keys did not apply, and the rejections
filled the account's debt.

**Fix.** A delegate has a role only until the last block reaches its expiry.

**Cost.** None.

**Test.** `give_no_role_to_the_key_of_an_expired_delegate` found a role.
