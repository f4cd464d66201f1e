//! The parts of a replica that last through all of its phases.

use std::sync::Arc;

use rand::RngExt;
use rand_chacha::ChaCha12Rng;
use vidalia_ceremony::{Ceremony, CeremonyStatus};
use vidalia_consensus::LocalOperator;
use vidalia_governance::{CeremonyState, Governance};
use vidalia_guard::ChainGuard;
use vidalia_ledger::{LedgerContext, LedgerReader};
use vidalia_storage::SignatureWriter;
use vidalia_sync::{AncestryProbe, ProbeAction, ProbeMessage, SyncClient};
use vidalia_types::{
    BlsPublicKey, Committee, Epoch, Height, Job, Now, OperatorId, OperatorIdentity, Recipient,
    Round,
};

use crate::{
    Action, Completion, CompletionKind, Frontend, Message, PeerDirectory, Settings,
    finished_handover::FinishedHandover,
    known_committee::{CommitteeFile, KnownEpoch},
    log_writer::LogWriter,
    lost_addresses::LostAddresses,
    peer_server::PeerServer,
    recorded_conflict::RecordedConflict,
    share_poll::SharePoll,
    signed_block::SignedBlockFile,
    value_file::ValueFile,
};

pub(crate) struct Host {
    pub local: Arc<LocalOperator>,
    pub context: LedgerContext,
    pub settings: Settings,
    pub frontend: Frontend,
    pub guard: ChainGuard,
    pub probe: AncestryProbe,
    pub share_poll: SharePoll,
    pub log: LogWriter,
    pub block_signatures: SignatureWriter,
    pub ceremony: Ceremony,
    pub committee_file: CommitteeFile,
    pub handover_file: ValueFile<FinishedHandover>,
    pub address_file: ValueFile<LostAddresses>,
    pub conflict_file: ValueFile<RecordedConflict>,
    pub signed_block_file: SignedBlockFile,
    pub start_monotonic_ms: u64,
    /// The result of `Consensus::get_newcomer_fence`, which outlasts a rebuild of the state.
    pub newcomer_fence: Option<(Epoch, Round)>,
    pub rng: ChaCha12Rng,
    pub actions: Vec<Action>,
    /// The operators with which the driver communicates.
    pub peers: PeerDirectory,
    pub server: PeerServer,
    /// Set during a state sync. A ledger may run beside its last terms, but the operator does not
    /// vote, sign or answer until they are stored.
    pub sync_client: Option<Box<SyncClient>>,
    /// The start of the first snapshot download since the state was last current.
    pub first_download_ms: Option<u64>,
}

impl Host {
    /// Returns the configured group key, or else that of the latest state that this operator had.
    pub fn get_trusted_group_key(&self) -> Option<BlsPublicKey> {
        let known = self.committee_file.get_content();
        self.settings
            .pinned_group_key
            .or(known.map(|known| known.group_key))
    }

    /// Returns the status of the ceremony, with a failed write of any file beside the key share.
    pub fn get_ceremony_status(&self) -> CeremonyStatus {
        let mut status = self.ceremony.get_status();
        let retries = [
            &self.signed_block_file.retry,
            &self.committee_file.retry,
            &self.handover_file.retry,
            &self.address_file.retry,
        ];
        let error = retries.into_iter().find_map(|retry| retry.get_error());
        status.key_files.repair_error = status.key_files.repair_error.or(error.cloned());
        status
    }

    /// Ends a segment after each snapshot interval, if old segments leave the disk.
    pub fn update_segment_length(&mut self) {
        self.log.segment_blocks = (self.settings.should_prune_history
            || self.settings.archive.is_some())
        .then(|| self.local.parameters.get_snapshot_interval_blocks());
    }

    pub fn send_message(&mut self, to: Recipient, message: Message) {
        if let Recipient::Operator(peer) = to {
            self.server.record_sent_message(peer, &message);
        }
        if to != Recipient::Operator(self.local.id) {
            self.actions.push(Action::Send { to, message });
        }
    }

    pub fn send_catch_up_request(
        &mut self,
        peer: OperatorId,
        request: vidalia_sync::catch_up::Request,
    ) {
        let message = vidalia_sync::catch_up::Message::Request(request);
        self.send_message(Recipient::Operator(peer), Message::CatchUp(message));
    }

