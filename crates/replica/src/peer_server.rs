//! Answers peers' requests for history and state, within budgets that keep checkpoints on time.
//!
//! A live operator may need the newest blocks for its next share, so requests for those have a
//! budget of their own and normal priority. Everything else has low priority, and former operators
//! cannot use the budgets of current ones. All budgets and the responses of consensus also share one
//! rate, so that peers cannot add them up. A saturated operator serves little state: a quorum may need its
//! CPU time, and no thread priority covers the packets.

use std::collections::BTreeMap;

use vidalia_consensus::Body;
use vidalia_peers::{RateLimiter, SharedRateLimiter};
use vidalia_storage::{LogReader, StorageResult};
use vidalia_sync::{
    Item, ServingQueue, SyncServer,
    catch_up::{self, CatchUpLimits, CatchUpServer},
};
use vidalia_types::{Job, OperatorId, Queue, TokenBucket};

use crate::Message;

/// Number of newest committed blocks that are served at normal priority.
const RECENT_BLOCK_COUNT: u64 = 16;
/// The default rate at which the whole committee serves. It fills the links of ten clients.
const COMMITTEE_BYTES_PER_SECOND: u64 = 2_000_000_000;
const MAX_DEFAULT_BYTES_PER_SECOND: u64 = 100_000_000;
/// Former operators together get the rate of old blocks and state, divided by this.
const FORMER_RATE_DIVISOR: u64 = 4;
/// Each peer is guaranteed this many equal shares of the total rate. From two thirds of the
/// committee, that is more than the total rate of one server.
const GUARANTEED_SHARE_COUNT: u64 = 2;
/// After a saturation, the rate of state sync is that of `Budget::Bulk` divided by at most this, and
/// returns to it linearly within `RECOVERY_MS`.
const MAX_SYNC_RATE_DIVISOR: u64 = 16;
const RECOVERY_MS: u64 = 30_000;
/// Rate at which a former operator is told the committed height.
const HEIGHT_REPORTS_PER_SECOND: u64 = 2;
/// Exceeds the encoded size of every honest request, and bounds the memory of the queues.
const MAX_REQUEST_BYTES: usize = 4_096;

#[derive(PartialEq, borsh::BorshSerialize)]
pub(crate) enum Request {
    CatchUp(catch_up::Request),
    Sync(vidalia_sync::Message),
}

impl Request {
    /// Returns whether this asks for state or old history, which any operator serves and no round awaits.
    fn is_deferrable(&self) -> bool {
        matches!(self, Self::Sync(vidalia_sync::Message::Request(_)))
    }

    fn needs_archive(&self, log: &LogReader) -> bool {
        match *self {
            Self::CatchUp(
                catch_up::Request::Blocks { first: height, .. }
                | catch_up::Request::Batches { height, .. },
            ) => log.is_height_archived(height),
            Self::Sync(vidalia_sync::Message::Request(item)) => match item {
                Item::History { start, end } | Item::ExecutionHashes { start, end } => {
                    log.has_archived_height(start..end)
                }
                Item::StateClaim(height) => log.is_height_archived(height),
                Item::RecordProof { height, last } => log.has_archived_height(height..last),
                Item::RetainedHeights(end) => log.has_archived_height(Default::default()..end),
                Item::Checkpoints { start, end } => log.has_archived_period(start..end),
                _ => false,
            },
            Self::Sync(vidalia_sync::Message::StoreSignatures { ref slots, .. }) => {
                slots.iter().any(|slot| log.is_height_archived(slot.height))
            }
            Self::Sync(_) => false,
        }
    }
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Budget {
    Recent,
    Bulk,
    Former,
    /// Shares the rate of `Bulk`, but not its running requests, which a slow archive would occupy.
    Archive,
}

impl Budget {
    /// Returns the key of `peer` in `PeerServer::shared_rate`. All former operators have one share.
    fn get_share_key(self, peer: OperatorId) -> Option<OperatorId> {
        (self != Self::Former).then_some(peer)
    }
}

/// The result of a serving job.
pub(crate) struct Response {
    pub peer: OperatorId,
    pub message: Option<Message>,
    pub read_bytes: usize,
    budget: Budget,
    is_deferrable: bool,
}

pub(crate) struct PeerServer {
    pub catch_up: CatchUpServer,
    pub sync: SyncServer,
    log: LogReader,
    queues: BTreeMap<Budget, ServingQueue<Request>>,
    shared_rate: SharedRateLimiter<Option<OperatorId>>,
    /// Of deferrable requests. It is charged only within `RECOVERY_MS` of `saturated_ms`.
    sync_rate: TokenBucket,
    saturated_ms: Option<u64>,
    /// The time of the last `start_jobs`, at which responses are charged.
    polled_ms: u64,
    height_reports: RateLimiter<OperatorId>,
}

impl PeerServer {
    /// Returns a server for a committee of about `member_count`, which sets the default rates.
    pub fn new(
        log: LogReader,
        mut sync: SyncServer,
        limits: CatchUpLimits,
        member_count: usize,
        bulk_bytes_per_second: Option<u64>,
    ) -> Self {
        let default_rate = (COMMITTEE_BYTES_PER_SECOND / member_count.max(1) as u64)
            .min(MAX_DEFAULT_BYTES_PER_SECOND);
        let bulk_rate = bulk_bytes_per_second.unwrap_or(default_rate);
        let rates = [
            (Budget::Recent, default_rate),
            (Budget::Bulk, bulk_rate),
            (Budget::Archive, bulk_rate),
            (Budget::Former, bulk_rate.div_ceil(FORMER_RATE_DIVISOR)),
        ];
        let total_rate = default_rate.max(bulk_rate);
        let share_rate =
            (total_rate / member_count.max(1) as u64).saturating_mul(GUARANTEED_SHARE_COUNT);
        sync.set_log(log.clone());
        Self {
            catch_up: CatchUpServer::new(log.clone(), limits),
            sync,
            log,
            queues: rates
                .map(|(budget, rate)| (budget, ServingQueue::new(rate)))
                .into(),
            shared_rate: SharedRateLimiter::new(total_rate, share_rate),
            sync_rate: TokenBucket::new(bulk_rate, bulk_rate.div_ceil(10)),
            saturated_ms: None,
            polled_ms: 0,
            height_reports: RateLimiter::new(HEIGHT_REPORTS_PER_SECOND, 1),
        }
    }

