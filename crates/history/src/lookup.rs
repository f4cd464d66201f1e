//! Queries that use the index.

use vidalia_types::{
    Height, ReceiptId, RequestId,
    queries::{
        Change, ChangeFilter, ChangeKind, ChangePage, PageQuery, RequestHistory, get_cursor_height,
    },
};

use crate::{
    HistoryError, HistoryIndex, HistoryResult,
    block::{ExecutedBlock, read_execution},
    entry::Key,
    feed::{fill_sparse_page, get_start_cursor, read_changes, select_end, start_page},
    index::Searched,
};

impl HistoryIndex {
    /// Returns the changes of receipt `id` up to `last_height`, with the split that created it, if
    /// any. The index need not cover the heights before its creation.
    pub fn read_receipt_changes(
        &self,
        id: ReceiptId,
        query: PageQuery,
        last_height: Option<Height>,
    ) -> HistoryResult<ChangePage> {
        let is_match = |change: &Change| change.receipt == Some(id) || change.parts.contains(&id);
        let read_page = |query| {
            self.read_indexed_changes(&[Key::from_receipt(id)], query, last_height, is_match)
        };
        let is_creation =
            |change: &Change| change.kind == ChangeKind::Issue || change.parts.contains(&id);
        let ((page, searched), start) = (
            read_page(query)?,
            get_cursor_height(get_start_cursor(query)),
        );
        if start < page.first_height && !page.changes.first().is_some_and(is_creation) {
            return Err(searched.build_missing_error(start));
        }
        Ok(page)
    }

    /// Returns the changes that [`read_changes`] returns for `filter`, but reads only the blocks
    /// that match. Blocks that are older than the index are scanned.
    pub fn read_filtered_changes(
        &self,
        filter: ChangeFilter,
        query: PageQuery,
        last_height: Option<Height>,
    ) -> HistoryResult<ChangePage> {
        let keys = Key::from_filter(&filter);
        let start = get_cursor_height(get_start_cursor(query));
        if filter.account.is_some() && start >= self.get_indexed_range().start {
            let is_match = |change: &Change| filter.is_match(change);
            let (page, _) = self.read_indexed_changes(&keys, query, last_height, is_match)?;
            if start >= page.first_height {
                return Ok(page);
            }
        }
        read_changes(&self.log, query, filter, last_height)
    }

    /// Returns the changes for which `is_match` holds in the blocks that have one of `keys`. It
    /// skips the heights below the `first_height` of the page, which the caller must check.
    fn read_indexed_changes(
        &self,
        keys: &[Key],
        query: PageQuery,
        last_height: Option<Height>,
        is_match: impl Fn(&Change) -> bool,
    ) -> HistoryResult<(ChangePage, Searched)> {
        let first = get_cursor_height(get_start_cursor(query));
        let (mut heights, searched) = self.find_heights(keys, first)?;
        let end = select_end(last_height, searched.heights.end)?;
        heights.retain(|height| *height < end);
        let mut page = start_page(query, searched.heights.start);
        let blocks = (heights.into_iter()).map(|height| ExecutedBlock::read(&self.log, height));
        fill_sparse_page(&mut page, blocks, end, query, is_match)?;
        Ok((page, searched))
    }

    /// Returns the result of request `id`, and the block times that were searched for it.
    pub fn find_request(&self, id: &RequestId) -> HistoryResult<RequestHistory> {
        let (heights, searched) = self.find_heights(&[Key::from_request(id)], Height(0))?;
        let mut result = None;
        for height in heights {
            let block = ExecutedBlock::read(&self.log, height)?;
            block.visit_requests(|request| {
                if result.is_none() && request.compute_id() == *id {
                    result = Some(request.to_result());
                }
            });
        }
        let (is_growing, searched) = (searched.is_growing, searched.heights);
        // The request may be in the lower blocks.
        if result.is_none() && searched.start > Height(1) && (is_growing || self.log.has_damage()) {
            let height = Height(searched.start.0 - 1);
            return Err(match is_growing {
                true => HistoryError::Behind(height),
                false => HistoryError::Repairing(height),
            });
        }
        if searched.is_empty() {
            return Err(HistoryError::Behind(searched.end));
        }
        let read_timestamp = |height| {
            read_execution(&self.log, height).map(|execution| execution.digest.record.timestamp_ms)
        };
        Ok(RequestHistory {
            result,
            first_timestamp_ms: if searched.start == Height(1) {
                0
            } else {
                read_timestamp(searched.start)?
            },
            last_timestamp_ms: read_timestamp(Height(searched.end.0 - 1))?,
        })
    }
}
