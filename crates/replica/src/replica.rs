//! The life cycle of an operator: load a snapshot, run, and fetch a snapshot when it must.

use std::sync::Arc;

use rand::SeedableRng;
use rand_chacha::ChaCha12Rng;
use vidalia_ceremony::{Ceremony, OperatorSecrets};
use vidalia_consensus::{Body, LocalOperator};
use vidalia_devnet_state::write_test_state;
use vidalia_guard::{ChainGuard, ServingConditions};
use vidalia_ledger::{Ledger, LedgerContext, LedgerError, LedgerResult, write_genesis_state};
use vidalia_storage::{BlockLog, LogReader, Recovered, SignatureWriter};
use vidalia_sync::{AncestryProbe, SyncClient, SyncServer, catch_up};
use vidalia_types::{Height, Job, Now, OperatorId, Queue, Recipient};

use crate::{
    Action, CompletionKind, Core, Environment, FatalError, Frontend, Input, Message, PeerDirectory,
    Restriction, Status,
    host::Host,
    known_committee::CommitteeFile,
    log_writer::LogWriter,
    peer_server::{PeerServer, Request},
    protocol_clock::{ProtocolClock, TimeMessage},
    replay_retry::ReplayRetry,
    running::{Rebuild, Running},
    value_file::ValueFile,
    witness::reconcile_witness,
    witness_record::{WitnessRecord, WitnessStore},
};

/// Longest time between two polls.
const POLL_INTERVAL_MS: u64 = 25;
const STATUS_INTERVAL_MS: u64 = 100;
const WITNESS_READ_INTERVAL_MS: u64 = 200;
/// The ceremony's status takes time quadratic in the committee size, so it is refreshed less often.
const CEREMONY_STATUS_INTERVAL_MS: u64 = 500;

enum State {
    /// A job loads a snapshot.
    Loading,
    /// There is no ledger until `Host::sync_client` has stored a snapshot.
    Syncing,
    Running(Box<Running>),
}

/// One operator.
pub struct Replica {
    host: Host,
    clock: ProtocolClock,
    witness: Arc<dyn WitnessStore>,
    /// When an unconfirmed operator looks for its administrator's confirmation again.
    next_witness_read_ms: u64,
    state: State,
    /// What the log held at the start, until the first ledger is loaded.
    recovered: Recovered,
    rebuild_count: u64,
    replay_retry: ReplayRetry,
    deadline_ms: u64,
    next_status_ms: u64,
    next_ceremony_status_ms: u64,
}

impl Replica {
    /// Opens the log and the secrets. The state is loaded by the first job.
    pub fn open(environment: Environment, now: Now) -> Result<Self, FatalError> {
        let (witness, uptime_ms) = (environment.witness.clone(), environment.uptime_ms);
        let (mut host, recovered, record) = open_host(environment, now)?;
        host.signed_block_file.upgrade_format();
        if let Some(store) = &host.settings.archive {
            (host.frontend.get_log().get_maintenance()).set_archive_store(store.clone());
        }
        if let Some(escrow) = host.settings.escrow.clone() {
            host.ceremony.set_escrow(escrow);
        }
        host.update_segment_length();
        host.server.sync.is_pruning = host.settings.should_prune_history;
        if !record.is_confirmed {
            tracing::warn!("{}", Restriction::WitnessMissing);
            host.guard.record_missing_witness();
        }
        let clock = ProtocolClock::new(now, uptime_ms, record.clock_origin_ms);
        host.frontend.publish_clock_origin(clock.get_origin());
        let mut replica = Self {
            host,
            clock,
            witness,
            next_witness_read_ms: 0,
            state: State::Loading,
            recovered,
            rebuild_count: 0,
            replay_retry: ReplayRetry::default(),
            deadline_ms: now.monotonic_ms,
            next_status_ms: 0,
            next_ceremony_status_ms: 0,
        };
        replica.host.connect_known_peers();
        replica.start_loading(0);
        Ok(replica)
    }

