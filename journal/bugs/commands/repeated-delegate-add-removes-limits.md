# Repeating `delegate add` removed the limits

**Finder.** A model that tested the commands of clerks and traders.

**Symptom.** Allowing a clerk one more operation silently removed its daily limit, its expiry and its second approval.

**Cause.** The command built the whole record from its arguments.

**Fix.** It reads the current record, and keeps each limit that is omitted. `none` removes one. An expired delegate needs `--valid-for`.

**Cost.** The command waits up to 2 s for a checkpoint. A script that removed limits by omission must pass `none` or `--approvals 1`.

**Test.** `keep_omitted_limits_of_a_delegate`.
