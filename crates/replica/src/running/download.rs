//! Downloads a newer snapshot beside the running state, which it replaces only once it is verified.
//!
//! A snapshot needs a checkpoint, and a checkpoint may need this operator's share. An operator that
//! stopped executing to wait for a snapshot could therefore stop checkpoints for ever.

use vidalia_sync::{Action, BlockHolders, Item, Message as SyncMessage, SignedState};
use vidalia_types::{Height, Now, OperatorId, Recipient};

use super::{Rebuild, Running, completion::RunningCompletion, task_state::Download};
use crate::{Capability, Message, host::Host};

/// After this time without a current state, only a long stall starts another download. It would take
/// the bandwidth with which blocks gain on the chain, and be outdated at its arrival.
const MAX_REPEATED_DOWNLOAD_MS: u64 = 20_000;

impl Running {
    pub(super) fn poll_download(&mut self, host: &mut Host, now: Now) {
        // Only this state serves the uncommitted blocks for which the operator has voted.
        let min_height = (self.summary.height.get_next()).max(host.log.safety.last_vote.height);
        let should_await_blocks = self.poll_block_holders(host, now);
        let min_height = if should_await_blocks {
            Height(u64::MAX)
        } else {
            min_height
        };
        let Some(download) = &mut self.download else {
            return self.poll_survey(host, now, min_height);
        };
        let staged_height = download.client.get_staged_height();
        if download.client.has_conflict() {
            self.download = None;
            host.guard.record_conflict();
        } else if staged_height.unwrap_or(download.height) < min_height {
            self.download
                .take_if(|download| download.running_job_count == 0);
        } else if staged_height.is_some() {
            if let Some(checkpoint) = host.frontend.get_latest_checkpoint()
                && let Ok(summary) = self.reader.find_summary(&checkpoint)
            {
                download.client.set_replaced_state(SignedState {
                    checkpoint,
                    summary,
                });
            }
            self.start_rebuild(host, Rebuild::Outdated);
        } else {
            (host.probe).update_client(&mut host.guard, &mut download.client);
            let actions = download.client.poll_actions(now);
            let jobs = (actions.iter()).filter(|action| matches!(action, Action::Run(_)));
            download.running_job_count += jobs.count();
            for action in actions {
                match action {
                    Action::Send { to, message } => host.send_message(to, Message::Sync(message)),
                    Action::Run(job) => self.run_job(host, job, RunningCompletion::Download),
                    Action::AddPeers(peers) => host.add_peers(peers),
                    _ => unreachable!("a staging client does not emit {action:?}"),
                }
            }
        }
    }

    /// Returns whether a change of the members may rely on the history of this operator. Its report
    /// counts until the switch, after which the holders of skipped blocks may all have left.
    fn has_promised_history(&self, host: &Host) -> bool {
        !host.settings.should_prune_history
            && (self.governance.get_running_ceremony()).is_some_and(|ceremony| {
                self.governance.is_membership_change(ceremony)
                    && ceremony.committee.find_index(host.local.id).is_some()
                    && (ceremony.reports.contains_key(&host.local.id)
                        || self.repair.has_required_history())
            })
    }

    /// Returns whether a snapshot would skip promised blocks that an honest member can still send.
    fn poll_block_holders(&mut self, host: &mut Host, now: Now) -> bool {
        if !(self.survey.is_stalled() || self.download.is_some())
            || !self.has_promised_history(host)
        {
            return false;
        }
        let (holders, claims) = (&mut self.survey.block_holders, self.catch_up.get_claims());
        for peer in holders.poll_requests(now.monotonic_ms, claims, self.summary.height) {
            let request = Message::Sync(SyncMessage::Request(BlockHolders::ITEM));
            host.send_message(Recipient::Operator(peer), request);
        }
        holders.has_honest_holder(now.monotonic_ms, claims, self.governance.get_committee())
    }

    fn poll_survey(&mut self, host: &mut Host, now: Now, min_height: Height) {
        // That client, like a snapshot that is being written, would remove the files of a download.
        if host.sync_client.is_some() {
            return;
        }
        // A recent snapshot looks current until the peers have been heard.
        let is_current = self.serving_state.has_capability(Capability::Maintain)
            && self.summary.height > self.replayed_height;
        host.first_download_ms.take_if(|_| is_current);
        self.survey.should_keep_all_blocks = self.has_promised_history(host)
            || (host.first_download_ms)
                .is_some_and(|start_ms| now.monotonic_ms > start_ms + MAX_REPEATED_DOWNLOAD_MS);
        for peer in self.survey.poll_requests(
            now.monotonic_ms,
            self.catch_up.get_claims(),
            &self.governance.get_rules().parameters,
            (self.summary.height, min_height),
        ) {
            host.send_message(
                Recipient::Operator(peer),
                Message::Sync(self.survey.build_request(self.summary.height)),
            );
        }
        if let Some(height) = self.survey.try_select_height(now.monotonic_ms) {
            if let Some(snapshot) = &mut self.snapshot {
                return snapshot.disable_pacing();
            }
            tracing::info!(%height, "a peer offers a newer snapshot");
            let mut client = host.create_sync_client(now, min_height);
            client.enable_staging();
            client.require_ancestor(self.find_own_block(host));
            self.download = Some(Download {
                client,
                height,
                running_job_count: 0,
            });
        }
    }

    pub(super) fn handle_sync_message(&mut self, now: Now, from: OperatorId, message: SyncMessage) {
        if let SyncMessage::Response {
            item: BlockHolders::ITEM,
            bytes,
        } = &message
        {
            (self.survey.block_holders).record_response(from, bytes.as_deref().unwrap_or_default());
        }
        let is_for_download = matches!(
            message,
            SyncMessage::Offers(_)
                | SyncMessage::Peers(_)
                | SyncMessage::Response {
                    item: Item::Manifest(_)
                        | Item::TermsRoots { .. }
                        | Item::Terms { .. }
                        | Item::Chunk(_)
                        | Item::StateClaim(_)
                        | Item::RecordProof { .. },
                    ..
                }
        );
        match (message, &mut self.download) {
            (message, Some(download)) if is_for_download => {
                download.client.handle_message(now, from, message)
            }
            (SyncMessage::Offers(offers), _) => {
                self.survey.record_offers(now.monotonic_ms, from, offers)
            }
            (message, _) => self.repair.handle_message(now, from, message),
        }
    }
}
