//! Answers peers' requests for history and state, within budgets that keep checkpoints on time.
//!
//! A live operator may need the newest blocks for its next share, so requests for those have a
//! budget of their own and normal priority. Everything else has low priority, and former operators
//! cannot use the budgets of current ones.

use std::collections::BTreeMap;

use vidalia_peers::RateLimiter;
use vidalia_storage::{LogReader, StorageResult};
use vidalia_sync::{
    ServingQueue, SyncServer,
    catch_up::{self, CatchUpLimits, CatchUpServer},
};
use vidalia_types::{Job, OperatorId, Queue};

use crate::Message;

/// Number of newest committed blocks that are served at normal priority.
const RECENT_BLOCK_COUNT: u64 = 16;
/// The default rate at which the whole committee serves. It fills the links of ten clients.
const COMMITTEE_BYTES_PER_SECOND: u64 = 2_000_000_000;
const MAX_DEFAULT_BYTES_PER_SECOND: u64 = 100_000_000;
/// Former operators together get the rate of old blocks and state, divided by this.
const FORMER_RATE_DIVISOR: u64 = 4;
/// Rate at which a former operator is told the committed height.
const HEIGHT_REPORTS_PER_SECOND: u64 = 2;
/// Exceeds the encoded size of every honest request, and bounds the memory of the queues.
const MAX_REQUEST_BYTES: usize = 4_096;

#[derive(PartialEq, borsh::BorshSerialize)]
pub(crate) enum Request {
    CatchUp(catch_up::Request),
    Sync(vidalia_sync::Message),
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Budget {
    Recent,
    Bulk,
    Former,
}

/// The result of a serving job.
pub(crate) struct Response {
    pub peer: OperatorId,
    pub message: Message,
    read_bytes: usize,
    budget: Budget,
}

pub(crate) struct PeerServer {
    pub catch_up: CatchUpServer,
    pub sync: SyncServer,
    queues: BTreeMap<Budget, ServingQueue<Request>>,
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
            (Budget::Former, bulk_rate.div_ceil(FORMER_RATE_DIVISOR)),
        ];
        sync.set_log(log.clone());
        Self {
            catch_up: CatchUpServer::new(log, limits),
            sync,
            queues: rates
                .map(|(budget, rate)| (budget, ServingQueue::new(rate)))
                .into(),
            height_reports: RateLimiter::new(HEIGHT_REPORTS_PER_SECOND, 1),
        }
    }

    pub fn push_request(&mut self, from: OperatorId, is_former: bool, request: Request) {
        let last_height = self.catch_up.get_last_height();
        let budget = match &request {
            _ if is_former => Budget::Former,
            Request::CatchUp(
                catch_up::Request::Blocks { first: height, .. }
                | catch_up::Request::Batches { height, .. },
            ) if last_height.0.saturating_sub(height.0) < RECENT_BLOCK_COUNT => Budget::Recent,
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

    /// Returns the jobs of the requests that the budgets allow at `now_ms`.
    pub fn start_jobs(&mut self, now_ms: u64) -> Vec<Job<StorageResult<Response>>> {
        self.sync.close_idle_snapshots(now_ms);
        let mut jobs = Vec::new();
        for (&budget, requests) in &mut self.queues {
            let queue = match budget {
                Budget::Recent => Queue::Verify,
                Budget::Bulk | Budget::Former => Queue::Transfer,
            };
            while let Some((peer, request)) = requests.try_start_request(now_ms) {
                let job = match request {
                    Request::CatchUp(request) => {
                        (self.catch_up.build_job(queue, request)).map(|result| {
                            result.map(|(reply, bytes)| (Message::CatchUp(reply), bytes))
                        })
                    }
                    Request::Sync(request) => (self.sync.build_job(now_ms, request))
                        .map(|(reply, bytes)| Ok((Message::Sync(reply), bytes))),
                };
                jobs.push(job.map(move |result| {
                    result.map(|(message, read_bytes)| Response {
                        peer,
                        message,
                        read_bytes,
                        budget,
                    })
                }));
            }
        }
        jobs
    }

    pub fn finish_job(&mut self, response: &Response) {
        (self.queues.entry(response.budget))
            .and_modify(|requests| requests.finish_request(response.peer, response.read_bytes));
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use vidalia_governance::testing::derive_genesis;
    use vidalia_ledger::LedgerContext;
    use vidalia_storage::{BlockLog, MemoryFileSystem, Record};
    use vidalia_types::{Block, Height, RegistryId};

    use super::*;

    #[test]
    fn serve_newest_blocks_after_one_peer_has_exhausted_the_bulk_budget() -> StorageResult<()> {
        let files = Arc::new(MemoryFileSystem::new());
        let (mut log, _) = BlockLog::open(files.clone(), files.clone(), RegistryId::default())?;
        for height in 1..=20 {
            let block = Arc::new(Block {
                epoch: Default::default(),
                round: Default::default(),
                height: Height(height),
                timestamp_ms: height,
                proposer: OperatorId(0),
                parent: Default::default(),
                is_final: false,
                batches: Vec::new(),
            });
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
        let mut server = PeerServer::new(
            log.get_reader(),
            SyncServer::new(context),
            CatchUpLimits::default(),
            4,
            Some(1_000),
        );
        let build_request = |height| {
            Request::CatchUp(catch_up::Request::Blocks {
                first: Height(height),
                last: None,
            })
        };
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
                    .start_jobs(now_ms)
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