    fn start_loading(&mut self, first_terms_segment: u64) {
        // At the founding no peer may have a snapshot. A registry with a key or a committed block
        // is past that.
        let should_create_genesis = self.host.get_trusted_group_key().is_none()
            && self.host.frontend.get_log().get_last_height() == Height(0);
        self.state = State::Loading;
        let (context, log) = (self.host.context.clone(), self.host.frontend.get_log());
        self.host.run_job(
            Job::new(Queue::Execute, "load_snapshot", move || {
                load_ledger(&context, &log, first_terms_segment, should_create_genesis)
            }),
            CompletionKind::Loaded,
        );
    }

    /// Replays the whole log if no snapshot is left anywhere. That takes far longer than a state sync.
    fn try_start_genesis_replay(&mut self, now: Now) {
        let log = self.host.frontend.get_log();
        let is_only_source = |client: &mut Box<SyncClient>| {
            client.is_snapshot_unavailable(now)
                && log.get_last_height() > Height(0)
                && log.list_gaps().is_empty()
        };
        if matches!(self.state, State::Syncing)
            && self.host.sync_client.take_if(is_only_source).is_some()
        {
            tracing::warn!("no peer has a snapshot; replaying the log from the genesis");
            self.state = State::Loading;
            let context = self.host.context.clone();
            let job = Job::new(Queue::Execute, "load_snapshot", move || {
                write_test_state(&context, |_, _| ())?;
                load_ledger(&context, &log, 0, false)
            });
            self.host.run_job(job, CompletionKind::Loaded);
        }
    }

    fn poll_replay_retry(&mut self, now: Now) {
        if let State::Running(running) = &self.state
            && let Some(height) = running.find_unreplayed_height()
            && let Some(job) = self.replay_retry.try_start_read(
                now.monotonic_ms,
                self.host.frontend.get_log(),
                self.host.local.registry_id,
                height,
            )
        {
            self.host.run_job(job, CompletionKind::UnreplayedBlockRead);
        }
    }

    fn poll_witness(&mut self, now: Now) {
        if !self.host.guard.is_confirmed() && now.monotonic_ms >= self.next_witness_read_ms {
            self.next_witness_read_ms = now.monotonic_ms + WITNESS_READ_INTERVAL_MS;
            let witness = self.witness.clone();
            let job = Job::new(Queue::Verify, "read_witness", move || {
                witness.update_record(&|_| ()).map(Box::new)
            });
            self.host.run_job(job, CompletionKind::WitnessRead);
        }
    }

    fn handle_witness(&mut self, record: &WitnessRecord) {
        if record.is_confirmed {
            self.host.guard.accept_secrets();
        }
    }

    fn start_running(&mut self, now: Now, ledger: Box<Ledger>) {
        self.host.update_peers(&ledger.get_governance());
        let recovered = std::mem::take(&mut self.recovered);
        self.state = State::Running(Box::new(Running::new(
            &mut self.host,
            now,
            ledger,
            recovered,
        )));
        self.serve_complete_terms();
    }

    fn serve_complete_terms(&mut self) {
        if let (State::Running(running), None) = (&self.state, &self.host.sync_client) {
            self.host.server.sync.set_reader(running.reader.clone());
        }
    }

    fn start_syncing(&mut self, now: Now) {
        let client = self.host.create_sync_client(now, Height(0));
        self.run_sync_client(client);
    }

    fn run_sync_client(&mut self, client: Box<SyncClient>) {
        (self.state, self.host.sync_client) = (State::Syncing, Some(client));
        self.host
            .frontend
            .publish_conditions(ServingConditions::Unavailable(Restriction::Syncing));
    }

