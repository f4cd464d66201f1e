# Newcomers without vote keys reported ready after a declared loss

**Finder.** A model that tested restart documents during changes of the members.

**Symptom.** Two newcomers were removed and erased their keys. A declared loss undid the removal. They registered new encryption keys and reported,
and no block committed after the switch.

**Cause.** The constant that replaces an erased vote key loads as a valid key, and the ceremony never looked at it.

**Fix.** Such an operator takes no step in a ceremony, and logs an error. It stays among `missing_operators`, so a switch needs a quorum without it.

**Test.** `keep_members_if_a_loss_restores_newcomers_with_erased_vote_keys`.

**Cost.** A quorum must replace it. If the switch happens first, it is a member with `no_share`, like a newcomer that never started.
