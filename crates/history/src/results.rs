//! The leaves of a logged block's results tree.

use vidalia_merkle::{compute_head, hash_leaves};
use vidalia_storage::LogReader;
use vidalia_types::{
    Batch, BlockDigest, ExecutionRecord, Height, RequestResult, ResultDetails, encode,
};

use crate::{
    HistoryError, HistoryResult, block::ExecutedBlock, reconstruction::Reconstruction,
    requests::decode_executed_requests,
};

/// Returns the results of the block that has `batches`, if they have the root and the size that
/// `execution` names. For a record of log format 1, `None` does not prove that it is wrong.
pub fn rebuild_results<'a>(
    execution: &'a ExecutionRecord,
    batches: impl IntoIterator<Item = &'a Batch>,
) -> Option<Vec<RequestResult>> {
    let requests = decode_executed_requests(execution, batches)?;
    let expected = execution.digest.record.results;
    let results = match &execution.details {
        ResultDetails::Listed(details) | ResultDetails::Extended(details, _) => {
            let mut results = Vec::from_iter(requests.into_iter().map(|(result, _)| result));
            for detail in details {
                let result = results.get_mut(detail.result_index as usize)?;
                result.operation_index = detail.operation_index;
                result.first_receipt = detail.first_receipt;
                result.first_account = detail.first_account;
            }
            results
        }
        ResultDetails::FirstIds {
            first_receipt,
            first_account,
        } => {
            let mut reconstruction = Reconstruction::new(&requests, *first_receipt, *first_account);
            reconstruction.search_root(expected.root);
            reconstruction.into_results()
        }
    };
    (compute_head(hash_leaves(results.iter().map(encode))) == expected).then_some(results)
}

/// Returns the digest of the executed block at `height` and the leaves of its results tree.
pub fn read_results(
    log: &LogReader,
    height: Height,
) -> HistoryResult<(BlockDigest, Vec<RequestResult>)> {
    let block = ExecutedBlock::read(log, height)?;
    let results = rebuild_results(&block.execution, &block.batches);
    Ok((
        block.execution.digest,
        results.ok_or(HistoryError::Ambiguous(height))?,
    ))
}
