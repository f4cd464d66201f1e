//! The state that all handlers share.

use std::{sync::Arc, time::Duration};

use tokio::time::{Instant, sleep};
use vidalia_crypto::SigningKey;
use vidalia_ledger::LedgerReader;
use vidalia_replica::Capability;
use vidalia_types::{
    Genesis, Height, ReceiptId, RegistryId, api::ErrorCode, limits::MAX_CLOCK_LEAD_MS,
};

use super::{
    errors::build_unready_error, holdings::HoldingsIndexer, read_pool::ReadPool,
    recent_writes::RecentWrites, waiters::Waiters,
};
use crate::{
    driver::CoreHandle,
    history_service::HistoryService,
    http::{ApiError, ApiResult, charge_read},
    number_index::NumberIndex,
};

/// Unproved records that cost about as much as one proof.
pub(super) const RECORDS_PER_PROOF: usize = 128;

/// Greatest age of the requests that a single record or a "not found" may omit. A healthy operator
/// has a later block, so the read of a version before a write does not wait.
pub(super) const MAX_RECORD_AGE_MS: u64 = 1_000;

/// Longest wait of a read for a recent block, and the interval at which it looks for one.
const BLOCK_TIMEOUT: Duration = Duration::from_millis(2_000 + MAX_CLOCK_LEAD_MS);

const BLOCK_POLL_INTERVAL: Duration = Duration::from_millis(25);

/// The state of every handler.
pub struct ApiState {
    pub(crate) core: CoreHandle,
    pub(crate) genesis: Arc<Genesis>,
    pub(crate) registry_id: RegistryId,
    pub(crate) identity_key: SigningKey,
    /// The Unix time at which this process began to serve.
    pub(crate) started_at_ms: u64,
    pub(crate) reads: ReadPool,
    pub(crate) recent_writes: RecentWrites,
    pub(crate) waiters: Waiters,
    pub(crate) holdings: HoldingsIndexer,
    pub(crate) history: HistoryService,
    pub(crate) numbers: Arc<NumberIndex>,
}

pub(super) type Api = Arc<ApiState>;

impl ApiState {
    pub(super) fn check_capability(&self, capability: Capability) -> ApiResult<()> {
        let state = self
            .core
            .frontend
            .get_serving_state(self.core.clock.get_now());
        Ok(state.check_capability(capability)?)
    }

    /// Waits until the state includes every request that was acknowledged `max_age_ms` before now.
    pub(super) async fn wait_for_recent_block(&self, max_age_ms: u64) -> ApiResult<()> {
        self.wait_for_block(self.compute_min_timestamp_ms(max_age_ms))
            .await
    }

    /// Returns the timestamp from which on a block cannot have been certified over `max_age_ms` ago.
    pub(super) fn compute_min_timestamp_ms(&self, max_age_ms: u64) -> u64 {
        (self.core.clock.get_now().unix_ms + MAX_CLOCK_LEAD_MS).saturating_sub(max_age_ms)
    }

    /// Waits until the operator has executed a block with `min_timestamp_ms` or later.
    pub(super) async fn wait_for_block(&self, min_timestamp_ms: u64) -> ApiResult<()> {
        let is_executed = || self.core.frontend.get_executed_timestamp_ms() >= min_timestamp_ms;
        (self.wait_for_execution(is_executed, ("timestamp_ms", min_timestamp_ms))).await
    }

    /// Waits until the operator has executed the block at `height`.
    pub(super) async fn wait_for_height(&self, height: Height) -> ApiResult<()> {
        let is_executed = || self.core.frontend.get_executed_height() >= height;
        (self.wait_for_execution(is_executed, ("height", height.0))).await
    }

    /// The error names the awaited `field` of a block and its `minimum`.
    async fn wait_for_execution(
        &self,
        is_executed: impl Fn() -> bool,
        (field, minimum): (&str, u64),
    ) -> ApiResult<()> {
        let deadline = Instant::now() + BLOCK_TIMEOUT;
        loop {
            self.check_capability(Capability::ReadState)?;
            if is_executed() {
                return Ok(());
            }
            if Instant::now() >= deadline {
                let message =
                    format!("the operator has executed no block with {field} {minimum} or later");
                return Err(ApiError::new(ErrorCode::NotReady, message));
            }
            sleep(BLOCK_POLL_INTERVAL).await;
        }
    }

    /// Returns the ledger for an answer from its last executed block.
    pub(super) fn get_ledger(&self) -> ApiResult<LedgerReader> {
        self.check_capability(Capability::ReadState)?;
        self.core
            .frontend
            .get_ledger()
            .ok_or_else(build_unready_error)
    }

    /// Runs `RecentWrites::claim_proof` on a thread that may block.
    pub(super) async fn claim_writer_proof(self: &Api, id: ReceiptId) -> bool {
        let api = self.clone();
        let claim_proof = move || api.recent_writes.claim_proof(&api.core.frontend, id);
        let record_stall = || self.core.frontend.record_stalled_read();
        (self.reads.run_timed_read(claim_proof, record_stall).await).unwrap_or(false)
    }

    /// Runs `read`, which may block, once the budget allows the cost of `proof_count` proofs.
    pub(super) async fn run_read<T: Send + 'static>(
        self: &Api,
        proof_count: usize,
        read: impl FnOnce(&Self) -> ApiResult<T> + Send + 'static,
    ) -> ApiResult<T> {
        charge_read(proof_count).await?;
        let api = self.clone();
        let record_stall = || self.core.frontend.record_stalled_read();
        (self.reads.run_timed_read(move || read(&api), record_stall)).await?
    }
}
