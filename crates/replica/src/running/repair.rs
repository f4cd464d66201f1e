//! Repairs of corrupt terms and of gaps in the history, while the operator is live.

use vidalia_storage::Record;
use vidalia_sync::{Action, Message as SyncMessage};
use vidalia_types::{Now, OperatorId};

use super::{Rebuild, Running, completion::RunningCompletion};
use crate::{Capability, Message, host::Host};

impl Running {
    /// Handles `message` of the former operator `from`, unless it is a request.
    pub fn handle_former_sync_message(&mut self, now: Now, from: OperatorId, message: SyncMessage) {
        if matches!(message, SyncMessage::OfferHistory) {
            self.repair.record_history_offer(now, from)
        } else if self.repair.get_former_source() == Some(from) {
            self.repair.handle_message(now, from, message)
        }
    }

    pub(super) fn poll_repair(&mut self, host: &mut Host, now: Now) {
        let actions = if self.consensus.is_some() && self.governance.is_retired(host.local.id) {
            self.record_finished_handover(host);
            self.repair.poll_handover(now, host.probe.get_committee())
        } else if self.serving_state.has_capability(Capability::Maintain) {
            self.repair.poll_actions(now)
        } else {
            return;
        };
        host.set_history_source(self.repair.get_former_source());
        for action in actions {
            match action {
                Action::Send { to, message } => host.send_message(to, Message::Sync(message)),
                Action::Run(job) => self.run_job(host, job, RunningCompletion::Repair),
                Action::AddPeers(_) | Action::SnapshotStored { .. } | Action::Finished => {
                    unreachable!("only a SyncClient emits {action:?}")
                }
            }
        }
        if self.repair.has_abandoned_block() {
            host.guard.record_conflict();
        }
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
