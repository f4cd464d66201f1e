# An error advised repeating a release that would end a later pledge

**Finder.** A model that attacked the client fixes.

**Symptom.** A delayed `release` met a newer pledge and could get no title. It rightly changed nothing, but its error said
"repeat the call", which ends the other borrower's pledge.

**Cause.** The message assumed that the conflict came from the earlier version that the first request names on purpose.

**Fix.** In all three clients, the error says that the pledge may be newer than the call, and to check its holder. If the
first request named the version that was read, its conflict is reported as the rejection.

**Test.** `keep_pledge_that_is_newer_than_a_delayed_release` checks the rejection, and
`test_keep_pledge_that_is_younger_than_every_delay` accepts no other message.
