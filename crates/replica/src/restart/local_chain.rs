//! The committed blocks of one log, followed by certified blocks that it has not committed.

use std::sync::Arc;

use vidalia_consensus::VotedBlock;
use vidalia_ledger::{Ledger, LedgerContext, discard_snapshot, read_manifests};
use vidalia_storage::{LogReader, Recovered, StorageError, StorageResult, ignore_corruption};
use vidalia_types::{
    Batch, Block, BlockHash, ByteString, Height, ParsedBatch, Period, QuorumCertificate,
    RegistryId, RestartDocument, Round, decode, encode,
    limits::{MAX_BACKLOG_PERIODS, MAX_EXPIRY_MS},
};

use super::{
    error::{RestartError, RestartResult},
    files::{BlockSummary, RestartFile, TimeReset},
};
use crate::executor::read_complete_block;

pub(super) struct LocalChain {
    registry_id: RegistryId,
    log: LogReader,
    pub committed: BlockSummary,
    /// Consecutive from `committed`. The last one is final only if `certificate` commits it.
    pub uncommitted: Vec<VotedBlock>,
    /// Names the last of `uncommitted`. Its votes are not verified.
    pub certificate: QuorumCertificate,
}

fn build_loss_error(height: Height) -> StorageError {
    StorageError::from_corruption(
        "the log",
        format_args!("it has lost the block at height {height}"),
    )
}

/// Discards the snapshots of the blocks that `document` abandons. One that does not load now, and so
/// is no part of the `LocalChain`, would load once a rebuild has repaired its terms.
pub(super) fn discard_abandoned_snapshots(
    context: &LedgerContext,
    document: &RestartDocument,
) -> RestartResult<()> {
    for manifest in read_manifests(context)? {
        let block = BlockSummary::from(&manifest.position);
        if block.height > document.base_height && block.get_restart_id() < document.get_id() {
            discard_snapshot(&*context.data, block.height.0)?;
        }
    }
    Ok(())
}

impl LocalChain {
    /// Ends the chain where a started operator continues: at the last block of `log`, or at a later
    /// snapshot that loads. A state sync or a copy of a running operator leaves such a snapshot.
    pub fn read(context: &LedgerContext, log: LogReader) -> RestartResult<Self> {
        let mut chain = Self {
            registry_id: context.genesis.compute_registry_id(),
            log,
            committed: BlockSummary::default(),
            uncommitted: Vec::new(),
            certificate: QuorumCertificate::default(),
        };
        let height = chain.log.get_last_height();
        if (read_manifests(context)?.iter()).any(|manifest| manifest.summary.height > height)
            && let Some(position) = Ledger::load(context)?.map(|ledger| ledger.get_position())
            && position.height > height
        {
            chain.committed = BlockSummary::from(&position);
        } else if height > Height(0) {
            let (block, _) =
                (chain.log.read_block(height)?).ok_or_else(|| build_loss_error(height))?;
            chain.committed = BlockSummary::new(&chain.registry_id, &block);
        }
        Ok(chain)
    }

    /// Checks that a started operator reaches `committed` without its peers. Otherwise it could
    /// supply neither that block nor its state to them.
    pub fn check_state(&self, context: &LedgerContext) -> RestartResult<()> {
        let height = self.committed.height;
        if height == Height(0) {
            return Ok(());
        }
        let ledger = Ledger::load(context)?.ok_or(RestartError::MissingState { height })?;
        for missing_height in (ledger.get_summary().height.0 + 1..=height.0).map(Height) {
            read_complete_block(&self.log, &self.registry_id, missing_height)?.ok_or(
                RestartError::MissingBlock {
                    height,
                    missing_height,
                },
            )?;
        }
        Ok(())
    }

    pub fn get_last_block(&self) -> BlockSummary {
        (self.uncommitted.last()).map_or(self.committed, |(block, _)| {
            let summary = BlockSummary::new(&self.registry_id, block);
            let Round { view, index } = self.certificate.data.parent_round;
            match block.is_final {
                true => BlockSummary {
                    epoch: block.epoch,
                    view,
                    index,
                    awaits_handover: true,
                    ..summary
                },
                false => summary,
            }
        })
    }

    pub fn find_block(&self, height: Height) -> StorageResult<Option<BlockSummary>> {
        let summarize_block = |block: &Block| BlockSummary::new(&self.registry_id, block);
        if let Some((block, _)) = self
            .uncommitted
            .iter()
            .find(|(block, _)| block.height == height)
        {
            return Ok(Some(summarize_block(block)));
        }
        if height == self.committed.height {
            return Ok(Some(self.committed));
        }
        let stored = ignore_corruption(self.log.read_block(height))?.flatten();
        Ok(stored.map(|(block, _)| summarize_block(&block)))
    }

    /// Returns the hash of the block at `height`, which its child also names. `None` means that a
    /// state sync has skipped both; damage to the log is an error.
    pub fn find_block_hash(&self, height: Height) -> StorageResult<Option<BlockHash>> {
        if height == Height(0) {
            return Ok(None);
        }
        if let Some(block) = self.find_block(height)? {
            return Ok(Some(block.hash));
        }
        match self.log.read_block(height.get_next())? {
            Some((child, _)) => Ok(Some(child.parent.data.block_hash)),
            None if self.log.has_damage() => Err(build_loss_error(height)),
            None => Ok(None),
        }
    }

