//! The parts of a replica that last through all of its phases.

use std::sync::Arc;

use rand::RngExt;
use rand_chacha::ChaCha12Rng;
use vidalia_ceremony::{Ceremony, CeremonyStatus};
use vidalia_consensus::{Body, LocalOperator};
use vidalia_governance::Governance;
use vidalia_guard::ChainGuard;
use vidalia_ledger::LedgerContext;
use vidalia_peers::RateLimiter;
use vidalia_storage::SignatureWriter;
use vidalia_sync::SyncClient;
use vidalia_types::{
    BlsPublicKey, Committee, Epoch, Exclusions, Height, Job, Now, OperatorId, OperatorIdentity,
    Recipient, RestartDocument, RestartId, Round,
};

use crate::{
    Action, Completion, CompletionKind, Frontend, HaltMessage, Message, PeerDirectory, Settings,
    finished_handover::FinishedHandover,
    halts::HaltProofs,
    known_committee::{CommitteeFile, KnownEpoch},
    log_writer::LogWriter,
    peer_server::PeerServer,
    recorded_conflict::RecordedConflict,
    signed_block::SignedBlockFile,
    value_file::ValueFile,
};

pub(crate) struct Host {
    pub local: Arc<LocalOperator>,
    pub context: LedgerContext,
    pub settings: Settings,
    pub frontend: Frontend,
    pub guard: ChainGuard,
    pub log: LogWriter,
    pub block_signatures: SignatureWriter,
    pub ceremony: Ceremony,
    pub committee_file: CommitteeFile,
    pub exclusion_file: ValueFile<Exclusions>,
    pub handover_file: ValueFile<FinishedHandover>,
    pub halt_file: ValueFile<HaltProofs>,
    pub conflict_file: ValueFile<RecordedConflict>,
    /// Limits the requests of each peer for a proof from `halt_file`.
    pub halt_requests: RateLimiter<OperatorId>,
    pub signed_block_file: SignedBlockFile,
    pub start_monotonic_ms: u64,
    /// The result of `Consensus::get_newcomer_fence`, which outlasts a rebuild of the state.
    pub newcomer_fence: Option<(Epoch, Round)>,
    /// The last document that this operator has endorsed or applied.
    pub restart_record: Option<RestartDocument>,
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

    /// Stores `exclusions`, those of the executed state at `height` in consensus epoch `id`, unless a
    /// later state has had more. A state that has passed an exclusion by another restart supersedes it.
    pub fn record_exclusions(&mut self, exclusions: &Exclusions, height: Height, id: RestartId) {
        let follows_last_restart =
            id.number > 0 && id >= self.signed_block_file.get_block().get_restart_id();
        let stored = &self.exclusion_file.get_value().0;
        if stored.strip_prefix(&exclusions.0[..]).is_none_or(|later| {
            follows_last_restart
                && later
                    .first()
                    .is_some_and(|exclusion| exclusion.height <= height)
        }) {
            self.exclusion_file.edit_value().clone_from(exclusions);
        }
    }

    /// Returns the exclusions of the latest state that this operator had, and that of an applied document.
    pub fn collect_exclusions(&self) -> Exclusions {
        let mut exclusions = self.exclusion_file.get_value().clone();
        let signed_id = self.signed_block_file.get_block().get_restart_id();
        let applied = self
            .restart_record
            .as_ref()
            .filter(|document| document.get_id() == signed_id);
        exclusions
            .0
            .extend(applied.and_then(|document| document.build_block().find_exclusion()));
        exclusions
    }

    /// Returns the status of the ceremony, with a failed write of any file beside the key share.
    pub fn get_ceremony_status(&self) -> CeremonyStatus {
        let mut status = self.ceremony.get_status();
        let retries = [
            &self.signed_block_file.retry,
            &self.committee_file.retry,
            &self.exclusion_file.retry,
            &self.halt_file.retry,
            &self.handover_file.retry,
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

    /// Makes the progress in `message` name the view of the endorsed document, so that no peer counts
    /// this operator as a supporter of an earlier one.
    pub fn report_endorsed_view(&self, message: &mut vidalia_consensus::Message) {
        if let (Body::Progress(progress), Some(document)) =
            (&mut message.body, &self.restart_record)
            && document.epoch == message.epoch
            && document.get_id() > RestartId::from_view(message.epoch, progress.view)
        {
            progress.view = document.build_block().round.view;
        }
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

    /// Sends `peer` the last halt below `height`, if there is one.
    pub fn serve_halt_proof(&mut self, now: Now, peer: OperatorId, height: Height) {
        if self.halt_requests.try_take(now.monotonic_ms, peer, 1)
            && let Some(proof) =
                (self.halt_file.get_value()).find_proof(height, &self.collect_exclusions())
        {
            let message = Message::Halt(HaltMessage::Proof(Box::new(*proof)));
            self.send_message(Recipient::Operator(peer), message);
        }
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
        if let Some(governance) = self.frontend.get_governance() {
            client.set_committee(governance.get_committee(), governance.get_group_key());
        }
        let known = self.committee_file.get_content();
        if let Some(epoch) = known.and_then(|known| known.epoch.as_ref()) {
            client.set_committee(&epoch.committee, None);
        }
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
        };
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
        if let Some(group_key) = governance.get_group_key() {
            (self.server.sync).set_group_key(self.local.scheme.clone(), &group_key);
        }
        let known = self.committee_file.get_content();
        self.set_peers((self.peers).merge_governance(governance, known));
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
