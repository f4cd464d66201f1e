# One request blocked all keyless deals for eight minutes

**Finder.** A model that checked recorded histories.

**Symptom.** After one request of 190 KiB under a key without an account, an operator refused every keyless submission, and a
locked deal expired.

**Cause.** Keyless submissions shared the 256 bytes a second of unknown keys, and a request of any size could overdraw that rate.

**Fix.** A keyless submission or lock that can still commit and has all needed signatures counts against its first party. Its
rejections have their own debt, so they never delay that account's own requests. One signature would not do, because anyone could
then repeat a lock or a committed deal from the log. A request of an unknown key overdraws the rate by at most one second.

**Cost.** A request of over 64 KiB under a wrong key gets `overloaded` instead of `wrong_key`.

**Test.** `admit_an_authorized_keyless_deal_while_unknown_keys_exceed_their_rate`,
`let_no_request_of_an_unknown_key_delay_the_next_for_over_a_second` and
`charge_rejected_keyless_deals_only_to_those_of_their_party`; `authorize_only_an_open_deal_with_all_needed_signatures` has the
conditions.
