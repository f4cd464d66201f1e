//! The public HTTP API of an operator (`docs/http-api.md`).

mod holdings;
mod queries;
mod reads;
mod requests;
mod scheduler;

use std::{
    io,
    sync::{Arc, LazyLock},
};

use axum::{
    Json, Router,
    routing::{get, post},
};
use vidalia_ledger::LedgerReader;
use vidalia_types::{Genesis, RegistryId, api::ErrorCode};

use self::{holdings::HoldingsIndexer, scheduler::ReadScheduler};
use crate::{
    config::Config,
    driver::CoreHandle,
    history_service::HistoryService,
    http::{ApiError, ApiResult, build_proof_routes, finish_router},
};

/// Unproved records that cost about as much as one proof.
const RECORDS_PER_PROOF: usize = 128;

static OPENAPI: LazyLock<serde_json::Value> = LazyLock::new(|| {
    serde_norway::from_str(include_str!("openapi.yaml")).expect("openapi.yaml is valid YAML")
});

/// The state of every handler.
pub struct ApiState {
    core: CoreHandle,
    genesis: Arc<Genesis>,
    registry_id: RegistryId,
    reads: ReadScheduler,
    holdings: HoldingsIndexer,
    history: HistoryService,
}

type Api = Arc<ApiState>;

impl ApiState {
    fn get_ledger(&self) -> ApiResult<LedgerReader> {
        self.core
            .frontend
            .get_ledger()
            .ok_or_else(build_unready_error)
    }

    /// See [`ReadScheduler::run_read`].
    async fn run_read<T: Send + 'static>(
        self: &Api,
        proof_count: usize,
        read: impl FnOnce(&Self) -> ApiResult<T> + Send + 'static,
    ) -> ApiResult<T> {
        let api = self.clone();
        self.reads.run_read(proof_count, move || read(&api)).await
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
        .route("/v1/status", get(reads::get_status))
        .route("/v1/openapi.json", get(async || Json(&*OPENAPI)))
        .route("/readyz", get(reads::check_readiness));
    let state = ApiState {
        reads: ReadScheduler::start(config.get_cpu_count())?,
        holdings: HoldingsIndexer::start(core.frontend.clone(), &config.queries)?,
        core,
        registry_id: genesis.compute_registry_id(),
        genesis,
        history,
    };
    Ok(finish_router(router.with_state(Arc::new(state))))
}
