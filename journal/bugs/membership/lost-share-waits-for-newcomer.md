# A lost share waited an hour for an absent newcomer

**Finder.** A model that tested the core on real processes.

**Symptom.** After 11 minutes the member still had `no_share`.

**Cause.** A lost share interrupted only a change without an agreement.

**Fix.** From protocol version 3, it also interrupts the wait for an incoming operator. The execution of version 2 is released and stays.

**Test.** `interrupt_wait_for_an_absent_newcomer_only_from_version_3`. The test of the old rule now runs under version 2, and under version 3 with an absent member.
`interrupt_wait_for_an_absent_newcomer_under_version_2` is expected to fail.

**Cost.** While a newcomer is absent, each faulty member can delay the change by 10 minutes, about three times on the first day.
