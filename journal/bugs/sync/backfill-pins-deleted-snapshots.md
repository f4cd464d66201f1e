# A backfill kept its peers' deleted snapshots open

**Finder.** A model that tested the fixes of state sync on real processes.

**Symptom.** After a rebuild over a slow link, the servers kept deleted snapshots on their disks for as long as the backfill ran.

**Cause.** Every sync request restarted the idle timeout of the snapshot files, but only the requests of a download check for deleted ones.

**Fix.** Only requests for offers, manifests, terms and chunks restart that timeout.

**Limit.** A faulty peer that keeps requesting terms still holds those files, until any peer asks for offers.

**Test.** `close_removed_snapshot_while_only_history_is_requested` fails without the fix.
