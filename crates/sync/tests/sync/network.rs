//! A client and in-memory servers, some of them faulty, in virtual time.

use std::{collections::BTreeMap, sync::Arc};

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use vidalia_crypto::Bls;
use vidalia_guard::RestartBound;
use vidalia_ledger::LedgerResult;
use vidalia_storage::TermsChunk;
use vidalia_sync::*;
use vidalia_types::*;

use crate::source::{Disk, OPERATOR_COUNT, Source};

pub const CLIENT: OperatorId = OperatorId(0);
pub const BOUND_WITHOUT_RESTARTS: RestartBound = RestartBound {
    min_id: RestartId {
        epoch: Epoch(0),
        number: 0,
    },
    committee_epoch: Epoch(u32::MAX),
};
const SLOW_WRITE_MS: u64 = 100_000;
const TICK_MS: u64 = 5;
const ONE_WAY_DELAY_MS: u64 = 20;

/// How a server treats its replies.
#[derive(Clone, Copy, Debug)]
pub enum Behavior {
    Honest,
    /// Flips one bit of each response.
    FlipBits,
    /// Flips one bit of each page of a manifest's `terms_roots`.
    ForgeTermsRoots,
    /// Alters terms and recomputes their checksums.
    ForgeTerms,
    /// Sends offers and no response.
    Stall,
    /// Delays responses by this many milliseconds.
    Delay(u64),
    /// Claims to lack every item.
    Deny,
    /// Offers an unsigned snapshot at a great height.
    FalseHeight,
    /// Offers only this, and sends no response.
    OfferOnly(&'static Offer),
    Offline,
}

/// The interface that both clients share.
pub trait Client {
    fn handle_message(&mut self, now: Now, from: OperatorId, message: Message);
    fn handle_completion(&mut self, now: Now, completion: Completion) -> LedgerResult<()>;
    fn poll_actions(&mut self, now: Now) -> Vec<Action>;
}

macro_rules! implement_client {
    ($($client:ty),*) => {$(
        impl Client for $client {
            fn handle_message(&mut self, now: Now, from: OperatorId, message: Message) {
                self.handle_message(now, from, message);
            }

            fn handle_completion(&mut self, now: Now, completion: Completion) -> LedgerResult<()> {
                self.handle_completion(now, completion)
            }

            fn poll_actions(&mut self, now: Now) -> Vec<Action> {
                self.poll_actions(now)
            }
        }
    )*};
}

implement_client!(SyncClient, RepairClient);

enum Event {
    Request(OperatorId, Message),
    Reply(OperatorId, Message),
    ClientJob(Job<Completion>),
    Completion(Completion),
}

pub struct Network {
    pub servers: BTreeMap<OperatorId, (QueuedServer, Behavior)>,
    pub now: Now,
    pub loss_percent: u32,
    /// The rate of the client's link, if it is limited.
    pub link_bytes_per_ms: Option<u64>,
    /// The one-way delay of `LimitNextPage`.
    pub page_limit_delay_ms: u64,
    /// A job of the client takes `SLOW_WRITE_MS` if it adds this many bytes to a partial snapshot on this disk.
    pub slow_disk: Option<(Disk, u64)>,
    pub added_peers: Vec<OperatorId>,
    /// The response bytes that the client received from each server.
    pub received_bytes: BTreeMap<OperatorId, u64>,
    pub is_finished: bool,
    link_free_ms: u64,
    /// Keyed by due time and a random tie breaker.
    events: BTreeMap<(u64, u64), Event>,
    rng: ChaCha8Rng,
}

pub struct QueuedServer {
    pub sync: SyncServer,
    requests: ServingQueue<Message>,
}

impl QueuedServer {
    pub fn handle_message(&mut self, from: OperatorId, message: Message) {
        if message.is_request() {
            self.requests.push_request(from, message);
        }
    }
}

pub fn create_server(source: &Source, bytes_per_second: u64) -> QueuedServer {
    let mut sync = SyncServer::new(source.disk.context.clone());
    sync.set_reader(source.ledger.get_reader());
    sync.set_log(source.log.get_reader());
    QueuedServer {
        sync,
        requests: ServingQueue::new(bytes_per_second),
    }
}

impl Network {
    /// Returns servers for the committee of `source`. The first ones have `behaviors`.
    pub fn new(source: &Source, behaviors: &[Behavior], seed: u64) -> Self {
        let governance = source.ledger.get_governance();
        let ids = governance
            .get_committee()
            .members
            .iter()
            .map(|member| member.id);
        let behaviors = behaviors
            .iter()
            .copied()
            .chain(std::iter::repeat(Behavior::Honest));
        let servers = behaviors.map(|behavior| (create_server(source, u64::MAX), behavior));
        Self {
            servers: ids.filter(|id| *id != CLIENT).zip(servers).collect(),
            now: Now::default(),
            loss_percent: 0,
            link_bytes_per_ms: None,
            page_limit_delay_ms: ONE_WAY_DELAY_MS,
            slow_disk: None,
            added_peers: Vec::new(),
            received_bytes: BTreeMap::new(),
            is_finished: false,
            link_free_ms: 0,
            events: BTreeMap::new(),
            rng: ChaCha8Rng::seed_from_u64(seed),
        }
    }

