# A full secrets volume blocked the replacement of a stopped member

**Finder.** A model that attacked the fix for [a restart beside the next committee](../restarts/restart-beside-next-committee.md).

**Symptom.** With one member of four stopped and another unable to create a file, no change of members completed.

**Cause.** The vote for a final block waits for `successor.public`, which was written as a new file.

**Fix.** The file holds only the epoch and the ids, in 512 bytes. Each start allocates it if it is missing, and the vote overwrites it.
The voting rule is unchanged.

**Cost.** Format version 2. A copy-on-write file system needs free space for any write, also for `signed-block.public`.

**Test.** `replace_stopped_member_while_the_secrets_volume_of_another_is_full`.

**Still open.** A model that attacked this fix filled the volume before the first start of this release, which then cannot allocate the file. No fix was
built. The only allocated space is the padding of `signed-block.public`, where a torn write could destroy a signed block; the bug only delays a switch.
`replace_stopped_member_if_a_secrets_volume_is_full_since_the_upgrade` is expected to fail.
