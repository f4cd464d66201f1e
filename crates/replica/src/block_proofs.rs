//! Block proofs, as a driver obtains them from the `Frontend`.

use std::sync::Arc;

use parking_lot::Mutex;
use vidalia_ledger::LedgerReader;
use vidalia_types::{BlsSignature, Height, Now, ReceiptId, limits::FORMAT_VERSION};
use vidalia_verify::{BlockProof, MAX_BLOCK_AGE_MS, ProofPage};

use crate::{
    BlockSelector, Capability, Frontend, ReadError,
    block_reads::{Pin, ReadState},
};

/// What a [`BlockRead`] waits for. It can change with each `Action::Notify`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum BlockReadProgress {
    /// The selected block has not executed.
    Waiting,
    /// The block at this height is not signed yet. If that lasts, the driver sends
    /// `Input::RequestBlockSignature`.
    Unsigned(Height),
    /// `Frontend::finish_block_read` has its final result.
    Ready,
}

/// A read of a block proof. Dropping all of its clones cancels it.
#[derive(Clone)]
pub struct BlockRead {
    frontend: Frontend,
    ledger: LedgerReader,
    state: Arc<ReadState>,
    /// The result of `Frontend::prepare_block_read`.
    pages: Arc<Mutex<Option<Vec<ProofPage>>>>,
}

impl BlockRead {
    pub fn get_progress(&self) -> BlockReadProgress {
        self.find_signed_pin()
            .err()
            .unwrap_or(BlockReadProgress::Ready)
    }

    fn find_signed_pin(&self) -> Result<(&Pin, BlsSignature), BlockReadProgress> {
        let pin = self.state.pin.get().ok_or(BlockReadProgress::Waiting)?;
        let pin = pin.as_ref().ok_or(BlockReadProgress::Ready)?;
        let block = &pin.receipts.block;
        let height = block.record.height;
        // The core publishes a block after its job, so the pin can be earlier.
        let is_published = height <= self.frontend.get_executed_height();
        match self.frontend.get_recent_block(height) {
            Some((digest, Some(signature))) if digest == *block => Ok((pin, signature)),
            Some((digest, None)) if digest == *block => Err(BlockReadProgress::Unsigned(height)),
            None if !is_published => Err(BlockReadProgress::Unsigned(height)),
            // The block is too old, or excluded, or of a state that has been replaced.
            _ => Err(BlockReadProgress::Ready),
        }
    }
}

impl Frontend {
    /// Starts to prove those of the receipts `ids` that exist in the block of `selector`. The core
    /// orders a nonce with its next batch.
    pub fn start_block_read(
        &self,
        now: Now,
        ids: Vec<ReceiptId>,
        selector: BlockSelector,
    ) -> Result<BlockRead, ReadError> {
        self.get_serving_state(now)
            .check_capability(match selector {
                BlockSelector::Nonce(_) => Capability::AdmitClients,
                BlockSelector::MinHeight(_) | BlockSelector::Results(_) => Capability::ReadState,
            })?;
        self.check_lag()?;
        let ledger = self.get_ledger().ok_or(ReadError::NotReady)?;
        // Only a write or a nonce would end the wait for a block with results.
        if let BlockSelector::MinHeight(height) = selector
            && height <= self.get_executed_height()
            && ledger.get_provable_height() < Some(height)
        {
            return Err(ReadError::NoSignedBlock);
        }
        // The caller's next operator answers sooner than this one catches up.
        if let BlockSelector::MinHeight(height) = selector
            && height > self.get_executed_height()
            && self.get_executed_timestamp_ms() + MAX_BLOCK_AGE_MS < now.unix_ms
        {
            return Err(ReadError::NotReady);
        }
        Ok(BlockRead {
            state: self
                .block_reads
                .start_read(&ledger, ids, selector, now.unix_ms),
            frontend: self.clone(),
            pages: Arc::default(),
            ledger,
        })
    }

    /// Proves the receipts of `read`, whose progress is not `Waiting`. It reads from the disk, and may
    /// wait for the block in execution, so a driver calls it while the block is still unsigned.
    pub fn prepare_block_read(&self, read: &BlockRead) -> Result<(), ReadError> {
        let pin = read.state.pin.get().and_then(Option::as_ref);
        let pages = self.prove_pin(read, pin.ok_or(ReadError::NoSignedBlock)?)?;
        *read.pages.lock() = Some(pages);
        Ok(())
    }

    fn prove_pin(&self, read: &BlockRead, pin: &Pin) -> Result<Vec<ProofPage>, ReadError> {
        Self::report_corruption(
            &read.ledger,
            read.ledger.prove_pinned_receipts(&pin.receipts),
        )
    }

    /// Returns the proof of `read`, or `ReadError::NoSignedBlock` before it is ready. It blocks only
    /// without an earlier `prepare_block_read`.
    pub fn finish_block_read(&self, read: &BlockRead) -> Result<BlockProof, ReadError> {
        let (pin, signature) = (read.find_signed_pin()).map_err(|_| ReadError::NoSignedBlock)?;
        let pages = read.pages.lock().take();
        let pages = pages.map_or_else(|| self.prove_pin(read, pin), Ok)?;
        Ok(BlockProof {
            format_version: FORMAT_VERSION,
            block: pin.receipts.block,
            signature,
            state: pin.receipts.state,
            pages,
            nonce_proof: pin.nonce_proof.clone(),
        })
    }
}
