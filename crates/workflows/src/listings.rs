//! Reads that take several pages or proofs.

use std::time::Duration;

use futures_util::{StreamExt, TryStreamExt, stream};
use serde::Serialize;
use tokio::time::timeout;
use vidalia_client::{Client, ListingCursor, ProofTarget, ReadError};
use vidalia_types::{
    Height, Period, ReceiptId, SiteId, SiteProof,
    queries::{Change, ChangeFilter, ChangePage, PageQuery, get_first_cursor},
};
use vidalia_verify::Title;

/// Longest wait for the cursors of a title's changes.
const CURSOR_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_CONCURRENT_PROOFS: usize = 16;
/// Most pages that one `fetch_changes` reads, so that a filter with few matches still returns.
const MAX_PAGE_COUNT: usize = 100;
/// An encoded cursor has a receipt id in its low bits. Above them is 1 plus its period modulo
/// `PERIOD_MODULUS` (48 days), so that it fits the 53 bits that every JSON parser reads exactly.
const ID_BITS: u32 = 32;
const PERIOD_MODULUS: u64 = (1 << 21) - 1;

/// Returns the proof of `site`, or else those of all sites, at one current checkpoint.
pub async fn fetch_site_proofs(
    client: &Client,
    site: Option<SiteId>,
) -> Result<Vec<SiteProof>, ReadError> {
    let first = client
        .fetch_site_proof(site.unwrap_or_default(), ProofTarget::get_current())
        .await?;
    let (period, site_count) = (first.checkpoint.period, first.state.sites.size as u32);
    let mut proofs = vec![first];
    if site.is_none() {
        let fetches = stream::iter(1..site_count)
            .map(|id| client.fetch_site_proof(SiteId(id), ProofTarget::Period(period)));
        proofs.append(
            &mut fetches
                .buffered(MAX_CONCURRENT_PROOFS)
                .try_collect()
                .await?,
        );
    }
    Ok(proofs)
}

/// Where a read of the change feed starts.
#[derive(Clone, Copy, Debug)]
pub enum FeedStart {
    FirstBlock,
    Height(Height),
    /// The `next_cursor` and `cursor_period` of an earlier [`FeedPage`].
    Cursor(u64, Option<Period>),
}

#[derive(Debug, Serialize)]
pub struct FeedPage {
    #[serde(flatten)]
    pub page: ChangePage,
    /// By this period, operators recognize a `next_cursor` of lost blocks.
    pub cursor_period: Option<Period>,
}

/// Returns at most `limit` changes that match `filter`, from `start` to the current checkpoint.
pub async fn fetch_changes(
    client: &Client,
    start: FeedStart,
    filter: ChangeFilter,
    limit: usize,
) -> Result<FeedPage, ReadError> {
    let (last_height, period) = client.fetch_height_and_period(ProofTarget::Current).await?;
    let (cursor, cursor_period) = match start {
        FeedStart::FirstBlock => (None, period),
        FeedStart::Height(height) => (Some(get_first_cursor(height)), period),
        FeedStart::Cursor(cursor, cursor_period) => (Some(cursor), cursor_period),
    };
    let query = PageQuery {
        cursor,
        limit: Some(limit),
    };
    let mut page = client
        .fetch_changes_since(query, cursor_period, filter.clone(), last_height)
        .await?;
    for _ in 1..MAX_PAGE_COUNT {
        if !page.has_more || page.changes.len() >= limit {
            break;
        }
        let query = PageQuery {
            cursor: Some(page.next_cursor),
            limit: Some(limit - page.changes.len()),
        };
        let mut next_page = client
            .fetch_changes_since(query, period, filter.clone(), last_height)
            .await?;
        page.changes.append(&mut next_page.changes);
        (page.next_cursor, page.has_more) = (next_page.next_cursor, next_page.has_more);
    }
    Ok(FeedPage {
        page,
        cursor_period: period,
    })
}

/// Gives the changes of `title` the cursors and the further signers on which operators agree, and
/// returns whether all have a cursor. The title is valid without them, and may come from one operator.
pub async fn add_feed_cursors(client: &Client, title: &mut Title) -> bool {
    let period = title.proof.current.checkpoint.period;
    let cursors = fetch_feed_cursors(client, &mut title.changes, period);
    matches!(timeout(CURSOR_TIMEOUT, cursors).await, Ok(Ok(true)))
}

/// A proof shows the block of a change, but not its index among that block's changes.
async fn fetch_feed_cursors(
    client: &Client,
    changes: &mut [Change],
    period: Period,
) -> Result<bool, ReadError> {
    for changes in changes.chunk_by_mut(|left, right| left.receipt == right.receipt) {
        let id = changes[0]
            .receipt
            .expect("each change of a title names a receipt");
        let (mut cursor, last_height) = (changes[0].cursor, changes[changes.len() - 1].height);
        let (mut remaining, mut has_more) = (changes.iter_mut().peekable(), true);
        while has_more {
            let query = PageQuery {
                cursor: Some(cursor),
                limit: None,
            };
            let page = client
                .fetch_receipt_changes_since(id, query, Some(period), last_height)
                .await?;
            for listed in page.changes {
                let is_equal = |proved: &&mut Change| {
                    Change {
                        cursor: proved.cursor,
                        key: proved.key.and(listed.key),
                        cosigners: Vec::new(),
                        owner: proved.owner.and(listed.owner),
                        ..listed.clone()
                    } == **proved
                };
                if let Some(proved) = remaining.next_if(is_equal) {
                    *proved = listed;
                }
            }
            (cursor, has_more) = (page.next_cursor, page.has_more);
        }
        if remaining.peek().is_some() {
            return Ok(false);
        }
    }
    Ok(true)
}

/// Returns the cursor of a page of holdings as one number.
pub fn encode_cursor(cursor: ListingCursor) -> u64 {
    (1 + cursor.period.0 % PERIOD_MODULUS) << ID_BITS | cursor.first.0
}

/// Returns the cursor that `value` encodes, if any, with the period that is nearest to `current`.
pub fn decode_cursor(value: u64, current: Period) -> Option<ListingCursor> {
    let remainder =
        ((value >> ID_BITS).checked_sub(1)).filter(|remainder| *remainder < PERIOD_MODULUS)?;
    let earliest = current.0.saturating_sub(PERIOD_MODULUS / 2);
    let distance = (remainder + PERIOD_MODULUS - earliest % PERIOD_MODULUS) % PERIOD_MODULUS;
    Some(ListingCursor {
        period: Period(earliest + distance),
        first: ReceiptId(value % (1 << ID_BITS)),
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn decode_cursor_across_wrap_of_period_and_with_wrong_clock() {
        for period in [430 * PERIOD_MODULUS - 1, 430 * PERIOD_MODULUS] {
            let cursor = ListingCursor {
                period: Period(period),
                first: ReceiptId(u32::MAX.into()),
            };
            let value = encode_cursor(cursor);
            assert!(value < 1 << 53);
            for current in [period - 50_000, period + 1, period + 50_000] {
                assert_eq!(decode_cursor(value, Period(current)).unwrap(), cursor);
            }
        }
        assert!(
            [109, u64::MAX]
                .iter()
                .all(|value| decode_cursor(*value, Period(0)).is_none())
        );
    }
}
