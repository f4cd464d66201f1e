# One request blocked all keyless deals for eight minutes

**Finder.** A model that checked recorded histories.

**Symptom.** After one request of 190 KiB under a key without an account, an operator refused every keyless submission, and a
locked deal expired.

**Cause.** Keyless submissions shared the 256 bytes a second of unknown keys, which anyone can use up.

**Fix.** A keyless submission or lock that can still commit and has all needed signatures counts against its first party. Its
rejections have their own debt, so they never delay that account's own requests. One signature would not do, because anyone could
then repeat a lock or a committed deal from the log.

**Failed attempt.** Limiting how far one request overdraws the rate of unknown keys protected nothing, since a trickle keeps that
rate used up too. It also denied large requests under a wrong key their outcome, which `prove_few_wrong_keys_and_refuse_the_rest` showed.

**Cost.** Admission decodes and hashes each keyless deal, and waits for the block in execution.

**Test.** `admit_an_authorized_keyless_deal_while_unknown_keys_exceed_their_rate` and
`charge_rejected_keyless_deals_only_to_those_of_their_party`; `authorize_only_an_open_deal_with_all_needed_signatures` has the conditions.
