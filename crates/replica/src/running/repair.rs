//! Repairs of corrupt terms and of gaps in the history, while the operator is live.

use vidalia_storage::Record;
use vidalia_sync::Action;
use vidalia_types::Now;

use super::{Rebuild, Running, completion::RunningCompletion};
use crate::{Capability, Message, host::Host};

impl Running {
    pub(super) fn poll_repair(&mut self, host: &mut Host, now: Now) {
        if !self.serving_state.has_capability(Capability::Maintain) {
            return;
        }
        for action in self.repair.poll_actions(now) {
            match action {
                Action::Send { to, message } => host.send_message(to, Message::Sync(message)),
                Action::Run(job) => self.run_job(host, job, RunningCompletion::Repair),
                Action::AddPeers(_) | Action::SnapshotStored { .. } | Action::Finished => {
                    unreachable!("only a SyncClient emits {action:?}")
                }
            }
        }
        self.signed_chain.has_conflict |= self.repair.has_abandoned_block();
        if let Some(height) = self.repair.take_altered_height() {
            tracing::error!(%height, "the log holds a block that is not the parent of the next one");
            host.log
                .append_record(Record::Diverged(height..height.get_next()));
        }
        if self.repair.is_rebuild_required() {
            self.start_rebuild(host, Rebuild::Corrupt);
        }
    }
}
