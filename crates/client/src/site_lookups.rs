//! The reads of a site's book whose cost does not grow with its retired receipts. More members sign
//! each answer than can be faulty.

use vidalia_types::{
    ReceiptId, SiteId, SiteProof,
    queries::{IdPage, NumberMatches, NumberQuery},
};

use crate::{Client, ReadError, transport::WAIT_MS};

impl Client {
    /// Returns the ascending ids of the receipts of `site` that are active at the checkpoint of its
    /// proof. The sums of their proved quantities must be the site's totals.
    pub async fn fetch_active_receipt_ids(
        &self,
        site: &SiteProof,
    ) -> Result<Vec<ReceiptId>, ReadError> {
        let (id, period) = (site.leaf.id, site.checkpoint.period);
        let (mut ids, mut cursor) = (Vec::new(), Some(ReceiptId(0)));
        while let Some(first) = cursor {
            let path =
                format!("/v1/sites/{id}/active?cursor={first}&period={period}&wait_ms={WAIT_MS}");
            let page: IdPage = self.fetch_agreed_document(&path).await?;
            ReadError::require(page.is_well_formed(first, site.state.receipts.size), || {
                format!("the active receipts of site {id} from {first} are out of order")
            })?;
            cursor = page.next_cursor;
            ids.extend(page.receipts);
        }
        Ok(ids)
    }

    /// Returns the serials of `site` whose receipt numbers match `query`. Operators that are still
    /// building their index refuse it with `ErrorCode::Disabled`.
    pub async fn fetch_number_matches(
        &self,
        site: SiteId,
        query: NumberQuery,
    ) -> Result<NumberMatches, ReadError> {
        let NumberQuery {
            fingerprint,
            similarity_hash,
            terms_count,
            first_serial,
        } = query;
        let mut path = format!(
            "/v1/sites/{site}/numbers?fingerprint={fingerprint}&terms_count={terms_count}\
             &first_serial={first_serial}"
        );
        path.extend(similarity_hash.map(|hash| format!("&similarity_hash={hash}")));
        self.fetch_agreed_json(&path, |matches: NumberMatches| matches)
            .await
    }
}
