# A failed read of old history ended the process

**Finder.** A model that read the code.

**Symptom.** An error on opening a sealed segment, or a read error other than EIO and EBADMSG, was fatal, so
one peer request or the background scan could stop a signer.

**Cause.** Only those two errors of a read counted as corruption.

**Fix.** For sealed segments and their manifest files, a lack of descriptors or memory fails only that read,
and every other error is corruption. A segment that cannot be opened is not moved to the bulk directory. The
backfill reads a gap again at each turn, because no peer may hold what a transient fault has hidden. An
execution record of another registry counts as corrupt too.

**Cost.** A transient fault can cause a needless backfill. A manifest file that had failed at first
[stayed lost until the next start](transient-manifest-error-hides-archive.md).

**Test.** The three tests with `gap` at the end of crates/storage/tests/log_repair.rs fail without the fix.
