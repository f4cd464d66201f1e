# Refreshing the committee, and refusing a receipt without one

Signed answers brought two regressions against 0.2.0, both found on clusters of real processes.

## A cached committee outlives its members

After 3 of 4 members were replaced, a running client's feed failed for about 50 s, until its cached committee expired.

| Option | Result |
|---|---|
| Fetch again at a signature of an unknown key | Not built. With a short list the client calls only the old members, so it sees no such key. A removed operator that is still listed would trigger it forever. |
| Drop the cache when a read fails | Not built. That read still fails, and in a halt with less than a quorum the client would lose a committee that it cannot prove again. |
| Look for a later proof beside a signed read that has been open for 1 s | Kept. A read that succeeds in time costs nothing, and a failed search changes nothing. |

The search needs a later period than the cached proof, because a removed operator keeps serving its last proof, which looks fresh for 30 s.
Its cost in a halt is up to one proof from each operator every 6 s, while a signed read stalls. That was not measured on a large committee.

A read that starts again must not add up the faulty members of both committees. Rust counts by member index, so it resets its counts.
The packages create new ones. Reports of version ages outlast a round, and could already mix two committees when the cache expired
between rounds; they now count only for current members. A write's confirmation of a refusal does not start again.

## A refusal in a halt

With 2 of 4 operators down for over 30 s, the proof of an unknown receipt at a named period timed out. 0.2.0 reported `not_found`.

| Option | Result |
|---|---|
| Accept an old committee from `f + 1` of its members | Unsound. Two former members with a forged list send the same bytes as the two survivors. |
| Use the committee of the named period | Unsound. Its members keep their keys, and may be corrupted after they have left. |
| Read the tree's size from any later checkpoint, such as that of the committee's proof | Unsound after a reset of block time: a future checkpoint has a later period and an earlier state. |
| Read the tree's size from the proof of receipt 0 at that period | Kept. Receipt `id` is leaf `id`, so this proves the absence under the group key. |

It costs one more proof for a refused read. Other refusals, such as `period_expired` or an unknown account, still time out in such a halt,
and so does any receipt of a registry that has none.
