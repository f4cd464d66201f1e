//! Connects the key ceremony and the threshold signer to consensus, the log and the frontend.

use vidalia_storage::Record;
use vidalia_types::Now;

use super::{Rebuild, Running};
use crate::{Action, Capability, CompletionKind, Message, host::Host};

impl Running {
    pub(super) fn poll_ceremony(&mut self, host: &mut Host, now: Now) {
        let Some(governance) = &self.durable_governance else {
            return;
        };
        host.ceremony
            .set_can_report(self.serving_state.has_capability(Capability::ReportReady));
        host.ceremony.set_governance(
            now,
            governance.clone(),
            self.serving_state.has_capability(Capability::Maintain),
        );
        let committee = self.governance.get_committee();
        let is_member = committee.find_index(host.local.id).is_some();
        for action in host.ceremony.poll_actions(now) {
            match action {
                vidalia_ceremony::Action::Run(job) => host.run_job(job, CompletionKind::Ceremony),
                vidalia_ceremony::Action::Submit(request) => match &mut self.consensus {
                    Some(consensus) if is_member => consensus.submit_request(&request),
                    _ => self.forward_request(host, &request),
                },
            }
        }
    }

    pub(super) fn publish_checkpoints(&mut self, host: &mut Host) {
        if !self.executor.is_creating_view() {
            for checkpoint in std::mem::take(&mut self.unpublished_checkpoints) {
                self.reader.record_checkpoint(&checkpoint);
                host.frontend.publish_checkpoint(checkpoint);
                host.actions.push(Action::PublishCheckpoint(checkpoint));
                host.actions.push(Action::Notify);
            }
        }
    }

    pub(super) fn poll_signer(&mut self, host: &mut Host, now: Now) {
        let limit = self.poll_signed_chain(host, now);
        let Some(consensus) = &mut self.consensus else {
            return;
        };
        if let Some((sealed, signed)) = self.signer.find_newest_periods() {
            consensus.set_periods(now, sealed, signed);
        }
        if let Some(keys) = host.ceremony.get_keys() {
            self.signer.set_keys(now, keys);
        }
        self.signer.set_signing_limit(now, limit);
        for action in self.signer.poll_actions(now) {
            match action {
                vidalia_checkpoint::Action::Send { to, message } => {
                    host.send_message(to, Message::Signing(message))
                }
                vidalia_checkpoint::Action::Checkpoint(checkpoint) => {
                    host.log.append_record(Record::Checkpoint(checkpoint));
                    host.ceremony.handle_checkpoint(now, &checkpoint);
                    self.unpublished_checkpoints.push(checkpoint);
                }
                vidalia_checkpoint::Action::BlockSignature { digest, signature } => {
                    host.block_signatures.add_signature((digest, signature));
                    (host.frontend).publish_block_signature(digest.record.height, signature);
                    host.actions.push(Action::Notify);
                }
                vidalia_checkpoint::Action::Diverged {
                    height,
                    local,
                    certified,
                } => {
                    tracing::error!(%height, %local, %certified, "the local state root differs from the certified one");
                    self.mark_diverged_heights(host, self.summary.height);
                    return self.start_rebuild(host, Rebuild::Diverged);
                }
            }
        }
    }
}