    /// Adds those of `blocks` that lead from `committed` to the block of `certificate`, or to the
    /// parent of a final block that it does not commit. It adds none unless the path is complete.
    fn add_ancestry(&mut self, blocks: &[VotedBlock], mut certificate: QuorumCertificate) {
        let (mut ancestry, mut hash) = (Vec::new(), certificate.data.block_hash);
        for entry @ (block, _) in blocks.iter().rev() {
            if hash != self.committed.hash && block.compute_hash(&self.registry_id) == hash {
                ancestry.push(entry.clone());
                if block.is_final
                    && (ancestry.len() > 1 || certificate.get_committed_hash() != Some(hash))
                {
                    (ancestry, certificate) = (Vec::new(), block.parent);
                }
                hash = block.parent.data.block_hash;
            }
        }
        if hash == self.committed.hash {
            ancestry.reverse();
            (self.uncommitted, self.certificate) = (ancestry, certificate);
        }
    }

    /// Adds the blocks up to the operator's lock.
    pub fn add_voted_blocks(&mut self, recovered: &Recovered) {
        self.add_ancestry(&recovered.voted, recovered.safety.unwrap_or_default().lock);
    }

    /// Adds the blocks of `file`, and returns whether the chain then ends at its base.
    pub fn try_extend_to_base(&mut self, file: &RestartFile) -> RestartResult<bool> {
        if !file.uncommitted_blocks.0.is_empty() {
            let (blocks, certificate) = (self.decode_blocks(&file.uncommitted_blocks.0))
                .filter(|(_, certificate)| certificate.data.block_hash == file.document.base_hash)
                .ok_or(RestartError::InvalidBlocks)?;
            self.add_ancestry(&blocks, certificate);
        }
        let (last, document) = (self.get_last_block(), &file.document);
        Ok((last.height, last.hash, last.awaits_handover)
            == (
                document.base_height,
                document.base_hash,
                document.is_base_final,
            ))
    }

    pub fn encode_blocks(&self) -> ByteString {
        if self.uncommitted.is_empty() {
            return ByteString::default();
        }
        let blocks = (self.uncommitted.iter()).map(|(block, batches)| {
            (
                block,
                Vec::from_iter(batches.iter().map(|batch| batch.get_batch())),
            )
        });
        ByteString(encode(&(Vec::from_iter(blocks), self.certificate)))
    }

    fn decode_blocks(&self, bytes: &[u8]) -> Option<(Vec<VotedBlock>, QuorumCertificate)> {
        let (blocks, certificate): (Vec<(Block, Vec<Batch>)>, _) = decode(bytes).ok()?;
        let parse_block = |(block, batches): (Block, Vec<Batch>)| {
            let parse_batch = |batch| {
                ParsedBatch::parse(&self.registry_id, batch)
                    .ok()
                    .map(Arc::new)
            };
            let batches: Vec<_> = batches
                .into_iter()
                .map(parse_batch)
                .collect::<Option<_>>()?;
            let digests = block.batches.iter().map(|reference| reference.digest);
            (digests.eq(batches.iter().map(|batch| batch.get_digest())))
                .then(|| (Arc::new(block), batches))
        };
        Some((
            blocks.into_iter().map(parse_block).collect::<Option<_>>()?,
            certificate,
        ))
    }

    /// Returns the timestamp of the block at `height`, which may be pruned.
    fn find_timestamp_ms(&self, height: Height) -> StorageResult<Option<u64>> {
        Ok(match self.find_block(height)? {
            Some(block) => Some(block.timestamp_ms),
            None if height == Height(0) => Some(0),
            None => (ignore_corruption(self.log.read_block_leaf(height))?.flatten())
                .map(|leaf| leaf.record.timestamp_ms),
        })
    }

    /// Returns the reset for a chain that has jumped over `now_ms`. There is none if the block records
    /// lack the jump, or if no unsigned period remains before the signed ones.
    pub fn find_time_reset(&self, now_ms: u64) -> StorageResult<Option<TimeReset>> {
        let BlockSummary {
            mut height,
            mut timestamp_ms,
            ..
        } = self.get_last_block();
        let mut first_future_ms = None;
        while timestamp_ms > now_ms {
            first_future_ms = Some(timestamp_ms.min(first_future_ms.unwrap_or(u64::MAX)));
            height = Height(height.0 - 1);
            let Some(parent_ms) = self.find_timestamp_ms(height)? else {
                return Ok(None);
            };
            timestamp_ms = parent_ms;
        }
        let min_timestamp_ms = timestamp_ms + MAX_EXPIRY_MS;
        let reset = first_future_ms.map(|future_ms| TimeReset {
            min_timestamp_ms,
            timestamp_ms: min_timestamp_ms.max(now_ms),
            first_period: Period(
                Period::from_timestamp(future_ms)
                    .0
                    .saturating_sub(MAX_BACKLOG_PERIODS),
            ),
        });
        Ok(reset.filter(|reset| Period::from_timestamp(reset.timestamp_ms) < reset.first_period))
    }
}