    /// Replaces a running state that has asked for a rebuild, once none of its work is left.
    fn try_start_rebuild(&mut self, now: Now) {
        let State::Running(running) = &mut self.state else {
            return;
        };
        let Some(reason) = running
            .rebuild
            .filter(|_| running.is_idle() && self.host.log.is_idle())
            .filter(|_| self.host.sync_client.is_none())
        else {
            return;
        };
        self.rebuild_count += 1;
        self.host.server.sync.clear_reader();
        if let Some(mut download) = running.download.take_if(|_| reason == Rebuild::Outdated) {
            download.client.install_snapshot();
            self.run_sync_client(download.client);
        } else {
            let mut client = self.host.create_sync_client(now, Height(0));
            client.require_ancestor(running.required_ancestor);
            self.run_sync_client(client);
        }
    }

    fn handle_message(&mut self, now: Now, from: OperatorId, message: Message) {
        let is_former = self.host.peers.is_former(from);
        match (message, &mut self.state, &mut self.host.sync_client) {
            (Message::CatchUp(catch_up::Message::Request(request)), ..) => self
                .host
                .server
                .push_request(from, is_former, Request::CatchUp(request)),
            (Message::Sync(message), ..) if message.is_request() => {
                self.host
                    .server
                    .push_request(from, is_former, Request::Sync(message))
            }
            (Message::Ancestry(message), ..) => self.host.handle_probe_message(now, from, message),
            (Message::Sync(message), State::Running(running), _) if is_former => {
                running.handle_former_sync_message(now, from, message)
            }
            (message, state, _) if is_former => {
                // The report lets that operator stop, so absent members must not depend on it.
                if matches!(message, Message::Consensus(message) if matches!(message.body, Body::Progress(_)))
                    && matches!(state, State::Running(running) if !running.lacks_introduction())
                    && let Some(report) = self.host.server.try_report_height(now.monotonic_ms, from)
                {
                    self.host.send_message(Recipient::Operator(from), report);
                }
            }
            (Message::Sync(message), _, Some(client)) => client.handle_message(now, from, message),
            (message, State::Running(running), _) => {
                running.handle_message(&mut self.host, now, from, message)
            }
            _ => {}
        }
    }

    fn handle_time_message(&mut self, reading: Now, from: OperatorId, message: TimeMessage) {
        let governance = self.host.frontend.get_governance();
        let committee = (governance
            .as_ref()
            .map(|governance| governance.get_committee().as_ref()))
        .filter(|committee| {
            self.host
                .committee_file
                .find_later_epoch(committee.epoch)
                .is_none()
        });
        if let Some(report) = self.clock.handle_message(reading, committee, from, message) {
            self.host
                .send_message(Recipient::Operator(from), Message::Time(report));
        }
        self.host
            .frontend
            .publish_clock_origin(self.clock.get_origin());
    }

