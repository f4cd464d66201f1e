//! Listings. Each names a verified checkpoint, so every honest operator that has it gives the same
//! answer, and each is complete or an error.

use vidalia_types::{
    AccountId, Height, Period, ReceiptId, ReceiptProof, ReceiptStatus, SiteProof,
    api::ErrorCode,
    queries::{
        ChangeFilter, ChangePage, MAX_PAGE_RECEIPTS, PageQuery, ReceiptPage, get_cursor_height,
        get_first_cursor,
    },
};

use crate::{Client, ProofTarget, ReadError, transport::WAIT_MS};

/// The range of a page of changes after operators have refused a longer one.
const MAX_SCANNED_HEIGHTS: u64 = 8_192;

/// One page of the receipts that an account holds or has in pledge at the end of `period`.
#[derive(Clone, Debug)]
pub struct HoldingsPage {
    pub period: Period,
    /// Each is verified and names the account. More operators than can be faulty state that none
    /// is missing.
    pub proofs: Vec<ReceiptProof>,
    pub next_cursor: Option<ListingCursor>,
}

/// Where a listing of receipts continues. All its pages have the same `period`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ListingCursor {
    pub period: Period,
    pub first: ReceiptId,
}

fn build_page_path(path: &str, query: PageQuery) -> String {
    let limit = query.get_limit(usize::MAX);
    match query.cursor {
        Some(cursor) => format!("{path}?limit={limit}&cursor={cursor}"),
        None => format!("{path}?limit={limit}"),
    }
}

pub(crate) fn build_changes_path(query: PageQuery, filter: &ChangeFilter) -> String {
    let mut path = build_page_path("/v1/changes", query);
    path.extend(filter.account.map(|account| format!("&account={account}")));
    if !filter.released_by.is_empty() {
        let pledgees = Vec::from_iter(filter.released_by.iter().map(ToString::to_string));
        path += &format!("&released_by={}", pledgees.join(","));
    }
    path
}

impl Client {
    /// Returns the ids of a page at the end of `period`, and its next cursor. Ids ascend from
    /// `first`, and a page that is not the last is not empty, so paging ends.
    async fn fetch_receipt_ids(
        &self,
        path: &str,
        ListingCursor { period, first }: ListingCursor,
        limit: usize,
    ) -> Result<(Vec<ReceiptId>, Option<ListingCursor>), ReadError> {
        let query = PageQuery {
            cursor: Some(first.0),
            limit: Some(limit),
        };
        let path = build_page_path(path, query) + &format!("&period={period}&wait_ms={WAIT_MS}");
        let page: ReceiptPage = self.fetch_agreed_document(&path).await?;
        let ids = Vec::from_iter(page.receipts.iter().map(|receipt| receipt.id));
        let next = ids.last().and_then(|last| last.0.checked_add(1));
        let is_valid = ids.len() <= query.get_limit(MAX_PAGE_RECEIPTS)
            && ids.is_sorted_by(|left, right| left < right)
            && ids.first().is_none_or(|id| *id >= first)
            && (page.next_cursor.is_none() || page.next_cursor == next);
        ReadError::require(is_valid, || {
            "the receipts of a page are out of order".to_owned()
        })?;
        let next = page.next_cursor.map(ReceiptId);
        Ok((ids, next.map(|first| ListingCursor { period, first })))
    }

    /// Returns up to `limit` active receipts that `account` holds or has in pledge: from `cursor`,
    /// or else the first ones at [`ProofTarget::Current`]. Operators refuse a cursor whose period is
    /// over a minute old with `ErrorCode::PeriodExpired`.
    pub async fn fetch_holdings(
        &self,
        account: AccountId,
        cursor: Option<ListingCursor>,
        limit: usize,
    ) -> Result<HoldingsPage, ReadError> {
        let cursor = match cursor {
            Some(cursor) => cursor,
            None => {
                let proof = self.fetch_account_proof(account, ProofTarget::Current);
                ListingCursor {
                    period: proof.await?.checkpoint.period,
                    first: ReceiptId(0),
                }
            }
        };
        let (path, period) = (format!("/v1/accounts/{account}/receipts"), cursor.period);
        let (ids, next_cursor) = self.fetch_receipt_ids(&path, cursor, limit).await?;
        let proofs = self.fetch_proofs(&ids, ProofTarget::Period(period)).await?;
        for ReceiptProof { receipt, .. } in &proofs {
            let is_held = receipt.status == ReceiptStatus::Active
                && (receipt.holder == account || receipt.pledgee == Some(account));
            ReadError::require(is_held, || {
                format!("listed receipt {} is not in account {account}", receipt.id)
            })?;
        }
        Ok(HoldingsPage {
            period,
            proofs,
            next_cursor,
        })
    }

