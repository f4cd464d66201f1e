//! Whether a restart has voided a deal, which no proof shows.

use vidalia_types::{Deal, Period, api::ErrorCode, queries::DealValidity};

use crate::{Client, ReadError, transport::WAIT_MS};

impl Client {
    /// Returns true if more members than can be faulty state that a restart before the checkpoint of
    /// `period` has voided `deal`.
    pub async fn check_deal_void(&self, deal: &Deal, period: Period) -> Result<bool, ReadError> {
        let path = format!(
            "/v1/deals/validity?valid_from_ms={}&deadline_ms={}&period={period}&wait_ms={WAIT_MS}",
            deal.valid_from_ms, deal.deadline_ms
        );
        let select = |validity: DealValidity| validity.is_void;
        match self.fetch_agreed_json(&path, select).await {
            // Operators of release 0.3.0 lack the route.
            Err(ReadError::Refused(error)) if error.code == ErrorCode::NotFound => Ok(false),
            result => result,
        }
    }
}