    fn handle_completion(
        &mut self,
        now: Now,
        completion: CompletionKind,
    ) -> Result<(), FatalError> {
        match (completion, &mut self.state) {
            (CompletionKind::Loaded(ledger), _) => match ledger? {
                Some(ledger) => self.start_running(now, ledger),
                None if self.host.sync_client.is_some() => self.state = State::Syncing,
                None => self.start_syncing(now),
            },
            (CompletionKind::Logged(log), state) => {
                let effects = self.host.log.finish_write(log?);
                if let State::Running(running) = state {
                    effects
                        .into_iter()
                        .for_each(|effect| running.apply_effect(&mut self.host, now, effect));
                }
            }
            (CompletionKind::Served(response), state) => {
                let response = response?;
                if let State::Running(running) = state {
                    running.record_response(response.peer, response.read_bytes);
                }
                self.host.server.finish_job(&response);
                if let Some(message) = response.message {
                    (self.host).send_message(Recipient::Operator(response.peer), message);
                }
            }
            (CompletionKind::WitnessRead(record), _) => self.handle_witness(&*record?),
            (CompletionKind::CommitteeWritten(result), _) => {
                (self.host.committee_file).finish_write(now.monotonic_ms, result)
            }
            (CompletionKind::HandoverWritten(result), _) => {
                (self.host.handover_file).finish_write(now.monotonic_ms, result)
            }
            (CompletionKind::AddressesWritten(result), _) => {
                (self.host.address_file).finish_write(now.monotonic_ms, result)
            }
            (CompletionKind::UnreplayedBlockRead(height), state) => {
                self.replay_retry.is_reading = false;
                if let (Some(height), State::Running(running)) = (height, state) {
                    running.try_resume_replay(&self.host, height);
                }
            }
            (CompletionKind::ConflictWritten(result), _) => {
                (self.host.conflict_file).finish_write(now.monotonic_ms, result)
            }
            (CompletionKind::SignaturesWritten(result), _) => {
                (self.host.block_signatures).finish_write(now.monotonic_ms, result)
            }
            (CompletionKind::Ceremony(completion), _) => {
                self.host.ceremony.handle_completion(now, completion)?
            }
            (CompletionKind::SyncClient(completion), _) => {
                let client = self.host.sync_client.as_mut();
                let client = client.expect("a sync client ends only when it has no running job");
                client.handle_completion(now, completion)?
            }
            (CompletionKind::Running(completion), State::Running(running)) => {
                running.handle_completion(&mut self.host, now, completion)?
            }
            (CompletionKind::Running(_), _) => {
                unreachable!("a state ends only when it has no running job")
            }
        }
        Ok(())
    }

    fn poll_sync_client(&mut self, now: Now) {
        let host = &mut self.host;
        let Some(client) = &mut host.sync_client else {
            return;
        };
        if client.has_conflict() {
            host.sync_client = None;
            host.store_conflict(host.frontend.get_log().get_last_height());
            // The state stays, so that rebuild has not taken place.
            self.rebuild_count -= 1;
            return self.start_loading(0);
        }
        host.probe.update_client(&mut host.guard, client);
        let actions = client.poll_actions(now);
        self.apply_sync_actions(actions);
        self.try_start_genesis_replay(now);
    }

    fn apply_sync_actions(&mut self, actions: Vec<vidalia_sync::Action>) {
        for action in actions {
            match action {
                vidalia_sync::Action::Send { to, message } => {
                    self.host.send_message(to, Message::Sync(message))
                }
                vidalia_sync::Action::Run(job) => {
                    self.host.run_job(job, CompletionKind::SyncClient)
                }
                vidalia_sync::Action::AddPeers(peers) => self.host.add_peers(peers),
                vidalia_sync::Action::SnapshotStored {
                    first_terms_segment,
                } => self.start_loading(first_terms_segment),
                vidalia_sync::Action::Finished => {
                    self.host.sync_client = None;
                    match self.state {
                        State::Syncing => self.start_loading(0),
                        State::Loading | State::Running(_) => self.serve_complete_terms(),
                    }
                }
            }
        }
    }

    fn publish_status(&mut self, reading: Now) {
        let now = self.clock.get_origin().correct_reading(reading);
        self.next_status_ms = now.monotonic_ms + STATUS_INTERVAL_MS;
        let host = &self.host;
        let ceremony = if now.monotonic_ms >= self.next_ceremony_status_ms {
            self.next_ceremony_status_ms = now.monotonic_ms + CEREMONY_STATUS_INTERVAL_MS;
            host.get_ceremony_status()
        } else {
            host.frontend.get_status().ceremony.clone()
        };
        let latest_period = host
            .frontend
            .get_latest_checkpoint()
            .map(|checkpoint| checkpoint.period);
        let mut status = Status {
            sync: (host.sync_client.as_ref()).map(|client| client.get_progress()),
            operator: host.local.id,
            rebuild_count: self.rebuild_count,
            clock_step_ms: self.clock.find_step_ms(reading),
            latest_period,
            ceremony,
            ..Status::default()
        };
        status.set_serving_state(host.frontend.get_serving_state(now));
        if let State::Running(running) = &self.state {
            running.fill_status(host, now, &mut status);
        }
        host.frontend.publish_status(status);
    }
}

