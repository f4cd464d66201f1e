//! The outcome of a request, by its id.

use std::time::Duration;

use tokio::time::Instant;
use vidalia_types::{
    Acknowledgment, RequestId,
    api::RequestStatus,
    get_fault_limit, get_quorum,
    limits::MAX_EXPIRY_MS,
    queries::{PastResult, RequestHistory},
};

use crate::{
    Client, ReadError, failover::driver::Verdict, read_exchange::Read, transport::parse_json,
};

/// What the registry knows about a request. Only `Acknowledged` is proved; `Executed` and `Expired` were
/// signed by more members than can be faulty.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum RequestLookup {
    Acknowledged(Box<Acknowledgment>),
    /// The request has an outcome that is older than the result window.
    Executed(PastResult),
    /// The request never executed, and never will.
    Expired,
    /// The request may still execute, or may have executed before the history that operators keep.
    NotFound,
}

impl Client {
    /// Looks up request `id` within one timeout. Only with its `expires_at_ms` can the answer be `Expired`.
    pub async fn find_request(
        &self,
        id: &RequestId,
        expires_at_ms: Option<u64>,
    ) -> Result<RequestLookup, ReadError> {
        let (started_at, timeout) = (Instant::now(), self.options.read_timeout);
        let limit_reads =
            |total: Duration| self.with_read_timeout(total.saturating_sub(started_at.elapsed()));
        if let Ok(acknowledgment) = limit_reads(timeout / 4 * 3).fetch_acknowledgment(id).await {
            return Ok(RequestLookup::Acknowledged(acknowledgment));
        }
        let select = |history| classify_history(history, expires_at_ms);
        // Faulty members and one that has pruned its history must not hide what the others know.
        let get_required_count = |lookup: &RequestLookup, member_count| match lookup {
            RequestLookup::NotFound => get_quorum(member_count),
            _ => get_fault_limit(member_count) + 1,
        };
        let path = format!("/v1/requests/{id}/history");
        match limit_reads(timeout)
            .fetch_confirmed_json(&path, select, get_required_count)
            .await
        {
            Err(ReadError::Refused(_)) => Ok(RequestLookup::NotFound),
            result => result,
        }
    }

    async fn fetch_acknowledgment(&self, id: &RequestId) -> Result<Box<Acknowledgment>, ReadError> {
        let read = Read::from_path(&format!("/v1/requests/{id}")).with_optional_data();
        self.run_read(read, |_, body| {
            let RequestStatus::Acknowledged { acknowledgment } =
                parse_json(body).map_err(Verdict::Invalid)?
            else {
                return Err(Verdict::Pending(
                    "the request's block is not signed yet".to_owned(),
                ));
            };
            let result = self
                .get_verifier()
                .verify_acknowledgment(&acknowledgment, id);
            result.map_err(|error| Verdict::Invalid(error.to_string()))?;
            Ok(acknowledgment)
        })
        .await
    }
}

fn classify_history(history: RequestHistory, expires_at_ms: Option<u64>) -> RequestLookup {
    let is_searched = |expiry_ms: u64| {
        history.first_timestamp_ms <= expiry_ms.saturating_sub(MAX_EXPIRY_MS)
            && expiry_ms <= history.last_timestamp_ms
    };
    match history.result {
        Some(result) => RequestLookup::Executed(result),
        None if expires_at_ms.is_some_and(is_searched) => RequestLookup::Expired,
        None => RequestLookup::NotFound,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn report_expiry_only_if_whole_validity_interval_was_searched() {
        let history = RequestHistory {
            result: None,
            first_timestamp_ms: 100_000,
            last_timestamp_ms: 200_000,
        };
        let is_expired = |expiry_ms| classify_history(history, expiry_ms) == RequestLookup::Expired;
        assert_eq!([Some(160_000), Some(200_000)].map(is_expired), [true; 2]);
        assert_eq!(
            [None, Some(159_999), Some(200_001)].map(is_expired),
            [false; 3]
        );
        // A leg may have committed in any pruned block.
        assert!(!is_expired(Some(vidalia_types::INNER_EXPIRY_MS)));
    }
}
