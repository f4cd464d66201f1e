//! Pages of changes.

use vidalia_storage::LogReader;
use vidalia_types::{
    Height,
    queries::{
        Change, ChangeFilter, ChangePage, MAX_PAGE_CHANGES, PageQuery, get_cursor_height,
        get_first_cursor,
    },
};

use crate::{HistoryError, HistoryResult, block::ExecutedBlock};

/// A page ends after it has read this many bytes of the log.
const MAX_SCANNED_BYTES: usize = 32 * 1024 * 1024;
/// What a block counts toward `MAX_SCANNED_BYTES` beside its payload.
const BLOCK_OVERHEAD_BYTES: usize = 4_096;

/// Returns the changes that match `filter`, from the cursor of `query` or else from height 1, up to
/// `last_height` or else the last executed block. Fails if `log` lacks a block that the page covers.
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
    fill_page(&mut page, log, heights, query, |change| {
        filter.is_match(change)
    })?;
    Ok(page)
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

/// Adds the matching changes of the blocks at the ascending `heights`, and sets `has_more` if a
/// limit ends the page.
pub(crate) fn fill_page(
    page: &mut ChangePage,
    log: &LogReader,
    heights: impl IntoIterator<Item = Height>,
    query: PageQuery,
    is_match: impl Fn(&Change) -> bool,
) -> HistoryResult<()> {
    let (limit, mut scanned_bytes) = (query.get_limit(MAX_PAGE_CHANGES), 0);
    for height in heights {
        let block = ExecutedBlock::read(log, height)?;
        block.collect_changes(page.next_cursor, limit, &is_match, &mut page.changes);
        scanned_bytes += BLOCK_OVERHEAD_BYTES + block.get_payload_bytes();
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