    pub fn push_request(&mut self, from: OperatorId, is_former: bool, request: Request) {
        let last_height = self.catch_up.get_last_height();
        let budget = match &request {
            _ if is_former => Budget::Former,
            Request::Sync(vidalia_sync::Message::StoreSignatures { .. }) => return,
            Request::CatchUp(
                catch_up::Request::Blocks { first: height, .. }
                | catch_up::Request::Batches { height, .. },
            ) if last_height.0.saturating_sub(height.0) < RECENT_BLOCK_COUNT => Budget::Recent,
            _ if request.needs_archive(&self.log) => Budget::Archive,
            _ => Budget::Bulk,
        };
        if borsh::object_length(&request).is_ok_and(|length| length <= MAX_REQUEST_BYTES) {
            (self.queues.entry(budget)).and_modify(|requests| requests.push_request(from, request));
        }
    }

    /// Returns the message that tells the former operator `peer` the committed height, if it is due.
    pub fn try_report_height(&mut self, now_ms: u64, peer: OperatorId) -> Option<Message> {
        let report = catch_up::Message::Committed(self.catch_up.get_last_height());
        (self.height_reports.try_take(now_ms, peer, 1)).then_some(Message::CatchUp(report))
    }

    /// Returns the jobs of the requests that the budgets allow at `now_ms`, of the peers for
    /// which `may_respond` holds.
    pub fn start_jobs(
        &mut self,
        now_ms: u64,
        may_respond: impl Fn(OperatorId) -> bool,
    ) -> Vec<Job<StorageResult<Response>>> {
        self.sync.close_idle_snapshots(now_ms);
        self.polled_ms = now_ms;
        let mut jobs = Vec::new();
        for (&budget, requests) in &mut self.queues {
            let queue = match budget {
                Budget::Recent => Queue::Verify,
                Budget::Bulk | Budget::Former | Budget::Archive => Queue::Transfer,
            };
            let mut is_eligible = |peer, request: &Request| {
                (!request.is_deferrable() || self.sync_rate.try_take(now_ms, 0))
                    && may_respond(peer)
                    && (self.shared_rate).check_budget(now_ms, budget.get_share_key(peer))
            };
            while let Some((peer, request)) = requests.try_start_request(now_ms, &mut is_eligible) {
                let needs_archive = request.needs_archive(&self.log);
                let is_deferrable = request.is_deferrable();
                let mut job = match request {
                    Request::CatchUp(request) => {
                        (self.catch_up.build_job(queue, request)).map(|result| {
                            result.map(|(reply, bytes)| (Some(Message::CatchUp(reply)), bytes))
                        })
                    }
                    Request::Sync(request) => (self.sync.build_job(now_ms, peer, request))
                        .map(|(reply, bytes)| Ok((reply.map(Message::Sync), bytes))),
                };
                if needs_archive {
                    job.queue = Queue::Archive;
                }
                jobs.push(job.map(move |result| {
                    result.map(|(message, read_bytes)| Response {
                        peer,
                        message,
                        read_bytes,
                        budget,
                        is_deferrable,
                    })
                }));
            }
        }
        jobs
    }

