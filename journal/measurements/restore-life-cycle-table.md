# Each patch of the detection of restores caused another fork or halt

**Finder.** Several models that attacked those patches on real processes.

**Symptom.** Three restores still forked the registry, and three legitimate starts halted it.

**Cause.** Each patch added a condition for one history, and no test listed the histories.

**Fix.** One rule: a write of a node must explain each time that no program can set.

| Time | Explanation |
|---|---|
| Creation of `origin.public` and `last-write.public` | The file names it. |
| Last change of the guard file or of `identity.secret` | It is at most 3 s after the signed block's period, or after the last write of `last-write.public`, which now also precedes each write of the guard. |
| Creation of the guard file, and the same change of `identity.secret` | `origin.public` names it, if it names a guard; or an earlier release has signed since. |
| First start of a directory without a guard | It precedes the block from which the operator continues as a member. |

**Test.** `crates/replica/src/signed_block/life_cycle_tests.rs` runs each sequence of up to four events on a file system with virtual times: a start,
`chown`, `accept-secrets`, and a share, a write in a halt or `restart apply` by either release. It checks the verdict without a restore, after a kill
or power loss at each write, and after each of 32 restore methods from each earlier stage. It found one more unnoticed restore: in place, from
the period of the last write. `last-write.public` is therefore created anew for each write.

**No fix exists** for three cells. Each expected failure first asserts that two histories leave equal contents and times in these files.

| Legitimate history | Restore with the same files | Verdict | Expected failure |
|---|---|---|---|
| `restart apply` of `d8fc6ec` | Of a backup after such a command, by rename | halt | `accept_restart_block_that_an_earlier_release_has_just_applied` |
| `d8fc6ec` starts in a halt, and stores an old block | Of any backup of that release, in place | halt | `accept_late_write_of_an_earlier_release` |
| A newcomer stops before its first share | It rolls back, signs, and deletes the guard file | fork | `detect_deleted_guard_file_that_only_an_earlier_release_has_written` |

The times of the log do not help: a start in a halt appends to it, as a restore in place writes it. In the third cell, a halt would follow
each power loss at a switch to new members.

**Cost.** The second cell forked before and halts now. A rolling upgrade is unaffected, because the running members answer. Each write of the guard
creates one more file and makes one more unsynced write. A member that is first started after its switch waits for over a third of the members.
The unreleased format of `origin.public` has changed.
