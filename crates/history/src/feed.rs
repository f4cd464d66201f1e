//! Pages of changes.

use std::collections::BTreeSet;

use vidalia_storage::LogReader;
use vidalia_types::{
    Height,
    queries::{
        Change, ChangeFilter, ChangePage, MAX_PAGE_CHANGES, PageQuery, get_cursor_height,
        get_first_cursor,
    },
};

use crate::{HistoryError, HistoryResult, block::ExecutedBlock, entry::Key, index::MAX_HEIGHTS};

/// A page ends after it has read this many bytes of the log.
const MAX_SCANNED_BYTES: usize = 32 * 1024 * 1024;
/// What a block counts toward `MAX_SCANNED_BYTES` beside its payload.
const BLOCK_OVERHEAD_BYTES: usize = 4_096;
/// A scan that stands in for the index fails after this many bytes.
const MAX_UNINDEXED_BYTES: usize = 4 * MAX_SCANNED_BYTES;

/// Returns the changes that match `filter`, from the cursor of `query` or else from height 1, up to
/// `last_height` or else the last executed block. Fails if `log` lacks a block that the page covers.
///
/// With an account and `last_height`, it returns the same page as the index, or fails.
pub fn read_changes(
    log: &LogReader,
    query: PageQuery,
    filter: ChangeFilter,
    last_height: Option<Height>,
) -> HistoryResult<ChangePage> {
    let stored = log.get_history_range();
    let end = select_end(last_height, stored.end)?;
    let mut page = start_page(query, stored.start);
    let heights = (get_cursor_height(page.next_cursor).0..end.0).map(Height);
    let blocks = heights.map(|height| ExecutedBlock::read(log, height));
    let is_match = |change: &Change| filter.is_match(change);
    if filter.account.is_some() && last_height.is_some() {
        let blocks = select_blocks(blocks, Key::from_filter(&filter));
        fill_sparse_page(&mut page, blocks, end, query, is_match)?;
    } else {
        fill_page(&mut page, blocks, query, is_match)?;
    }
    Ok(page)
}

fn count_scanned_bytes(block: &ExecutedBlock) -> usize {
    BLOCK_OVERHEAD_BYTES + block.get_payload_bytes()
}

/// Keeps those of `blocks` that the index lists for one of `keys`.
fn select_blocks(
    blocks: impl Iterator<Item = HistoryResult<ExecutedBlock>>,
    keys: Vec<Key>,
) -> impl Iterator<Item = HistoryResult<ExecutedBlock>> {
    let (keys, mut scanned_bytes) = (BTreeSet::from_iter(keys), 0);
    let mut select_block = move |block: ExecutedBlock| {
        if scanned_bytes >= MAX_UNINDEXED_BYTES {
            return Err(HistoryError::Unindexed(
                block.execution.digest.record.height,
            ));
        }
        scanned_bytes += count_scanned_bytes(&block);
        let mut has_key = false;
        block.visit_requests(|request| {
            has_key |= (request.changes.iter().flat_map(Key::iterate_filter_keys))
                .any(|key| keys.contains(&key));
        });
        Ok(has_key.then_some(block))
    };
    blocks.filter_map(move |block| block.and_then(&mut select_block).transpose())
}

/// Returns the height after `last_height`, which must be below `available_end`, or else the latter.
pub(crate) fn select_end(
    last_height: Option<Height>,
    available_end: Height,
) -> HistoryResult<Height> {
    match last_height {
        Some(height) if height >= available_end => Err(HistoryError::Behind(height)),
        Some(height) => Ok(height.get_next()),
        None => Ok(available_end),
    }
}

/// Returns the cursor at which the page of `query` starts.
pub(crate) fn get_start_cursor(query: PageQuery) -> u64 {
    query.cursor.unwrap_or(0).max(get_first_cursor(Height(1)))
}

pub(crate) fn start_page(query: PageQuery, first_height: Height) -> ChangePage {
    ChangePage {
        changes: Vec::new(),
        next_cursor: get_start_cursor(query),
        has_more: false,
        first_height,
    }
}

/// Like `fill_page`, where `blocks` omits the heights before `end` that cannot match.
pub(crate) fn fill_sparse_page(
    page: &mut ChangePage,
    blocks: impl Iterator<Item = HistoryResult<ExecutedBlock>>,
    end: Height,
    query: PageQuery,
    is_match: impl Fn(&Change) -> bool,
) -> HistoryResult<()> {
    let mut block_count = 0;
    let blocks = blocks.take(MAX_HEIGHTS).inspect(|_| block_count += 1);
    fill_page(page, blocks, query, is_match)?;
    page.has_more |= block_count == MAX_HEIGHTS;
    if !page.has_more {
        page.next_cursor = page.next_cursor.max(get_first_cursor(end));
    }
    Ok(())
}

/// Adds the matching changes of the ascending `blocks`, and sets `has_more` if a limit ends the page.
fn fill_page(
    page: &mut ChangePage,
    blocks: impl Iterator<Item = HistoryResult<ExecutedBlock>>,
    query: PageQuery,
    is_match: impl Fn(&Change) -> bool,
) -> HistoryResult<()> {
    let (limit, mut scanned_bytes) = (query.get_limit(MAX_PAGE_CHANGES), 0);
    for block in blocks {
        let block = block?;
        let height = block.execution.digest.record.height;
        block.collect_changes(page.next_cursor, limit, &is_match, &mut page.changes);
        scanned_bytes += count_scanned_bytes(&block);
        let last_of_full_page = page.changes.get(limit - 1);
        page.next_cursor = last_of_full_page
            .map_or(get_first_cursor(height.get_next()), |change| {
                change.cursor + 1
            });
        if last_of_full_page.is_some() || scanned_bytes >= MAX_SCANNED_BYTES {
            page.has_more = true;
            break;
        }
    }
    Ok(())
}
