//! Stores the block signatures that a removed operator hands over.

use vidalia_storage::{FileSystem, LogReader, SignatureSlot, StorageResult, write_signatures};
use vidalia_types::encode;

use crate::offers::CheckpointVerifier;

/// Most slots of one message, which then is within the size limit of a request.
pub(crate) const MAX_SLOT_COUNT: usize = 64;
/// What the read of a digest and the check of its signature count toward a client's rate.
const CHARGED_BYTES_PER_CHECK: usize = 16 << 10;

/// Durably stores those of the descending `slots` that `directory` lacks, and returns the response
/// for `Item::RetainedSignatures`. It is `None` if `log` lacks a block, or a signature is invalid.
pub(crate) fn store_signatures(
    (directory, log): (&dyn FileSystem, &LogReader),
    verifier: &CheckpointVerifier,
    slots: &[SignatureSlot],
    charged_bytes: &mut usize,
) -> StorageResult<Option<Vec<u8>>> {
    let (gaps, mut signatures) = (log.list_gaps(), Vec::new());
    let slots = &slots[..slots.len().min(MAX_SLOT_COUNT)];
    for slot in slots {
        if gaps.iter().any(|gap| gap.contains(&slot.height)) {
            return Ok(None);
        }
        if SignatureSlot::read_height(directory, slot.height)? == Some(*slot) {
            continue;
        }
        *charged_bytes += CHARGED_BYTES_PER_CHECK;
        let Some(execution) = log.read_execution(slot.height)? else {
            return Ok(None);
        };
        // The sender does not know that a slot is torn, or that of a replaced block.
        if let Some(signature) = slot.find_signature(&execution.digest) {
            if !verifier.verify_block_signature(&execution.digest, &signature) {
                return Ok(None);
            }
            signatures.push((execution.digest, signature));
        }
    }
    write_signatures(directory, &signatures)?;
    Ok(slots.last().map(|slot| encode(&vec![slot.height])))
}
