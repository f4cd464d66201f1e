//! Pairs the requests of a block with their outcomes.

use vidalia_types::{
    AccountId, Batch, ExecutionRecord, Outcome, RawRequest, ReceiptId, RequestBody, RequestResult,
    decode,
};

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
    execution
        .iterate_requests(batches)
        .map(decode_request)
        .collect()
}