    /// Returns the ids of all receipts that `site` has at the checkpoint of its proof.
    pub async fn fetch_site_receipt_ids(
        &self,
        site: &SiteProof,
    ) -> Result<Vec<ReceiptId>, ReadError> {
        let path = format!("/v1/sites/{}/receipts", site.leaf.id);
        let (period, first) = (site.checkpoint.period, ReceiptId(0));
        let (mut ids, mut cursor) = (Vec::new(), Some(ListingCursor { period, first }));
        let expected_count = site.leaf.receipt_count as usize;
        while let Some(start) = cursor.filter(|_| ids.len() < expected_count) {
            let page;
            (page, cursor) = match self
                .fetch_receipt_ids(&path, start, MAX_PAGE_RECEIPTS)
                .await
            {
                // A receipt never changes its site, so a later checkpoint only appends ids.
                Err(ReadError::Refused(error)) if error.code == ErrorCode::PeriodExpired => {
                    let period = self.fetch_latest_checkpoint().await?.period;
                    let start = ListingCursor { period, ..start };
                    self.fetch_receipt_ids(&path, start, MAX_PAGE_RECEIPTS)
                        .await?
                }
                result => result?,
            };
            ids.extend(page);
        }
        ids.retain(|id| id.0 < site.state.receipts.size);
        ReadError::require(ids.len() == expected_count, || {
            format!(
                "expected {expected_count} receipts of the site, got {}",
                ids.len()
            )
        })?;
        Ok(ids)
    }

    /// Returns the height up to which the verified checkpoint `target` includes all changes.
    pub async fn fetch_height(&self, target: ProofTarget) -> Result<Height, ReadError> {
        Ok(self.fetch_height_and_period(target).await?.0)
    }

    /// Like [`Client::fetch_height`], and also returns the `cursor_period` of the pages up to that
    /// height.
    pub async fn fetch_height_and_period(
        &self,
        target: ProofTarget,
    ) -> Result<(Height, Option<Period>), ReadError> {
        match self.fetch_account_proof(AccountId(0), target).await {
            // Nothing has changed in a registry that has no account yet.
            Err(ReadError::Refused(error)) if error.code == ErrorCode::NotFound => {
                Ok((Height(0), None))
            }
            result => result.map(|proof| (proof.state.height, Some(proof.checkpoint.period))),
        }
    }

    /// Returns a page of the change feed up to `last_height`, which [`Client::fetch_height`] gives.
    /// Without a cursor the feed starts at the first block. For a cursor, use
    /// [`Client::fetch_changes_since`]: after a declared loss, operators require its period.
    pub async fn fetch_changes(
        &self,
        query: PageQuery,
        filter: ChangeFilter,
        last_height: Height,
    ) -> Result<ChangePage, ReadError> {
        self.fetch_changes_since(query, None, filter, last_height)
            .await
    }

    /// Like [`Client::fetch_changes`], but operators refuse the cursor of `query` if it was read at
    /// the checkpoint of `cursor_period` from blocks that a restart has declared lost.
    pub async fn fetch_changes_since(
        &self,
        query: PageQuery,
        cursor_period: Option<Period>,
        filter: ChangeFilter,
        last_height: Height,
    ) -> Result<ChangePage, ReadError> {
        let (first, mut end) = (get_cursor_height(query.cursor.unwrap_or(0)), last_height);
        loop {
            let mut path = build_changes_path(query, &filter);
            path.extend(cursor_period.map(|period| format!("&cursor_period={period}")));
            let span = end.0.saturating_sub(first.0);
            match self.fetch_change_page(&path, query, end).await {
                // An operator without the index scans only a limited range for an account.
                Err(ReadError::Refused(error))
                    if filter.account.is_some()
                        && span > 0
                        && (error.code == ErrorCode::Disabled || span > MAX_SCANNED_HEIGHTS) =>
                {
                    end = Height(first.0 + (span / 2).min(MAX_SCANNED_HEIGHTS));
                }
                result => {
                    let mut page = result?;
                    page.has_more |= end < last_height;
                    return Ok(page);
                }
            }
        }
    }

    /// Like [`Client::fetch_changes`], for the changes of receipt `id`.
    pub async fn fetch_receipt_changes(
        &self,
        id: ReceiptId,
        query: PageQuery,
        last_height: Height,
    ) -> Result<ChangePage, ReadError> {
        self.fetch_receipt_changes_since(id, query, None, last_height)
            .await
    }

    /// Returns a page of the changes of receipt `id` up to `last_height`. For `cursor_period`, see
    /// [`Client::fetch_changes_since`].
    pub async fn fetch_receipt_changes_since(
        &self,
        id: ReceiptId,
        query: PageQuery,
        cursor_period: Option<Period>,
        last_height: Height,
    ) -> Result<ChangePage, ReadError> {
        let mut path = build_page_path(&format!("/v1/receipts/{id}/history"), query);
        path.extend(cursor_period.map(|period| format!("&cursor_period={period}")));
        self.fetch_change_page(&path, query, last_height).await
    }

    async fn fetch_change_page(
        &self,
        path: &str,
        query: PageQuery,
        last_height: Height,
    ) -> Result<ChangePage, ReadError> {
        let path = format!("{path}&last_height={last_height}");
        let page: ChangePage = self.fetch_agreed_document(&path).await?;
        let first = query.cursor.unwrap_or(0);
        let cursors = (page.changes.iter().map(|change| change.cursor)).chain([page.next_cursor]);
        let is_valid = cursors.clone().is_sorted_by(|left, right| left < right)
            && cursors.min() >= Some(first)
            && page
                .changes
                .iter()
                .all(|change| change.height <= last_height)
            && match page.has_more {
                true => page.next_cursor > first,
                false => page.next_cursor >= get_first_cursor(last_height.get_next()),
            };
        ReadError::require(is_valid, || {
            format!("a page is not the changes from cursor {first} up to height {last_height}")
        })?;
        Ok(page)
    }
}
