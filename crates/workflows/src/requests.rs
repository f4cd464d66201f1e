//! What became of a request.

use vidalia_client::{Client, ProofTarget, ReadError, RequestLookup};
use vidalia_types::RequestId;
use vidalia_verify::RequestProof;

#[derive(Debug)]
pub enum RequestEvidence {
    Proved(Box<RequestProof>),
    /// The request has an outcome, but `cause` prevented its proof.
    Unproved {
        lookup: RequestLookup,
        cause: ReadError,
    },
    /// The request has no known outcome.
    NotExecuted(RequestLookup),
}

/// Returns a proof of the content and the outcome of request `id`, or else what operators state.
/// Only with `expires_at_ms` can that be an expiry.
pub async fn prove_request(
    client: &Client,
    id: &RequestId,
    expires_at_ms: Option<u64>,
) -> Result<RequestEvidence, ReadError> {
    let cause = match client.fetch_request_proof(id, ProofTarget::Current).await {
        Ok(proof) => return Ok(RequestEvidence::Proved(proof.into())),
        Err(cause) => cause,
    };
    // A missing proof says nothing about the outcome.
    let lookup = client.find_request(id, expires_at_ms).await?;
    Ok(match lookup {
        RequestLookup::Acknowledged(_) | RequestLookup::Executed(_) => {
            RequestEvidence::Unproved { lookup, cause }
        }
        RequestLookup::Expired | RequestLookup::NotFound => RequestEvidence::NotExecuted(lookup),
    })
}