    /// Starts a client that knows the genesis committee. The previous client's jobs never run.
    pub fn start_client(
        &mut self,
        disk: &Disk,
        group_key: Option<BlsPublicKey>,
        min_height: u64,
    ) -> SyncClient {
        self.events
            .retain(|_, event| !matches!(event, Event::ClientJob(_) | Event::Completion(_)));
        self.is_finished = false;
        let peers = (0..OPERATOR_COUNT).map(OperatorId).collect();
        let (context, scheme, seed) = (disk.context.clone(), Arc::new(Bls), self.rng.random());
        let mut client = SyncClient::new(
            self.now,
            context,
            scheme,
            CLIENT,
            peers,
            group_key,
            Height(min_height),
            seed,
        );
        client.set_restart_bound(Some(BOUND_WITHOUT_RESTARTS));
        client
    }

    fn schedule_event(&mut self, delay_ms: u64, event: Event) {
        if matches!(event, Event::ClientJob(_) | Event::Completion(_))
            || self.rng.random_range(0..100) >= self.loss_percent
        {
            let due_ms = self.now.monotonic_ms + delay_ms + self.rng.random_range(0..2 * TICK_MS);
            self.events.insert((due_ms, self.rng.random()), event);
        }
    }

    /// Advances the time by one tick.
    pub fn run_tick(&mut self, client: &mut impl Client) -> LedgerResult<()> {
        self.now.monotonic_ms += TICK_MS;
        let now = self.now;
        while let Some(entry) = self
            .events
            .first_entry()
            .filter(|entry| entry.key().0 <= now.monotonic_ms)
        {
            match entry.remove() {
                Event::Request(to, message) => {
                    (self.servers.entry(to))
                        .and_modify(|(server, _)| server.handle_message(CLIENT, message));
                }
                Event::Reply(from, message) => {
                    *self.received_bytes.entry(from).or_default() +=
                        message.get_item_bytes() as u64;
                    client.handle_message(now, from, message);
                }
                Event::ClientJob(job) => match self.slow_disk.clone() {
                    None => client.handle_completion(now, job.run())?,
                    Some((disk, min_bytes)) => {
                        let (old_lengths, completion) = (disk.list_lengths(), job.run());
                        let count_added_bytes = |(name, length): (String, u64)| {
                            length.saturating_sub(old_lengths.get(&name).copied().unwrap_or(0))
                        };
                        let lengths = disk.list_lengths().into_iter();
                        let partial_files = lengths.filter(|(name, _)| name.ends_with(".partial"));
                        let added_bytes: u64 = partial_files.map(count_added_bytes).sum();
                        let delay_ms = SLOW_WRITE_MS * u64::from(added_bytes >= min_bytes);
                        self.schedule_event(delay_ms, Event::Completion(completion));
                    }
                },
                Event::Completion(completion) => client.handle_completion(now, completion)?,
            }
        }
        for action in client.poll_actions(now) {
            match action {
                Action::Send {
                    to: Recipient::Operator(to),
                    message,
                } => {
                    let delay_ms = match message {
                        Message::LimitNextPage(_) => self.page_limit_delay_ms,
                        _ => ONE_WAY_DELAY_MS,
                    };
                    self.schedule_event(delay_ms, Event::Request(to, message));
                }
                Action::Send { .. } => panic!("a client addresses each peer by itself"),
                Action::Run(job) => self.schedule_event(0, Event::ClientJob(job)),
                Action::AddPeers(peers) => {
                    self.added_peers = peers.iter().map(|peer| peer.id).collect()
                }
                Action::SnapshotStored { .. } => panic!("the source has too few segments to defer"),
                Action::Finished => self.is_finished = true,
            }
        }
        for id in Vec::from_iter(self.servers.keys().copied()) {
            let (server, behavior) = self.servers.get_mut(&id).unwrap();
            let behavior = *behavior;
            for (_, reply) in run_server(server, now) {
                self.send_reply(id, behavior, reply);
            }
        }
        Ok(())
    }

