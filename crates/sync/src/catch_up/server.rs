//! Answers catch-up requests for everything that this operator has committed.

use std::{collections::BTreeMap, sync::Arc};

use vidalia_consensus::CommittedBlock;
use vidalia_storage::{LogReader, StorageResult, ignore_unreadable};
use vidalia_types::{Batch, Block, Height, Job, Queue, QuorumCertificate, RestartId};

use super::{
    limits::CatchUpLimits,
    message::{BlockPage, Message, Request},
};

/// Serves committed blocks and their batches.
pub struct CatchUpServer {
    log: LogReader,
    limits: CatchUpLimits,
    /// Commits that the log lacks. One may wait for batches that only operators hold which have
    /// not seen its certificate, so it is served too.
    unlogged: BTreeMap<Height, Arc<CommittedBlock>>,
}

impl CatchUpServer {
    pub fn new(log: LogReader, limits: CatchUpLimits) -> Self {
        Self {
            log,
            limits,
            unlogged: BTreeMap::new(),
        }
    }

    /// Serves `commit`, and the batches that it holds, until the log has it.
    pub fn record_commit(&mut self, commit: &CommittedBlock) {
        self.unlogged = (self.unlogged).split_off(&self.log.get_last_height().get_next());
        (self.unlogged).insert(commit.block.height, Arc::new(commit.clone()));
    }

    /// Returns the height of the highest block that is served.
    pub fn get_last_height(&self) -> Height {
        let unlogged_height = self.unlogged.keys().next_back().copied();
        (self.log.get_last_height()).max(unlogged_height.unwrap_or_default())
    }

    /// Returns the job that answers `request` on `queue`. Its result is the reply and the number
    /// of bytes that it read. Corrupt data counts as absent.
    pub fn build_job(
        &self,
        queue: Queue,
        request: Request,
    ) -> Job<StorageResult<(Message, usize)>> {
        let mut reader = Reader {
            log: self.log.clone(),
            limits: self.limits,
            last_height: self.get_last_height(),
            unlogged: self.unlogged.clone(),
            read_bytes: 0,
        };
        Job::new(queue, "serve_history", move || {
            let reply = match request {
                Request::Blocks {
                    first,
                    last,
                    min_id,
                } => Message::Blocks {
                    last,
                    page: Box::new(reader.read_page(first, last, min_id)?.unwrap_or_default()),
                },
                Request::Batches { height, indices } => Message::Batches {
                    height,
                    batches: reader.read_batches(height, &indices)?,
                },
            };
            Ok((reply, reader.read_bytes))
        })
    }
}

struct Reader {
    log: LogReader,
    limits: CatchUpLimits,
    unlogged: BTreeMap<Height, Arc<CommittedBlock>>,
    last_height: Height,
    read_bytes: usize,
}

impl Reader {
    fn read_block(
        &mut self,
        height: Height,
    ) -> StorageResult<Option<(Arc<Block>, Option<QuorumCertificate>)>> {
        let entry = match self.unlogged.get(&height) {
            Some(commit) => Some((commit.block.clone(), commit.certificate)),
            None => (ignore_unreadable(self.log.read_block(height))?.flatten())
                .map(|(block, certificate)| (Arc::new(block), certificate)),
        };
        if let Some((block, _)) = &entry {
            self.read_bytes += size_of::<Block>() + size_of_val(block.batches.as_slice());
        }
        Ok(entry)
    }

    /// Returns the lowest height from `first` on whose block is from `min_id` on, or ends its epoch.
    fn find_min_height(&mut self, first: Height, min_id: RestartId) -> StorageResult<Height> {
        let (mut heights, mut height) = (first.0..self.last_height.0 + 1, first.0);
        while !heights.is_empty() {
            let id = self
                .read_block(Height(height))?
                .map(|(block, _)| match block.is_final {
                    true => RestartId::from_epoch_end(block.epoch),
                    false => block.get_restart_id(),
                });
            match id.is_some_and(|id| id < min_id) {
                true => heights.start = height + 1,
                false => heights.end = height,
            }
            height = heights.start.midpoint(heights.end);
        }
        Ok(Height(heights.start))
    }

    /// Returns the height of the certified block that ends the page from `first`. It is beyond
    /// the largest page only if no block before it has a certificate.
    fn find_page_end(&mut self, first: Height, min_id: RestartId) -> StorageResult<Option<Height>> {
        let first = self.find_min_height(first, min_id)?;
        let (mut end, mut is_end_restart) = (None, false);
        for (block_count, height) in (1..).zip((first.0..=u64::MAX).map(Height)) {
            let Some((block, certificate)) = self.read_block(height)? else {
                break;
            };
            if certificate.is_some() {
                (end, is_end_restart) = (Some(height), block.round.is_restart());
            }
            // A client accepts endorsements only of the current restart, so the page continues.
            if is_end_restart {
                continue;
            }
            if block.is_final
                || (certificate.is_some() && block_count >= self.limits.min_page_blocks)
                || (end.is_some() && block_count >= self.limits.max_page_blocks)
            {
                break;
            }
        }
        Ok(end)
    }

    fn read_page(
        &mut self,
        first: Height,
        last: Option<Height>,
        min_id: RestartId,
    ) -> StorageResult<Option<BlockPage>> {
        let Some(last) =
            last.map_or_else(|| self.find_page_end(first, min_id), |last| Ok(Some(last)))?
        else {
            return Ok(None);
        };
        let mut page = BlockPage::default();
        for height in first
            .0
            .max(last.0.saturating_sub(self.limits.max_page_blocks - 1))
            ..=last.0
        {
            let Some((block, certificate)) = self.read_block(Height(height))? else {
                return Ok(None);
            };
            page.blocks.push(block);
            page.certificate = certificate;
        }
        Ok(Some(page))
    }

    fn read_batches(&mut self, height: Height, indices: &[u16]) -> StorageResult<Vec<Batch>> {
        let mut batches: Vec<Option<Batch>> = match self.unlogged.get(&height) {
            Some(commit) => (commit.batches.iter())
                .map(|batch| Some(batch.as_ref()?.get_batch().clone()))
                .collect(),
            None => {
                let batches = ignore_unreadable(self.log.read_batches(height))?.flatten();
                batches.into_iter().flatten().map(Some).collect()
            }
        };
        let sizes = batches.iter().flatten().map(|batch| batch.payload.len());
        self.read_bytes += sizes.sum::<usize>();
        let take_batch = |index: &u16| batches.get_mut(usize::from(*index))?.take();
        Ok(indices.iter().filter_map(take_batch).collect())
    }
}
