//! Connects the key ceremony and the threshold signer to consensus, the log and the frontend.

use rand::RngExt;
use vidalia_checkpoint::ThresholdSigner;
use vidalia_crypto::EntropySource;
use vidalia_ledger::Ledger;
use vidalia_storage::{Record, Recovered};
use vidalia_types::Now;

use super::Running;
use crate::{Action, Capability, CompletionKind, Message, host::Host};

pub(super) fn create_signer(host: &mut Host) -> ThresholdSigner {
    let entropy = EntropySource::Seeded(host.rng.random());
    ThresholdSigner::new(host.local.scheme.clone(), host.local.id, entropy)
}

/// Returns a signer with the recent statements of `ledger` and the log, and publishes them.
pub(super) fn restore_signer(
    host: &mut Host,
    now: Now,
    ledger: &Ledger,
    recovered: &Recovered,
) -> ThresholdSigner {
    let (mut signer, governance) = (create_signer(host), ledger.get_governance());
    let exclusions = governance.get_exclusions();
    host.frontend.remove_excluded(exclusions);
    // Periods below the snapshot may still be unsigned, but their records are not trusted if
    // they can stem from a state that has diverged.
    let min_height = host.frontend.get_log().get_diverged_end();
    for sealed in recovered
        .sealed
        .iter()
        .copied()
        .filter(|sealed| sealed.height >= min_height)
        .filter_map(|sealed| exclusions.restrict_periods(sealed))
    {
        signer.handle_sealed(now, sealed);
    }
    for checkpoint in recovered
        .checkpoints
        .iter()
        .copied()
        .chain(ledger.get_snapshot_checkpoint())
        .filter(|checkpoint| !exclusions.contains_period(checkpoint.period))
    {
        signer.restore_checkpoint(checkpoint);
        host.frontend.publish_checkpoint(checkpoint);
    }
    let mut digests = ledger.get_reader().get_recent_digests();
    digests.retain(|digest| !exclusions.has_exclusion_above(digest.record.height));
    for digest in digests {
        signer.handle_executed(now, digest);
        host.frontend.publish_block(digest);
    }
    signer
}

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
            for checkpoint in self.unpublished_checkpoints.drain(..) {
                host.frontend.publish_checkpoint(checkpoint);
                host.actions.push(Action::Notify);
            }
        }
    }

    pub(super) fn poll_signer(&mut self, host: &mut Host, now: Now) {
        let limit = self.poll_signed_chain(host);
        if self.consensus.is_none() {
            return;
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
                vidalia_checkpoint::Action::BlockSignature { height, signature } => {
                    host.frontend.publish_block_signature(height, signature);
                    host.actions.push(Action::Notify);
                }
                vidalia_checkpoint::Action::Diverged {
                    height,
                    local,
                    certified,
                } => {
                    tracing::error!(%height, %local, %certified, "the local state root differs from the certified one");
                    return self.abandon_diverged_state(host, self.summary.height);
                }
            }
        }
    }
}