/// Opens the log and the secrets, and also returns what the log and the witness held.
fn open_host(
    environment: Environment,
    now: Now,
) -> Result<(Host, Recovered, WitnessRecord), FatalError> {
    let Environment {
        genesis,
        operator,
        scheme,
        data,
        bulk,
        secrets,
        witness,
        settings,
        mut entropy,
        ..
    } = environment;
    let registry_id = genesis.compute_registry_id();
    let keys = OperatorSecrets::load(&*secrets)?;
    let committee_file = CommitteeFile::open(secrets.clone(), registry_id)?;
    let (signed_block_file, record) = reconcile_witness(&secrets, &witness, registry_id)?;
    let restart_record = record.restart_document;
    let source = entropy.split_source();
    let ceremony = Ceremony::open(genesis.clone(), operator, secrets.clone(), source)?;
    let (log, recovered) = BlockLog::open(data.clone(), bulk.clone(), registry_id)?;
    let context = LedgerContext {
        genesis: genesis.clone(),
        data,
        bulk,
    };
    let endorsed = restart_record.as_ref().map(Into::into);
    let reader = log.get_reader();
    let (log, record) = LogWriter::open(log, &recovered, witness)?;
    let host = Host {
        server: PeerServer::new(
            reader.clone(),
            SyncServer::new(context.clone()),
            settings.limits.catch_up,
            genesis.operators.len(),
            settings.sync_bytes_per_second,
        ),
        local: Arc::new(LocalOperator {
            registry_id,
            id: operator,
            limits: settings.limits.chain,
            parameters: genesis.parameters,
            scheme: scheme.clone(),
            identity_key: keys.identity_key,
            vote_key: keys.vote_key,
        }),
        frontend: Frontend::new(registry_id, reader, entropy.draw_seed()),
        log,
        block_signatures: SignatureWriter::open(&*context.data, context.bulk.clone())?,
        rng: ChaCha12Rng::from_seed(entropy.draw_seed()),
        probe: AncestryProbe::new(operator, scheme, entropy.draw_seed()),
        share_poll: Default::default(),
        actions: Vec::new(),
        peers: PeerDirectory::default(),
        sync_client: None,
        first_download_ms: None,
        conflict_file: ValueFile::open_file(context.data.clone(), registry_id)?,
        context,
        settings,
        ceremony,
        committee_file,
        handover_file: ValueFile::open_file(secrets.clone(), registry_id)?,
        address_file: ValueFile::open_file(secrets.clone(), registry_id)?,
        guard: ChainGuard::new(signed_block_file.get_block(), endorsed),
        signed_block_file,
        start_monotonic_ms: now.monotonic_ms,
        newcomer_fence: None,
    };
    Ok((host, recovered, record))
}

/// Loads the newest certified state. Without a snapshot, it creates the genesis state if
/// `should_create_genesis`.
fn load_ledger(
    context: &LedgerContext,
    log: &LogReader,
    first_terms_segment: u64,
    should_create_genesis: bool,
) -> LedgerResult<Option<Box<Ledger>>> {
    let mut ledger = Ledger::restore_state(context, first_terms_segment, log)?;
    if ledger.is_none() && should_create_genesis {
        ledger = match write_genesis_state(context) {
            // Such a state is fetched like any other.
            Err(LedgerError::GeneratedRecords) => None,
            result => result.and_then(|()| Ledger::load(context))?,
        };
    }
    Ok(ledger.map(Box::new))
}

