//! The one outcome of a request, however often it is submitted.

use schemars::JsonSchema;
use serde::Serialize;
use vidalia_client::{RequestLookup, SignedRequest, SubmitError};
use vidalia_types::{Deal, Extension, Height, Operation, Outcome, ReceiptId, RequestId};
use vidalia_workflows::deals::{Obstacle, find_obstacle};

use crate::{
    block_reads::Recency,
    context::Gateway,
    endpoint::format_file,
    error::{ApiError, ApiResult},
    receipts::ProvedReceipts,
};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
pub enum RequestStatus {
    /// Every operation applied.
    Committed,
    /// Nothing applied, and nothing will; `outcome` says why.
    Rejected,
    /// The request never executed, and never will.
    Expired,
    /// Only in a lookup: the request may still execute, or be older than the operators' history.
    Unknown,
}

#[derive(Debug, Serialize, JsonSchema)]
pub struct RequestOutcome {
    request_id: RequestId,
    status: RequestStatus,
    /// The ledger's result, if the request has executed.
    outcome: Option<Outcome>,
    /// The block in which it has executed.
    height: Option<Height>,
    timestamp_ms: Option<u64>,
    /// In the answer to a submission, the index of the rejected one among the prepared operations.
    #[serde(skip_serializing_if = "Option::is_none")]
    operation_index: Option<u8>,
    /// Why a request about a deal was rejected.
    #[serde(skip_serializing_if = "Option::is_none")]
    obstacle: Option<Obstacle>,
    /// In the answer to a committed submission, the receipts that it created, unless the operators do
    /// not state their ids.
    #[serde(skip_serializing_if = "Option::is_none")]
    new_receipts: Option<Vec<ReceiptId>>,
    /// The text of a file for `vidalia verify`. Without it, more members than can be faulty have
    /// signed the status.
    #[serde(skip_serializing_if = "Option::is_none")]
    acknowledgment: Option<String>,
    /// With `prove`, the receipts that the request names, in its block or a later one.
    #[serde(skip_serializing_if = "Option::is_none")]
    state: Option<ProvedReceipts>,
    /// Why `state` is absent despite `prove`.
    #[serde(skip_serializing_if = "Option::is_none")]
    state_error: Option<ApiError>,
}

/// Returns the deal that a request with `operations` is about, and whether it commits that deal.
fn find_deal(operations: &[Operation]) -> Option<(Deal, bool)> {
    match Extension::from_operation(operations.first()?)? {
        Extension::SubmitDeal(signed) => Some((signed.deal, true)),
        Extension::LockDeal(signed, _) => Some((signed.deal, false)),
        Extension::WithdrawDeal(deal) => Some((deal, false)),
        _ => None,
    }
}

/// Returns the operations that apply if a request with `operations` commits.
fn list_applied_operations(operations: &[Operation]) -> Vec<Operation> {
    match find_deal(operations) {
        Some((deal, true)) => Vec::from_iter(deal.legs.into_iter().flat_map(|leg| leg.operations)),
        _ => operations.to_vec(),
    }
}

impl RequestOutcome {
    pub fn is_committed(&self) -> bool {
        self.status == RequestStatus::Committed
    }

