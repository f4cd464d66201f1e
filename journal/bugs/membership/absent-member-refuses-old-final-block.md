# A returning member refused an old final block

**Finder.** A model that attacked the rule against [abandoned final blocks](../restarts/following-abandoned-final-blocks.md),
which caused the bug.

**Symptom.** A member missed two switches, and returned after another one had crashed. It stayed at `catching_up`
below the first final block, so four running members of five signed nothing.

**Cause.** `may_follow_final_block` needed a quorum of the committee before or after that block. Both were former
committees, of which too few still ran.

**Fix.** One peer's report of an epoch after the next sufficed too. A faulty holder could send it, so a descendant that the next committee has certified replaced it.

**Test.** `pass_old_final_block_after_both_of_its_committees_have_lost_their_quorum`.
