//! Answers peers' requests for history and state, within budgets that keep checkpoints on time.
//!
//! A live operator may need the newest blocks for its next share, so requests for those have a
//! budget of their own and normal priority. Everything else shares one budget at low priority.

use vidalia_storage::{LogReader, StorageResult};
use vidalia_sync::{ServingQueue, SyncServer};
use vidalia_types::{Job, OperatorId, Queue};

use crate::{Message, catch_up};

/// Number of newest committed blocks that are served at normal priority.
const RECENT_BLOCK_COUNT: u64 = 16;
/// The default rate at which the whole committee serves. It fills the links of ten clients.
const COMMITTEE_BYTES_PER_SECOND: u64 = 2_000_000_000;
const MAX_DEFAULT_BYTES_PER_SECOND: u64 = 100_000_000;

#[derive(PartialEq)]
pub(crate) enum Request {
    CatchUp(catch_up::Request),
    Sync(vidalia_sync::Message),
}

/// The result of a serving job.
pub(crate) struct Response {
    pub peer: OperatorId,
    pub message: Option<Message>,
    read_bytes: usize,
    queue: Queue,
}

pub(crate) struct PeerServer {
    log: LogReader,
    pub sync: SyncServer,
    recent: ServingQueue<Request>,
    bulk: ServingQueue<Request>,
}

impl PeerServer {
    /// Returns a server for a committee of about `member_count`, which sets the default rates.
    pub fn new(
        log: LogReader,
        mut sync: SyncServer,
        member_count: usize,
        bulk_bytes_per_second: Option<u64>,
    ) -> Self {
        let default_rate = (COMMITTEE_BYTES_PER_SECOND / member_count.max(1) as u64)
            .min(MAX_DEFAULT_BYTES_PER_SECOND);
        sync.set_log(log.clone());
        Self {
            log,
            sync,
            recent: ServingQueue::new(default_rate),
            bulk: ServingQueue::new(bulk_bytes_per_second.unwrap_or(default_rate)),
        }
    }

    fn get_requests(&mut self, queue: Queue) -> &mut ServingQueue<Request> {
        match queue {
            Queue::Verify => &mut self.recent,
            _ => &mut self.bulk,
        }
    }

    pub fn push_request(&mut self, from: OperatorId, request: Request) {
        let is_recent = matches!(&request, Request::CatchUp(request)
            if self.log.get_last_height().0.saturating_sub(request.get_height().0) < RECENT_BLOCK_COUNT);
        let queue = if is_recent {
            Queue::Verify
        } else {
            Queue::Transfer
        };
        self.get_requests(queue).push_request(from, request);
    }

    /// Returns the jobs of the requests that the budgets allow at `now_ms`.
    pub fn start_jobs(&mut self, now_ms: u64) -> Vec<Job<StorageResult<Response>>> {
        self.sync.close_idle_snapshots(now_ms);
        let mut jobs = Vec::new();
        for queue in [Queue::Verify, Queue::Transfer] {
            while let Some((peer, request)) = self.get_requests(queue).try_start_request(now_ms) {
                let build_response = move |message, read_bytes| Response {
                    peer,
                    message,
                    read_bytes,
                    queue,
                };
                jobs.push(match request {
                    Request::CatchUp(request) => {
                        let log = self.log.clone();
                        Job::new(queue, "serve_history", move || {
                            let reply = catch_up::build_reply(&log, &request)?;
                            Ok(build_response(
                                reply.message.map(Message::CatchUp),
                                reply.read_bytes,
                            ))
                        })
                    }
                    Request::Sync(request) => {
                        self.sync
                            .build_job(now_ms, request)
                            .map(move |(reply, read_bytes)| {
                                Ok(build_response(Some(Message::Sync(reply)), read_bytes))
                            })
                    }
                });
            }
        }
        jobs
    }

    pub fn finish_job(&mut self, response: &Response) {
        self.get_requests(response.queue)
            .finish_request(response.peer, response.read_bytes);
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use vidalia_governance::testing::derive_genesis;
    use vidalia_ledger::LedgerContext;
    use vidalia_storage::{BlockLog, MemoryFileSystem, Record};
    use vidalia_types::{Height, RegistryId};

    use super::*;
    use crate::catch_up::assembler::tests::build_commit;

    #[test]
    fn serve_newest_blocks_after_one_peer_has_exhausted_the_bulk_budget() -> StorageResult<()> {
        let files = Arc::new(MemoryFileSystem::new());
        let (mut log, _) = BlockLog::open(files.clone(), files.clone(), RegistryId::default())?;
        for height in 1..=20 {
            let mut block = build_commit(height).block;
            Arc::make_mut(&mut block).batches.clear();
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
        let mut server =
            PeerServer::new(log.get_reader(), SyncServer::new(context), 4, Some(1_000));
        let build_request = |height| Request::CatchUp(catch_up::Request::Blocks(Height(height)));
        server.push_request(
            OperatorId(1),
            Request::Sync(vidalia_sync::Message::ListOffers),
        );
        server.push_request(OperatorId(2), build_request(1));
        server.push_request(OperatorId(3), build_request(20));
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
