//! Block proofs from the operator's own state.

use tokio::time::Instant;
use vidalia_replica::{BlockRead, BlockReadProgress, BlockSelector};
use vidalia_types::ReceiptId;
use vidalia_verify::BlockProof;

use super::state::{Api, ApiState};
use crate::http::{
    ApiResult, BlockProofSource, Reservation, charge_proof_read, create_call_reservation,
};

/// Upper bound of the memory of one pinned receipt.
const PINNED_RECEIPT_BYTES: usize = 2_048;

/// A block read, and the reservation of its memory.
pub struct AdmittedRead(BlockRead, Option<Reservation>);

impl ApiState {
    /// Starts a read, once the read budget allows it.
    pub(super) async fn admit_block_read(
        self: &Api,
        ids: Vec<ReceiptId>,
        selector: BlockSelector,
    ) -> ApiResult<AdmittedRead> {
        let reservation = create_call_reservation(ids.len() * PINNED_RECEIPT_BYTES)?;
        let follows_write = async {
            match (&selector, ids.first()) {
                (BlockSelector::MinHeight(_), Some(id)) => self.claim_writer_proof(*id).await,
                (BlockSelector::Results(_), _) => true,
                _ => false,
            }
        };
        charge_proof_read(ids.len(), follows_write).await?;
        let (frontend, now) = (&self.core.frontend, self.core.clock.get_now());
        let read = frontend.start_block_read(now, ids, selector)?;
        Ok(AdmittedRead(read, reservation))
    }

    /// Returns the proof of `read` if its block is signed by `deadline`.
    pub(super) async fn wait_for_block_proof(
        self: Api,
        AdmittedRead(read, _reservation): AdmittedRead,
        deadline: Instant,
    ) -> ApiResult<BlockProof> {
        let is_pinned = |progress| progress != BlockReadProgress::Waiting;
        (self.waiters.wait_for_block_read(&read, is_pinned, deadline)).await;
        let pinned = read.clone();
        (self.run_read(0, move |api| {
            Ok(api.core.frontend.prepare_block_read(&pinned)?)
        }))
        .await?;
        let is_ready = |progress| progress == BlockReadProgress::Ready;
        (self.waiters.wait_for_block_read(&read, is_ready, deadline)).await;
        Ok(self.core.frontend.finish_block_read(&read)?)
    }
}

impl BlockProofSource for Api {
    async fn start_block_read(
        self,
        ids: Vec<ReceiptId>,
        selector: BlockSelector,
        deadline: Instant,
    ) -> ApiResult<impl Future<Output = ApiResult<BlockProof>> + Send + 'static> {
        let read = self.admit_block_read(ids, selector).await?;
        Ok(self.wait_for_block_proof(read, deadline))
    }
}
