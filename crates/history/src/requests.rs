//! Pairs the requests of a block with their outcomes.

use vidalia_types::{
    AccountId, Batch, ExecutionRecord, Outcome, RawRequest, ReceiptId, RequestBody, RequestResult,
    decode, split_payload,
};

/// Iterates over the requests of `batches` that have an outcome in `execution`.
pub(crate) fn iterate_executed_requests<'a>(
    execution: &'a ExecutionRecord,
    batches: impl IntoIterator<Item = &'a Batch>,
) -> impl Iterator<Item = (RawRequest<'a>, Outcome)> {
    (batches.into_iter())
        .flat_map(|batch| split_payload(&batch.payload).flatten())
        .zip(&execution.outcomes)
        .filter_map(|(bytes, outcome)| RawRequest::parse(bytes).ok().zip(*outcome))
}

/// Returns the body of each executed request, and its result without a `ResultDetail`. Returns
/// `None` if a request that does not decode has an outcome.
pub(crate) fn decode_executed_requests<'a>(
    execution: &'a ExecutionRecord,
    batches: impl IntoIterator<Item = &'a Batch>,
) -> Option<Vec<(RequestResult, RequestBody)>> {
    let decode_request = |(raw, outcome): (RawRequest, Outcome)| {
        let body: RequestBody = decode(raw.get_body()).ok()?;
        let result = RequestResult {
            request_id: raw.compute_id(&execution.digest.registry_id),
            expires_at_ms: body.expires_at_ms,
            outcome,
            operation_index: 0,
            first_receipt: ReceiptId(0),
            first_account: AccountId(0),
        };
        Some((result, body))
    };
    iterate_executed_requests(execution, batches)
        .map(decode_request)
        .collect()
}