    /// `operations` are those of the request, if they are known.
    pub fn new(
        request_id: RequestId,
        lookup: &RequestLookup,
        operations: Option<&[Operation]>,
    ) -> Self {
        let (execution, acknowledgment) = match lookup {
            RequestLookup::Acknowledged(acknowledgment) => {
                let (result, block) = (acknowledgment.result, acknowledgment.block.record);
                (
                    Some((
                        result.outcome,
                        block.height,
                        block.timestamp_ms,
                        Some(result.first_receipt),
                    )),
                    Some(acknowledgment),
                )
            }
            RequestLookup::Executed(past) => (
                Some((
                    past.outcome,
                    past.height,
                    past.timestamp_ms,
                    past.first_receipt,
                )),
                None,
            ),
            RequestLookup::Expired | RequestLookup::NotFound => (None, None),
        };
        let status = match execution {
            Some((Outcome::Committed, ..)) => RequestStatus::Committed,
            Some(_) => RequestStatus::Rejected,
            None if *lookup == RequestLookup::Expired => RequestStatus::Expired,
            None => RequestStatus::Unknown,
        };
        let list_new_receipts = |(operations, (.., first)): (_, (_, _, _, Option<ReceiptId>))| {
            let applied = list_applied_operations(operations);
            let count: u64 = applied
                .iter()
                .map(|operation| operation.get_definition().count_new_receipts())
                .sum();
            (0..count)
                .map(|index| Some(ReceiptId(first?.0 + index)))
                .collect()
        };
        let deal = operations.and_then(find_deal);
        let rejection = acknowledgment.filter(|_| status == RequestStatus::Rejected);
        // The caller's list does not have the reference.
        let has_reference = (operations
            .and_then(<[_]>::first)
            .and_then(Extension::from_operation))
        .is_some_and(|extension| matches!(extension, Extension::Reference(_)));
        Self {
            request_id,
            status,
            outcome: execution.map(|(outcome, ..)| outcome),
            height: execution.map(|(_, height, ..)| height),
            timestamp_ms: execution.map(|(_, _, timestamp_ms, _)| timestamp_ms),
            operation_index: (rejection.filter(|_| operations.is_some() && deal.is_none()))
                .and_then(|rejection| {
                    rejection
                        .result
                        .operation_index
                        .checked_sub(has_reference.into())
                }),
            obstacle: (deal.zip(rejection))
                .and_then(|((deal, _), rejection)| find_obstacle(&deal, rejection)),
            new_receipts: (operations.zip(execution))
                .filter(|_| status == RequestStatus::Committed)
                .and_then(list_new_receipts),
            acknowledgment: acknowledgment.map(format_file),
            state: None,
            state_error: None,
        }
    }
}

/// Submits `request`, whose signatures are valid, and returns its final outcome. The ledger executes
/// a request id once, so the gateway remembers nothing.
pub async fn resolve_request(
    gateway: &Gateway,
    request: &SignedRequest,
    operations: &[Operation],
    needs_proof: bool,
) -> ApiResult<RequestOutcome> {
    let mut ids = Vec::new();
    if needs_proof {
        let applied = list_applied_operations(operations);
        ids.extend(
            applied
                .iter()
                .filter_map(|operation| Some(operation.get_definition().target?.id)),
        );
        ids.sort_unstable();
        ids.dedup();
    }
    let (lookup, proof, recency) = match gateway.submitter.submit_request(request, &ids).await {
        Ok((acknowledgment, proof)) => {
            gateway.reader.record_block(acknowledgment.block.record);
            (
                RequestLookup::Acknowledged(acknowledgment.into()),
                proof,
                Recency::Recent,
            )
        }
        Err(error @ SubmitError::Unknown { .. }) => {
            match gateway
                .client
                .find_request(&request.id, Some(request.expires_at_ms))
                .await
            {
                Ok(RequestLookup::NotFound) | Err(_) => return Err(error.into()),
                Ok(lookup) => (lookup, None, Recency::Live),
            }
        }
        Err(error) => return Err(error.into()),
    };
    let mut outcome = RequestOutcome::new(request.id, &lookup, Some(operations));
    if !ids.is_empty() {
        let proof = match proof {
            Some(proof) => proof.map(|verified| (verified.proof, verified.nonce)),
            None => (gateway.reader.read_receipts(&ids, recency).await).map(|proof| (proof, None)),
        };
        match proof {
            Ok((proof, nonce)) => outcome.state = Some(ProvedReceipts::new(&[proof], nonce)),
            Err(error) => outcome.state_error = Some(error.into()),
        }
    }
    Ok(outcome)
}

#[cfg(test)]
mod tests {
    use vidalia_types::{VersionedReceipt, queries::PastResult};

    use super::*;

    #[test]
    fn list_new_receipts_only_from_a_known_first_id() {
        let receipt = VersionedReceipt {
            id: ReceiptId(7),
            version: 0,
        };
        let list_new_receipts = |first_receipt, operation| {
            let lookup = RequestLookup::Executed(PastResult {
                outcome: Outcome::Committed,
                height: Height(1),
                timestamp_ms: 1,
                first_receipt,
                first_account: None,
            });
            RequestOutcome::new(RequestId::default(), &lookup, Some(&[operation])).new_receipts
        };
        let split = Operation::Split {
            receipt,
            quantities: vec![1, 2],
        };
        assert_eq!(list_new_receipts(None, split.clone()), None);
        let expected = vec![ReceiptId(100), ReceiptId(101)];
        assert_eq!(list_new_receipts(Some(expected[0]), split), Some(expected));
        assert_eq!(
            list_new_receipts(None, Operation::Cancel { receipt }),
            Some(Vec::new())
        );
    }
}
