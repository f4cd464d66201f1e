# Withholding the periods before a start

A quorum that restores machine snapshots can sign a second root for a period. It is open.

**Failed attempt.** Operators signed no period from before their start. In the simulator that removed the second root, but the
acknowledged transfer stayed lost, and an ordinary restart of 5 of 7 operators left five periods unsigned. It was not kept.
An override for administrators was not built.
