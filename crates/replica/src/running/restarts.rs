//! What a running operator does at a restart block (`docs/protocol/restart.md`).

use vidalia_types::{Now, RestartId};

use super::{Running, signing::create_signer};
use crate::host::Host;

impl Running {
    /// Returns whether the operator has endorsed a restart that it has not executed, or has entered a
    /// view after one that `signed-block.public` does not yet record.
    pub(super) fn is_restart_pending(&self, host: &Host, view_id: RestartId) -> bool {
        (host.restart_record.as_ref()).is_some_and(|document| {
            (document.get_id(), document.base_height)
                >= (self.signed_chain.restart_id, self.summary.height)
        }) || !self.signed_chain.has_recorded_restart(view_id)
    }

    /// Forgets all statements, of which those ahead of time would keep the true ones out of memory.
    /// The signer reads those that it still needs from the log.
    pub(super) fn handle_new_exclusion(&mut self, host: &mut Host, now: Now) {
        tracing::warn!(exclusion = ?self.governance.get_exclusions().0.last(), "a restart document excludes periods");
        host.frontend
            .remove_excluded(self.governance.get_exclusions());
        (self.signer, self.due_snapshot) = (create_signer(host), None);
        self.unpublished_checkpoints.clear();
        self.backlog = crate::old_statements::BacklogScan::default();
        self.backlog.retain_results(now.monotonic_ms);
    }
}