    /// Charges `message` for `peer` to the shared rate if it is a batch or block from consensus.
    pub fn record_sent_message(&mut self, peer: OperatorId, message: &Message) {
        if let Message::Consensus(message) = message
            && matches!(message.body, Body::Batch(_) | Body::Block(_))
            && let Ok(byte_count) = borsh::object_length(message)
        {
            (self.shared_rate).charge_tokens(self.polled_ms, Some(peer), byte_count);
        }
    }

    /// Records that consensus lacks CPU or disk time at `now_ms`.
    pub fn record_saturation(&mut self, now_ms: u64) {
        self.saturated_ms = Some(now_ms);
    }

    pub fn finish_job(&mut self, response: &Response) {
        let elapsed_ms = (self.saturated_ms).map(|time_ms| self.polled_ms.saturating_sub(time_ms));
        if let Some(elapsed_ms) =
            elapsed_ms.filter(|ms| response.is_deferrable && *ms < RECOVERY_MS)
        {
            let elapsed_ms = elapsed_ms.max(RECOVERY_MS / MAX_SYNC_RATE_DIVISOR);
            (self.sync_rate)
                .charge((response.read_bytes as u64 * RECOVERY_MS / elapsed_ms) as usize);
        }
        let key = response.budget.get_share_key(response.peer);
        (self.shared_rate).charge_tokens(self.polled_ms, key, response.read_bytes);
        (self.queues.entry(response.budget))
            .and_modify(|requests| requests.finish_request(response.peer, response.read_bytes));
        let other_budget = match response.budget {
            Budget::Bulk => Budget::Archive,
            Budget::Archive => Budget::Bulk,
            Budget::Recent | Budget::Former => return,
        };
        (self.queues.entry(other_budget))
            .and_modify(|requests| requests.charge_rate(response.read_bytes));
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use vidalia_governance::testing::derive_genesis;
    use vidalia_ledger::LedgerContext;
    use vidalia_storage::{BlockLog, MemoryArchive, MemoryFileSystem, Record};
    use vidalia_types::{BatchReference, Block, Height, RegistryId};

    use super::*;

    fn build_block(height: u64) -> Block {
        Block {
            epoch: Default::default(),
            round: Default::default(),
            height: Height(height),
            timestamp_ms: height,
            proposer: OperatorId(0),
            parent: Default::default(),
            is_final: false,
            activates: true,
            batches: Vec::new(),
        }
    }

    /// Returns a server whose log has 20 blocks.
    fn build_server(
        member_count: usize,
        bulk_bytes_per_second: Option<u64>,
    ) -> StorageResult<PeerServer> {
        let files = Arc::new(MemoryFileSystem::new());
        let (mut log, _) = BlockLog::open(files.clone(), files.clone(), RegistryId::default())?;
        log.set_segment_blocks(2);
        for height in 1..=20 {
            let block = Arc::new(build_block(height));
            log.append(
                &[Record::Committed {
                    block,
                    batches: Vec::new(),
                    certificate: None,
                }],
                false,
            )?;
        }
        let context = LedgerContext {
            genesis: Arc::new(derive_genesis(4)),
            data: files.clone(),
            bulk: files,
        };
        Ok(PeerServer::new(
            log.get_reader(),
            SyncServer::new(context),
            CatchUpLimits::default(),
            member_count,
            bulk_bytes_per_second,
        ))
    }

    fn build_request(height: u64) -> Request {
        Request::CatchUp(catch_up::Request::Blocks {
            first: Height(height),
            last: None,
            min_id: Default::default(),
        })
    }

    #[test]
    fn delay_only_peer_that_has_used_the_total_rate_in_consensus() -> StorageResult<()> {
        let (mut server, mut block) = (build_server(100, None)?, build_block(1));
        let reference = BatchReference {
            lane: OperatorId(0),
            digest: Default::default(),
        };
        block.batches = vec![reference; 512];
        let message = Message::Consensus(vidalia_consensus::Message {
            epoch: block.epoch,
            body: Body::Block(block.into()),
        });
        (0..1_200).for_each(|_| server.record_sent_message(OperatorId(1), &message));
        for (peer, expected_count) in [(1, 0), (2, 1)] {
            server.push_request(OperatorId(peer), false, build_request(1));
            assert_eq!(server.start_jobs(0, |_| true).len(), expected_count);
        }
        Ok(())
    }

    #[test]
    fn share_one_rate_among_all_budgets_and_keep_share_of_rebuilding_peer() -> StorageResult<()> {
        const RESPONSE_BYTES: usize = 200_000;
        let (mut server, mut served_bytes) = (build_server(100, None)?, [0; 40]);
        for now_ms in (0..60_000).step_by(5) {
            // Peer 0 rebuilds, 1 to 33 use two budgets, and the others are former operators.
            for peer in 0..40 {
                server.push_request(OperatorId(peer), peer > 33, build_request(1));
                if peer > 0 {
                    server.push_request(OperatorId(peer), peer > 33, build_request(20));
                }
            }
            for job in server.start_jobs(now_ms, |_| true) {
                let response = Response {
                    read_bytes: RESPONSE_BYTES,
                    ..job.run()?
                };
                served_bytes[usize::from(response.peer.0)] += RESPONSE_BYTES;
                server.finish_job(&response);
            }
        }
        let total_rate = served_bytes.iter().sum::<usize>() / 60;
        assert!(
            (20_000_000..21_000_000).contains(&total_rate),
            "{total_rate}"
        );
        assert!(served_bytes[0] / 60 >= 400_000, "{served_bytes:?}");
        Ok(())
    }

    #[test]
    fn serve_little_state_after_a_saturation_but_all_blocks() -> StorageResult<()> {
        const RESPONSE_BYTES: usize = 200_000;
        let (start, end) = (Height(1), Height(2));
        let item = Item::ExecutionHashes { start, end };
        // By 10 s: those of 33 rebuilding peers, and of one that catches up.
        let (mut server, mut served_bytes) = (build_server(100, None)?, [[0; 2]; 6]);
        for now_ms in (0..60_000).step_by(5) {
            if (10_000..20_000).contains(&now_ms) {
                server.record_saturation(now_ms);
                server.push_request(OperatorId(33), false, build_request(1));
            }
            for peer in (0..33).map(OperatorId) {
                let request = Request::Sync(vidalia_sync::Message::Request(item));
                server.push_request(peer, false, request);
            }
            for job in server.start_jobs(now_ms, |_| true) {
                let response = Response {
                    read_bytes: RESPONSE_BYTES,
                    ..job.run()?
                };
                let peer_index = usize::from(response.peer.0 == 33);
                served_bytes[now_ms as usize / 10_000][peer_index] += RESPONSE_BYTES;
                server.finish_job(&response);
            }
        }
        let rates = served_bytes.map(|bytes| bytes.map(|byte_count| byte_count / 10_000_000));
        assert_eq!(rates.map(|[state, _]| state), [19, 1, 3, 10, 16, 19]);
        assert!(rates[1][1] >= 17, "{rates:?}");
        Ok(())
    }

    #[test]
    fn serve_local_data_while_reads_of_the_archive_are_running() -> StorageResult<()> {
        let mut server = build_server(100, None)?;
        let segments = server.log.get_maintenance();
        segments.set_archive_store(Arc::new(MemoryArchive::default()));
        segments.move_below(Height(3))?;
        segments.archive_oldest_segment()?;
        let (start, end) = (Height(1), Height(10));
        for peer in (0..20).map(OperatorId) {
            let request = vidalia_sync::Message::Request(Item::History { start, end });
            server.push_request(peer, false, Request::Sync(request));
        }
        let mut jobs = server.start_jobs(0, |_| true);
        server.push_request(OperatorId(1), false, build_request(3));
        jobs.extend(server.start_jobs(1_000, |_| true));
        assert_eq!(
            Vec::from_iter(jobs.iter().map(|job| job.queue)),
            [Queue::Archive, Queue::Archive, Queue::Transfer]
        );
        Ok(())
    }

    #[test]
    fn serve_newest_blocks_after_one_peer_has_exhausted_the_bulk_budget() -> StorageResult<()> {
        let mut server = build_server(4, Some(1_000))?;
        server.push_request(
            OperatorId(1),
            false,
            Request::Sync(vidalia_sync::Message::ListOffers),
        );
        server.push_request(OperatorId(2), false, build_request(1));
        server.push_request(OperatorId(3), false, build_request(20));
        let mut start_jobs = |now_ms| {
            Vec::from_iter(
                server
                    .start_jobs(now_ms, |_| true)
                    .iter()
                    .map(|job| (job.queue, job.name)),
            )
        };
        assert_eq!(
            start_jobs(0),
            [
                (Queue::Verify, "serve_history"),
                (Queue::Transfer, "serve_sync")
            ]
        );
        assert_eq!(start_jobs(1_000), []);
        assert_eq!(start_jobs(5_000), [(Queue::Transfer, "serve_history")]);
        Ok(())
    }
}
