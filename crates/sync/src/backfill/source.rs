//! The responses to a backfill: how a server reads them and how a client decodes them.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use vidalia_storage::{LogReader, StorageResult, ignore_unreadable};
use vidalia_types::{
    Batch, Block, ExecutionRecord, Hash, Height, Period, decode, encode, hash_value,
    is_frontier_height,
};

use super::blocks_tree::{compute_frontier, read_intact_execution};

/// Most blocks, hashes or checkpoints in a response.
pub(super) const MAX_LIST_LENGTH: usize = 256;
/// A page is full at this size, and below it takes a further block of any size.
pub(super) const MIN_PAGE_BYTES: usize = 1 << 20;
/// The size up to which a full page takes further blocks.
pub(super) const MAX_PAGE_BYTES: usize = 4 << 20;

/// Most signed periods that one `read_retained_periods` lists, and the bytes charged for each.
const MAX_LISTED_PERIODS: usize = 8_192;
const LISTED_PERIOD_BYTES: usize = 16;

/// One height of a page.
#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct HistoryEntry {
    pub(super) block: Block,
    pub(super) batches: Vec<Batch>,
    pub(super) execution: ExecutionRecord,
}

/// Returns the list in `bytes`, unless it is malformed or longer than `MAX_LIST_LENGTH`.
pub(crate) fn decode_list<T: BorshDeserialize>(bytes: &[u8]) -> Option<Vec<T>> {
    let length = u32::from_le_bytes(*bytes.first_chunk()?) as usize;
    (length <= MAX_LIST_LENGTH).then(|| decode(bytes).ok())?
}

fn iterate_descending(heights: &Range<Height>) -> impl Iterator<Item = Height> {
    let heights = (heights.start.0..heights.end.0).rev().map(Height);
    heights.take(MAX_LIST_LENGTH)
}

fn read_entry(log: &LogReader, height: Height) -> StorageResult<Option<HistoryEntry>> {
    let (Some((block, _)), Some(execution), Some(batches)) = (
        log.read_block(height)?,
        log.read_execution(height)?,
        log.read_batches(height)?,
    ) else {
        return Ok(None);
    };
    Ok(Some(HistoryEntry {
        block,
        batches,
        execution,
    }))
}

/// Returns an encoded page with the highest of `heights`, or `None` if `log` lacks the last one.
pub(crate) fn read_page(
    log: &LogReader,
    heights: Range<Height>,
    byte_limit: Option<u32>,
) -> StorageResult<Option<Vec<u8>>> {
    let (mut entries, mut byte_count) = (Vec::new(), 0);
    for height in iterate_descending(&heights) {
        let Some(entry) = ignore_unreadable(read_entry(log, height))?.flatten() else {
            break;
        };
        let is_full = byte_count >= MIN_PAGE_BYTES;
        byte_count += borsh::object_length(&entry).unwrap_or(MAX_PAGE_BYTES);
        if is_full && byte_count > MAX_PAGE_BYTES {
            break;
        }
        entries.push(entry);
        if byte_limit.is_some_and(|limit| byte_count >= limit as usize) {
            break;
        }
    }
    let Some(lowest) = entries.last_mut() else {
        return Ok(None);
    };
    let frontier = compute_frontier(log, lowest.block.height)?;
    lowest.execution.frontier = frontier.map(|frontier| frontier.get_roots().to_vec());
    Ok(Some(encode(&entries)))
}

/// Returns the hash of `execution` as a log stores it, without a frontier that only a page has.
pub(super) fn hash_execution(execution: &ExecutionRecord) -> Hash {
    let ExecutionRecord {
        digest,
        outcomes,
        details,
        frontier,
    } = execution;
    let frontier = frontier
        .as_ref()
        .filter(|_| is_frontier_height(digest.record.height));
    hash_value(
        "vidalia/execution/v1",
        &(
            digest,
            outcomes,
            details,
            frontier.map_or(&[][..], Vec::as_slice),
        ),
    )
}

/// Returns the lowest height from which `log` has no gap before `end`.
fn find_history_start(log: &LogReader, end: Height) -> Height {
    let gap = log.list_gaps().into_iter().rfind(|gap| gap.start < end);
    gap.map_or(Height(1), |gap| gap.end)
}

/// Returns `find_history_start` as an encoded list, unless `log` is empty. Blocks after the last
/// one count as stored, because catch-up fetches them.
pub(crate) fn read_history_start(log: &LogReader, end: Height) -> Option<Vec<u8>> {
    (log.get_last_height() > Height(0)).then(|| encode(&vec![find_history_start(log, end)]))
}

/// Returns the response for `Item::HistoryEnd(end)`.
pub(crate) fn read_history_end(log: &LogReader, end: Height) -> Vec<u8> {
    let end = end.min(log.get_executed_height().get_next());
    let gap = (log.list_gaps().into_iter()).find(|gap| gap.start < end && end <= gap.end);
    encode(&vec![gap.map_or(end, |gap| gap.start)])
}

/// Returns the response for `Item::RetainedHeights(end)`. It fails while the archive is unavailable.
pub(crate) fn read_retained_heights(
    log: &LogReader,
    end: Height,
) -> StorageResult<Option<Vec<u8>>> {
    let start = find_history_start(log, end);
    log.probe_archive(start..end)?;
    let is_retained =
        log.get_executed_height().get_next() >= end && log.read_block(start)?.is_some();
    Ok(is_retained.then(|| encode(&vec![start])))
}

/// Returns the response for `Item::RetainedPeriods(end)`, and adds its cost to `read_bytes`.
pub(crate) fn read_retained_periods(
    log: &LogReader,
    end: Period,
    read_bytes: &mut usize,
) -> StorageResult<Option<Vec<u8>>> {
    let signed = log.list_signed_periods(Period(0)..end, MAX_LISTED_PERIODS)?;
    *read_bytes += signed.len() * LISTED_PERIOD_BYTES;
    let consecutive = (signed.into_iter().zip((0..end.0).rev()))
        .map_while(|(period, expected)| (period.0 == expected).then_some(period));
    let start = log.skip_signed_periods(Period(0)..consecutive.last().unwrap_or(end));
    Ok(Some(encode(&vec![start])))
}

/// Returns the encoded hashes of the execution records of the highest `heights`, descending to the
/// first gap of `log`. Adds the length of each record that it reads to `read_bytes`.
pub(crate) fn read_execution_hashes(
    log: &LogReader,
    mut heights: Range<Height>,
    read_bytes: &mut usize,
) -> StorageResult<Option<Vec<u8>>> {
    heights.start = heights.start.max(find_history_start(log, heights.end));
    let mut hashes = Vec::new();
    for height in iterate_descending(&heights) {
        let Some(execution) = read_intact_execution(log, height)? else {
            break;
        };
        *read_bytes += borsh::object_length(&execution).unwrap_or(MAX_PAGE_BYTES);
        hashes.push(hash_execution(&execution));
    }
    Ok(Some(encode(&hashes)))
}

/// Returns the encoded checkpoints of the highest of `periods` that have one, in descending order.
/// Fails if the archive is unavailable, because a shorter list would deny the omitted periods.
pub(crate) fn read_checkpoints(
    log: &LogReader,
    periods: Range<Period>,
) -> StorageResult<Option<Vec<u8>>> {
    let mut checkpoints = Vec::new();
    for period in log.list_signed_periods(periods, MAX_LIST_LENGTH)? {
        match log.read_checkpoint(period) {
            Err(error) if error.is_corruption() => {}
            result => checkpoints.extend(result?),
        }
    }
    Ok(Some(encode(&checkpoints)))
}