    pub fn run_job<T: 'static>(
        &mut self,
        job: Job<T>,
        wrap: impl FnOnce(T) -> CompletionKind + Send + 'static,
    ) {
        self.actions
            .push(Action::Run(job.map(|result| Completion(wrap(result)))));
    }

    /// Sends `message` to the current peers outside `committee`.
    pub fn send_to_followers(&mut self, committee: &Committee, message: &Message) {
        let peers = self.peers.current.iter().map(|peer| peer.id);
        for peer in Vec::from_iter(peers.filter(|peer| committee.find_index(*peer).is_none())) {
            self.send_message(Recipient::Operator(peer), message.clone());
        }
    }

    pub fn handle_probe_message(&mut self, now: Now, from: OperatorId, message: ProbeMessage) {
        let action = (self.probe).handle_message(&mut self.guard, now.monotonic_ms, from, message);
        let reply = match action {
            Some(ProbeAction::Reply(reply)) => Some(reply),
            Some(ProbeAction::ProveCommittee) => (self.frontend)
                .read_proof(None, LedgerReader::prove_committee)
                .ok()
                .map(|proof| ProbeMessage::Committee(proof.into())),
            Some(ProbeAction::AddPeers(peers)) => return self.add_peers(peers),
            Some(ProbeAction::ConfirmShare(nonce, ceremony)) => (self.ceremony.has_share(ceremony))
                .then_some(ProbeMessage::ShareReply(nonce, ceremony)),
            Some(ProbeAction::RecordShare { ceremony, sent_ms }) => {
                return (self.share_poll).record_reply(now.monotonic_ms, from, ceremony, sent_ms);
            }
            None => None,
        };
        if let Some(reply) = reply {
            self.send_message(Recipient::Operator(from), Message::Ancestry(reply));
        }
    }

    pub fn poll_probe(&mut self, now: Now) {
        let (guard, peers) = (&mut self.guard, &self.peers.current);
        for (peer, request) in self.probe.poll_requests(guard, now.monotonic_ms, peers) {
            self.send_message(Recipient::Operator(peer), Message::Ancestry(request));
        }
    }

    /// Asks the recipients of `ceremony`, this operator included, whether they hold their shares.
    pub fn request_share_replies(&mut self, now_ms: u64, ceremony: &CeremonyState) {
        let request = ProbeMessage::ShareRequest(self.probe.build_nonce(now_ms), ceremony.id);
        for recipient in &ceremony.committee.members {
            let message = Message::Ancestry(request.clone());
            self.send_message(Recipient::Operator(recipient.id), message);
        }
        if self.ceremony.has_share(ceremony.id) {
            (self.share_poll).record_reply(now_ms, self.local.id, ceremony.id, now_ms);
        }
    }

    /// Stores that another chain contradicts the own one, which ends at `height`.
    pub fn store_conflict(&mut self, height: Height) {
        let id = self.guard.get_restart_id();
        self.conflict_file.edit_value().0 = Some((id.epoch, id.number, height));
    }

    /// Returns a client for a snapshot from `min_height` on, which asks all current peers.
    pub fn create_sync_client(&mut self, now: Now, min_height: Height) -> Box<SyncClient> {
        self.first_download_ms.get_or_insert(now.monotonic_ms);
        let mut client = Box::new(SyncClient::new(
            now,
            self.context.clone(),
            self.local.scheme.clone(),
            self.local.id,
            self.peers.current.iter().map(|peer| peer.id).collect(),
            self.get_trusted_group_key(),
            min_height.max(self.frontend.get_log().get_diverged_end()),
            self.rng.random(),
        ));
        let governance = self.frontend.get_governance();
        let group_key = governance.and_then(|governance| governance.get_group_key());
        client.set_committee(self.probe.get_committee(), group_key);
        client
    }

    /// Connects to the remembered operators, or else the founders, and to the configured ones.
    pub fn connect_known_peers(&mut self) {
        let known = self.committee_file.get_content();
        let directory = PeerDirectory {
            current: self.settings.extra_peers.clone(),
            configured: self.settings.extra_peers.clone(),
            former: known.map_or(Vec::new(), |known| known.former_peers.clone()),
            history_source: None,
            lost_addresses: self.address_file.get_value().0.clone(),
        };
        let (founders, group_key) = (
            Committee {
                epoch: Epoch(0),
                members: self.context.genesis.operators.clone(),
            },
            self.get_trusted_group_key(),
        );
        let epoch = known.and_then(|known| known.epoch.as_ref());
        let committee = epoch.map_or(&founders, |epoch| &epoch.committee);
        self.guard.record_entered_epoch(committee.epoch);
        (self.probe).set_committee(&mut self.guard, committee, group_key);
        let peers = known.map_or(&self.context.genesis.operators, |known| &known.peers);
        let is_retired = |operator| directory.former.iter().any(|peer| peer.id == operator);
        self.set_peers(directory.merge_peers(peers.clone(), is_retired));
    }

    /// Connects to `peers` too, except to those that are known to have left.
    pub fn add_peers(&mut self, peers: Vec<OperatorIdentity>) {
        self.set_peers(
            self.peers
                .merge_peers(peers, |operator| self.peers.is_former(operator)),
        );
    }

    /// Connects to the operators of `governance`, and makes those that have left former peers.
    pub fn update_peers(&mut self, governance: &Governance) {
        let (committee, group_key) = (governance.get_committee(), governance.get_group_key());
        (self.probe).set_committee(&mut self.guard, committee, group_key);
        if let Some(group_key) = group_key {
            (self.server.sync).set_group_key(self.local.scheme.clone(), &group_key);
        }
        self.address_file.remove_known_addresses(governance);
        let known = self.committee_file.get_content();
        self.set_peers(PeerDirectory {
            lost_addresses: self.address_file.get_value().0.clone(),
            ..self.peers.merge_governance(governance, known)
        });
    }

    pub fn set_history_source(&mut self, history_source: Option<OperatorId>) {
        if self.peers.history_source != history_source {
            self.set_peers(PeerDirectory {
                history_source,
                ..self.peers.clone()
            });
        }
    }

    fn set_peers(&mut self, peers: PeerDirectory) {
        if peers != self.peers {
            self.server.sync.set_peers(&peers.current);
            self.peers.clone_from(&peers);
            self.actions.push(Action::SetPeers(peers));
        }
    }

    /// Remembers the peers of the durable `governance`, and `epoch`, beside the secrets.
    pub fn store_committee(&mut self, now: Now, governance: &Governance, epoch: &KnownEpoch) {
        if let Some(job) = (self.committee_file).try_start_write(
            now.monotonic_ms,
            governance,
            epoch,
            &self.peers.former,
        ) {
            self.run_job(job, CompletionKind::CommitteeWritten);
        }
    }
}
