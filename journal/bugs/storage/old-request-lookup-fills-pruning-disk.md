# Lookups of old requests filled the disk of a pruning operator

**Finder.** A model that tested storage.

**Symptom.** A client looked up old requests at an operator that lacked their blocks' signatures. Another operator, which pruned and had started less than 10 minutes before,
stopped pruning, fetched the whole history, and ended on a full disk at each start.

**Cause.** A pruning operator took any request for a statement that it lacked as a sign that a quorum needs its share, although other members answered at once with the stored signature.
Nothing bounded the disk space that this could take.

**Fix.** A member repeats its request until it has the signature, so the operator acts only on a subject that is still requested after 2 s.
A faulty member can repeat any request, so none stops pruning or starts a backfill with less than 8 GB free.

**Cost.** A share that needs pruned blocks comes 2 to 5 s later, and not at all from an operator with less than 8 GB free.

**Tests.** `keep_pruning_while_other_members_answer_requests_for_old_blocks` and `keep_pruning_with_little_disk_space_while_a_member_repeats_a_request` failed before the fix.