    fn send_reply(&mut self, from: OperatorId, behavior: Behavior, mut reply: Message) {
        assert!(reply.get_item_bytes() < limits::MAX_MESSAGE_BYTES);
        let mut delay_ms = ONE_WAY_DELAY_MS;
        match (behavior, &mut reply) {
            (Behavior::Offline, _)
            | (Behavior::Stall | Behavior::OfferOnly(_), Message::Response { .. }) => return,
            (
                Behavior::FlipBits,
                Message::Response {
                    bytes: Some(bytes), ..
                },
            ) => {
                let offset = self.rng.random_range(0..bytes.len());
                bytes[offset] ^= 1;
            }
            (
                Behavior::ForgeTerms,
                Message::Response {
                    item: Item::Terms { start, end },
                    bytes: Some(bytes),
                },
            ) => {
                *bytes = forge_chunk(&TermsChunk::parse(*start..*end, bytes.clone()).unwrap())
                    .into_bytes();
            }
            (
                Behavior::ForgeTermsRoots,
                Message::Response {
                    item: Item::TermsRoots { .. },
                    bytes: Some(bytes),
                },
            ) => bytes[100] ^= 1,
            (Behavior::Delay(extra_ms), Message::Response { .. }) => delay_ms += extra_ms,
            (Behavior::Deny, Message::Response { bytes, .. }) => *bytes = None,
            (Behavior::FalseHeight, Message::Offers(offers)) => {
                offers.iter_mut().for_each(|offer| {
                    offer.summary.height.0 += 1_000_000;
                    (offer.checkpoint.iter_mut())
                        .for_each(|checkpoint| checkpoint.root = offer.summary.compute_root());
                })
            }
            (Behavior::OfferOnly(offer), Message::Offers(offers)) => *offers = vec![*offer],
            _ => {}
        }
        if let Some(bytes_per_ms) = self.link_bytes_per_ms {
            let start_ms = self.link_free_ms.max(self.now.monotonic_ms);
            self.link_free_ms = start_ms + reply.get_item_bytes() as u64 / bytes_per_ms;
            delay_ms += self.link_free_ms - self.now.monotonic_ms;
        }
        self.schedule_event(delay_ms, Event::Reply(from, reply));
    }

    /// Runs until `is_done`, which must happen within ten minutes of virtual time.
    #[track_caller]
    pub fn run_until<C: Client>(&mut self, client: &mut C, is_done: impl Fn(&Self, &C) -> bool) {
        let deadline_ms = self.now.monotonic_ms + 600_000;
        while !is_done(self, client) {
            self.run_tick(client).unwrap();
            assert!(
                self.now.monotonic_ms < deadline_ms,
                "the condition did not become true"
            );
        }
    }

    pub fn run_for(&mut self, client: &mut impl Client, duration_ms: u64) {
        let end_ms = self.now.monotonic_ms + duration_ms;
        self.run_until(client, |network, _| network.now.monotonic_ms >= end_ms);
    }

    #[track_caller]
    pub fn run_until_finished(&mut self, client: &mut SyncClient) -> SyncProgress {
        self.run_until(client, |network, _| network.is_finished);
        client.get_progress()
    }

    /// Rebuilds `disk` without a group key, and checks the result against `source`.
    #[track_caller]
    pub fn rebuild_disk(&mut self, source: &Source, disk: &Disk) -> SyncProgress {
        let mut client = self.start_client(disk, None, 0);
        let progress = self.run_until_finished(&mut client);
        disk.files.lose_power(self.rng.random());
        source.check_rebuilt_disk(disk);
        progress
    }
}

/// Runs the jobs of `server` at once, and returns its replies.
pub fn run_server(server: &mut QueuedServer, now: Now) -> Vec<(Recipient, Message)> {
    let mut replies = Vec::new();
    while let Some((from, request)) = server
        .requests
        .try_start_request(now.monotonic_ms, |_, _| true)
    {
        let (reply, read_bytes) = server.sync.build_job(now.monotonic_ms, from, request).run();
        server.requests.finish_request(from, read_bytes);
        replies.extend(reply.map(|reply| (Recipient::Operator(from), reply)));
    }
    replies
}

/// Returns well-formed entries that differ from `chunk` in every serial number.
pub fn forge_chunk(chunk: &TermsChunk) -> TermsChunk {
    let mut forged = TermsChunk::new(chunk.get_range().start);
    for terms in chunk.decode_terms() {
        forged.push(&Terms {
            serial: !terms.serial,
            ..terms
        });
    }
    forged
}
