//! Pages of history: how a server reads them and how a client verifies them.

use std::{ops::Range, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use vidalia_storage::{LogReader, Record, StorageResult};
use vidalia_types::{
    Batch, Block, BlockHash, Checkpoint, ExecutionRecord, Hash, Height, ParsedBatch, Period,
    QuorumCertificate, RegistryId, decode, encode, hash_value, limits::MAX_BACKLOG_PERIODS,
};

use crate::offers::CheckpointVerifier;

/// Most blocks in a page.
pub(crate) const MAX_PAGE_BLOCKS: u64 = 256;
/// Largest page, unless it has only one block.
const MAX_PAGE_BYTES: usize = 4 << 20;

/// Everything that history holds about one height.
#[derive(BorshSerialize, BorshDeserialize)]
struct HistoryEntry {
    block: Block,
    batches: Vec<Batch>,
    execution: ExecutionRecord,
    /// Those that sign the state after `block`.
    checkpoints: Vec<Checkpoint>,
}

fn iterate_descending(heights: &Range<Height>) -> impl Iterator<Item = Height> {
    let heights = (heights.start.0..heights.end.0).rev().map(Height);
    heights.take(MAX_PAGE_BLOCKS as usize)
}

/// Returns the periods that may have a checkpoint of the state between `block` and its child.
fn get_sealed_periods(block: &Block, child_timestamp_ms: u64) -> Range<u64> {
    let end = Period::from_timestamp(child_timestamp_ms).0;
    let start = Period::from_timestamp(block.timestamp_ms).0;
    start.max(end.saturating_sub(MAX_BACKLOG_PERIODS))..end
}

fn read_entry(log: &LogReader, height: Height) -> StorageResult<Option<HistoryEntry>> {
    let (Some((block, _)), Some((child, _)), Some(execution), Some(batches)) = (
        log.read_block(height)?,
        log.read_block(height.get_next())?,
        log.read_execution(height)?,
        log.read_batches(height)?,
    ) else {
        return Ok(None);
    };
    let periods = get_sealed_periods(&block, child.timestamp_ms);
    let checkpoints = periods.filter_map(|period| log.read_checkpoint(Period(period)).transpose());
    Ok(Some(HistoryEntry {
        checkpoints: checkpoints.collect::<StorageResult<_>>()?,
        block,
        batches,
        execution,
    }))
}

/// Returns an encoded page with the highest of `heights`, or `None` if `log` lacks the last one.
pub(crate) fn read_page(log: &LogReader, heights: Range<Height>) -> StorageResult<Option<Vec<u8>>> {
    let mut entries = Vec::new();
    let mut byte_count = 0;
    for height in iterate_descending(&heights) {
        let Some(entry) = read_entry(log, height)? else {
            break;
        };
        byte_count += borsh::object_length(&entry).unwrap_or(MAX_PAGE_BYTES);
        if byte_count > MAX_PAGE_BYTES && !entries.is_empty() {
            break;
        }
        entries.push(entry);
    }
    Ok((!entries.is_empty()).then(|| encode(&entries)))
}

fn hash_executions(descending: &[&ExecutionRecord]) -> Hash {
    hash_value("vidalia/executions/v1", descending)
}

/// Returns the hash of the execution records of `heights`, or `None` if `log` lacks one. Adds the
/// length of each record that it reads to `read_bytes`.
pub(crate) fn read_executions_hash(
    log: &LogReader,
    heights: Range<Height>,
    read_bytes: &mut usize,
) -> StorageResult<Option<Hash>> {
    let mut records = Vec::new();
    for height in iterate_descending(&heights) {
        let Some(record) = log.read_execution(height)? else {
            return Ok(None);
        };
        *read_bytes += borsh::object_length(&record).unwrap_or(MAX_PAGE_BYTES);
        records.push(record);
    }
    Ok(Some(hash_executions(&Vec::from_iter(&records))))
}

/// What a trusted block says about the history below it.
#[derive(Clone)]
pub(crate) struct Anchor {
    pub(crate) height: Height,
    timestamp_ms: u64,
    parent: Arc<QuorumCertificate>,
}

impl Anchor {
    pub(crate) fn from_block(block: &Block) -> Self {
        Self {
            height: block.height,
            timestamp_ms: block.timestamp_ms,
            parent: Arc::new(block.parent),
        }
    }
}

/// A page whose blocks, batches and checkpoints are authentic.
pub(crate) struct Page {
    pub(crate) heights: Range<Height>,
    /// The anchor for the next lower page.
    pub(crate) anchor: Anchor,
    /// By descending height.
    pub(crate) records: Vec<Record>,
    /// The hash chain does not cover the execution records, so peers must confirm this hash.
    pub(crate) executions_hash: Hash,
    pub(crate) byte_count: usize,
}

/// Returns the page in `bytes` if it continues the hash chain from `anchor`, within `heights`.
pub(crate) fn verify_page(
    registry_id: &RegistryId,
    verifier: &CheckpointVerifier,
    (heights, mut anchor): (Range<Height>, Anchor),
    bytes: &[u8],
) -> Option<Page> {
    let entries: Vec<HistoryEntry> = decode(bytes).ok()?;
    if !(1..=heights.end.0 - heights.start.0).contains(&(entries.len() as u64)) {
        return None;
    }
    let executions = Vec::from_iter(entries.iter().map(|entry| &entry.execution));
    let executions_hash = hash_executions(&executions);
    let mut records = Vec::new();
    // The certificate that commits a block is the parent certificate of its grandchild.
    let mut certificate = None;
    for entry in entries {
        let block_hash = entry.block.compute_hash(registry_id);
        if block_hash != anchor.parent.data.block_hash
            || !verify_checkpoints(verifier, &entry, &anchor)
        {
            return None;
        }
        let batches = parse_batches(registry_id, &entry.block, entry.batches)?;
        let child_certificate = certificate.replace(*anchor.parent);
        anchor = Anchor::from_block(&entry.block);
        records.extend(entry.checkpoints.into_iter().map(Record::Checkpoint));
        records.push(Record::Executed(entry.execution));
        records.push(Record::Committed {
            block: Arc::new(entry.block),
            batches,
            certificate: child_certificate
                .filter(|certificate| is_commit_of(certificate, block_hash)),
        });
    }
    Some(Page {
        heights: anchor.height..heights.end,
        anchor,
        records,
        executions_hash,
        byte_count: bytes.len(),
    })
}

fn is_commit_of(certificate: &QuorumCertificate, block_hash: BlockHash) -> bool {
    certificate.get_committed_hash() == Some(block_hash)
}

fn verify_checkpoints(verifier: &CheckpointVerifier, entry: &HistoryEntry, child: &Anchor) -> bool {
    let periods = get_sealed_periods(&entry.block, child.timestamp_ms);
    (entry.checkpoints).is_sorted_by(|first, second| first.period < second.period)
        && entry.checkpoints.iter().all(|checkpoint| {
            periods.contains(&checkpoint.period.0) && verifier.verify_checkpoint(checkpoint)
        })
}

fn parse_batches(
    registry_id: &RegistryId,
    block: &Block,
    batches: Vec<Batch>,
) -> Option<Vec<Arc<ParsedBatch>>> {
    let parse_batch = |batch| ParsedBatch::parse(registry_id, batch).ok().map(Arc::new);
    let batches: Vec<_> = batches
        .into_iter()
        .map(parse_batch)
        .collect::<Option<_>>()?;
    let digests = batches.iter().map(|batch| batch.get_digest());
    (digests.eq(block.batches.iter().map(|reference| reference.digest))).then_some(batches)
}
