# A member without its key of a ceremony stalled the replacement of another

**Finder.** A model that tested [the fix for lost ceremony keys](../../decisions/lost-ceremony-keys.md), which caused it.

**Symptom.** One member of four was dead, and another had been restored during the ceremony that replaced it. A quorum of the recipients was ready, but the switch never happened. Release 0.3.0 completed it.

**Cause.** The restored member refuses the final block, so the current committee had no quorum for it. Only the loss of the next committee's quorum cancelled a ready switch.

**Fix.** From protocol version 5, a ready switch is also cancelled once it is overdue and an unready member has withdrawn or has another key. That member has a share in the next attempt.
The wait doubles with each attempt, so a faulty member cannot cancel a slow switch for ever. It happens at a multiple of 256 blocks, like every cancellation.

**Cost.** Such a replacement takes two member deadlines and a ceremony longer than in 0.3.0. Under version 4 it needs a proposal of `refresh`.

**Test.** `replace_stopped_member_although_another_has_lost_its_key` timed out before the fix.

## A withdrawal delayed the replacement of a lost share

The existing test `replace_lost_share_while_a_replacement_waits_for_the_backfill` timed out. A withdrawal made its operator an unready recipient with another key, which restarted the change of members,
and that doubled the 10 minutes after which a lost share interrupts it. From version 5, that restart is left to a pending interruption, unless over `f` recipients have other keys.