impl Core for Replica {
    fn handle_input(&mut self, reading: Now, input: Input) -> Result<(), FatalError> {
        let now = self.clock.get_origin().correct_reading(reading);
        (self.host.probe).expire_reports(&mut self.host.guard, now.monotonic_ms);
        match (input, &mut self.state) {
            (Input::AdoptWallClock, _) => {
                self.clock.adopt_wall_clock(reading);
                self.host
                    .frontend
                    .publish_clock_origin(self.clock.get_origin());
            }
            (
                Input::Message {
                    from,
                    message: Message::Time(message),
                },
                _,
            ) if !self.host.peers.is_former(from) => {
                self.handle_time_message(reading, from, message)
            }
            (Input::Message { from, message }, _) => self.handle_message(now, from, message),
            (Input::Introduction(proof), _) => {
                let message = vidalia_sync::ProbeMessage::Committee(proof);
                (self.host).handle_probe_message(now, self.host.local.id, message)
            }
            (Input::Completion(completion), _) => self.handle_completion(now, completion.0)?,
            (Input::Submit(submission), State::Running(running)) => {
                running.handle_submission(&submission)
            }
            (Input::RequestBlockSignature(height), State::Running(running)) => {
                running.request_block_signature(now, height)
            }
            (Input::Submit(_) | Input::RequestBlockSignature(_), _) => {}
        }
        Ok(())
    }

    fn poll_actions(&mut self, reading: Now) -> Result<Vec<Action>, FatalError> {
        if let Some(request) = (self.clock).poll_request(reading, !self.host.guard.is_confirmed()) {
            self.host
                .send_message(Recipient::All, Message::Time(request));
        }
        let now = self.clock.get_origin().correct_reading(reading);
        self.deadline_ms = now.monotonic_ms + POLL_INTERVAL_MS;
        (self.host.probe).expire_reports(&mut self.host.guard, now.monotonic_ms);
        if !matches!(&self.state, State::Running(running) if running.has_left(&self.host)) {
            self.host.poll_probe(now);
        }
        self.poll_witness(now);
        self.try_start_rebuild(now);
        self.poll_replay_retry(now);
        self.poll_sync_client(now);
        if let State::Running(running) = &mut self.state {
            self.deadline_ms = running
                .poll_components(&mut self.host, now)
                .unwrap_or(u64::MAX)
                .min(self.deadline_ms);
            if let Some(timestamp_ms) = running.find_current_block_ms() {
                self.clock.record_block_time(reading, timestamp_ms);
            }
        }
        let may_respond = |peer| match &self.state {
            State::Running(running) => running.may_respond(&self.host.guard, peer),
            _ => true,
        };
        self.host.server.sync.remembered_id = self.host.guard.get_remembered_id();
        if self.host.frontend.is_saturated() {
            self.host.server.record_saturation(now.monotonic_ms);
        }
        for job in self.host.server.start_jobs(now.monotonic_ms, may_respond) {
            self.host.run_job(job, CompletionKind::Served);
        }
        if let Some(job) = (self.host.log).try_start_write(self.clock.find_boot_origin_ms()) {
            self.host.run_job(job, CompletionKind::Logged);
        }
        if let Some(job) = self.host.block_signatures.try_start_write(now.monotonic_ms) {
            self.host.run_job(job, CompletionKind::SignaturesWritten);
        }
        if let Some(job) = self.host.handover_file.try_start_write(now.monotonic_ms) {
            self.host.run_job(job, CompletionKind::HandoverWritten);
        }
        if let Some(job) = self.host.address_file.try_start_write(now.monotonic_ms) {
            self.host.run_job(job, CompletionKind::AddressesWritten);
        }
        if let Some(job) = self.host.conflict_file.try_start_write(now.monotonic_ms) {
            self.host.run_job(job, CompletionKind::ConflictWritten);
        }
        if now.monotonic_ms >= self.next_status_ms {
            self.publish_status(reading);
        }
        Ok(std::mem::take(&mut self.host.actions))
    }

    fn get_deadline_ms(&self) -> u64 {
        self.deadline_ms
    }

    fn get_frontend(&self) -> Frontend {
        self.host.frontend.clone()
    }
}
