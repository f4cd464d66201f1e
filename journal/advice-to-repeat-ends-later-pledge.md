# An error advised repeating a release that would end a later pledge

**Finder.** A model that attacked the client fixes.

**Symptom.** A delayed `release` met a newer pledge and could get no title. It rightly changed nothing, but its error said
"repeat the call", which ends the other borrower's pledge.

**Cause.** The message assumed that the conflict came from the earlier version that the first request names on purpose.

**Fix.** In all three clients, the error says that the pledge may be newer than the call, and to check its holder. It
remains an error without an outcome, although a conflict of the version that was read could be reported as a rejection.

**Test.** `release_pledge_of_the_current_period_without_a_history_index` reaches its expected failure only with that message.
