//! The public HTTP API of an operator (`docs/http-api.md`).

mod documents;
mod holdings;
mod old_acknowledgments;
mod queries;
mod read_pool;
mod reads;
mod recent_writes;
mod requests;
mod versions;
mod waiters;

use std::{io, sync::Arc, time::Duration};

use axum::{
    Json, Router,
    routing::{get, post},
};
use tokio::time::{Instant, sleep};
use vidalia_ledger::LedgerReader;
use vidalia_replica::Capability;
use vidalia_types::{Genesis, RegistryId, api::ErrorCode};

use self::{
    holdings::HoldingsIndexer, read_pool::ReadPool, recent_writes::RecentWrites, waiters::Waiters,
};
use crate::{
    config::Config,
    driver::CoreHandle,
    history_service::HistoryService,
    http::{
        ApiError, ApiResult, OPENAPI, apply_read_budget, build_proof_routes, charge_read,
        finish_router,
    },
};

/// Unproved records that cost about as much as one proof.
const RECORDS_PER_PROOF: usize = 128;

/// Longest wait of a read for a recent block, and the interval at which it looks for one.
const BLOCK_TIMEOUT: Duration = Duration::from_secs(2);
const BLOCK_POLL_INTERVAL: Duration = Duration::from_millis(25);

/// The state of every handler.
pub struct ApiState {
    core: CoreHandle,
    genesis: Arc<Genesis>,
    registry_id: RegistryId,
    reads: ReadPool,
    recent_writes: RecentWrites,
    waiters: Waiters,
    holdings: HoldingsIndexer,
    history: HistoryService,
}

type Api = Arc<ApiState>;

impl ApiState {
    fn check_capability(&self, capability: Capability) -> ApiResult<()> {
        let state = self
            .core
            .frontend
            .get_serving_state(self.core.clock.get_now());
        Ok(state.check_capability(capability)?)
    }

    /// Waits until the operator has executed a block that was proposed at most `max_age_ms` before
    /// this call. With 0, the state includes every request that was acknowledged before the call.
    async fn wait_for_recent_block(&self, max_age_ms: u64) -> ApiResult<()> {
        let min_timestamp_ms = self.core.clock.get_now().unix_ms.saturating_sub(max_age_ms);
        let deadline = Instant::now() + BLOCK_TIMEOUT;
        loop {
            self.check_capability(Capability::ReadState)?;
            if self.core.frontend.get_executed_timestamp_ms() >= min_timestamp_ms {
                return Ok(());
            }
            if Instant::now() >= deadline {
                let message = format!(
                    "the operator has executed no block with timestamp_ms {min_timestamp_ms} or later"
                );
                return Err(ApiError::new(ErrorCode::NotReady, message));
            }
            sleep(BLOCK_POLL_INTERVAL).await;
        }
    }

    /// Returns the ledger for an answer from its last executed block.
    fn get_ledger(&self) -> ApiResult<LedgerReader> {
        self.check_capability(Capability::ReadState)?;
        self.core
            .frontend
            .get_ledger()
            .ok_or_else(build_unready_error)
    }

    /// Runs `read`, which may block, once the budget allows the cost of `proof_count` proofs.
    async fn run_read<T: Send + 'static>(
        self: &Api,
        proof_count: usize,
        read: impl FnOnce(&Self) -> ApiResult<T> + Send + 'static,
    ) -> ApiResult<T> {
        charge_read(proof_count).await?;
        let api = self.clone();
        self.reads.run_read(move || read(&api)).await?
    }
}

fn build_unready_error() -> ApiError {
    ApiError::new(
        ErrorCode::NotReady,
        "the operator is loading its state or catching up",
    )
}

pub fn build_api_router(
    core: CoreHandle,
    genesis: Arc<Genesis>,
    config: &Config,
    history: HistoryService,
) -> io::Result<Router> {
    let router = build_proof_routes()
        .merge(queries::build_query_routes())
        .route("/v1/requests", post(requests::submit_request))
        .route("/v1/requests/batch", post(requests::submit_batch))
        .route("/v1/requests/{id}", get(requests::get_request))
        .route("/v1/receipts", post(reads::get_receipts))
        .route("/v1/receipts/{id}", get(reads::get_receipt))
        .route("/v1/accounts/{id}", get(reads::get_account))
        .route("/v1/sites/{id}", get(reads::get_site))
        .route("/v1/blocks/{height}", get(reads::get_block))
        .route("/v1/info", get(reads::get_info))
        .route("/v1/governance", get(reads::get_governance))
        .route("/v1/governance/check", post(reads::check_proposal))
        .route("/v1/governance/activation", post(versions::submit_approval))
        .route("/v1/status", get(reads::get_status))
        .route("/v1/openapi.json", get(async || Json(&*OPENAPI)));
    let state = ApiState {
        waiters: Waiters::start(&core),
        recent_writes: RecentWrites::default(),
        reads: ReadPool::start(config.get_cpu_count())?,
        holdings: HoldingsIndexer::start(core.frontend.clone(), &config.queries)?,
        core,
        registry_id: genesis.compute_registry_id(),
        genesis,
        history,
    };
    let router = finish_router(router.with_state(Arc::new(state)));
    Ok(apply_read_budget(router, config.get_cpu_count()))
}
