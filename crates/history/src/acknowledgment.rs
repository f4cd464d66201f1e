//! Acknowledgments from the log.

use vidalia_merkle::{append_path, hash_leaves};
use vidalia_storage::LogReader;
use vidalia_types::{
    Acknowledgment, BlsSignature, Height, RequestId, encode, limits::FORMAT_VERSION,
};

use crate::{HistoryResult, read_results};

/// Returns the acknowledgment of request `id` if it has a result in the block at `height`, whose
/// group signature is `signature`.
pub fn read_acknowledgment(
    log: &LogReader,
    height: Height,
    id: &RequestId,
    signature: BlsSignature,
) -> HistoryResult<Option<Acknowledgment>> {
    let (block, results) = read_results(log, height)?;
    let index = results.iter().position(|result| result.request_id == *id);
    Ok(index.map(|index| {
        let mut path = Vec::new();
        append_path(hash_leaves(results.iter().map(encode)), index, &mut path);
        Acknowledgment {
            format_version: FORMAT_VERSION,
            result: results[index],
            index: index as u64,
            path,
            block,
            signature,
        }
    }))
}
