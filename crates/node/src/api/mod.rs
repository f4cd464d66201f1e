//! The public HTTP API of an operator (`docs/http-api.md`).

mod answer_signing;
mod block_proofs;
mod documents;
mod errors;
mod holdings;
mod old_acknowledgments;
mod pledge_locks;
mod queries;
pub(crate) mod read_pool;
mod reads;
mod recent_writes;
mod requests;
mod shedding;
mod site_lookups;
mod state;
mod version_ages;
mod waiters;

use std::{io, sync::Arc};

use axum::{
    Json, Router,
    middleware::from_fn_with_state,
    routing::{get, post},
};
use vidalia_ceremony::OperatorSecrets;
use vidalia_storage::FileSystem;
use vidalia_types::Genesis;

use self::{
    holdings::HoldingsIndexer,
    read_pool::ReadPool,
    recent_writes::RecentWrites,
    state::{Api, ApiState},
    waiters::Waiters,
};
use crate::{
    config::Config,
    driver::CoreHandle,
    history_service::HistoryService,
    http::{
        NO_STORE, OPENAPI, apply_read_budget, build_block_proof_routes, build_proof_routes,
        finish_router,
    },
    number_index::NumberIndex,
};

fn build_routes() -> Router<Api> {
    build_proof_routes()
        .merge(build_block_proof_routes())
        .merge(queries::build_query_routes())
        .route("/v1/requests", post(requests::submit_request))
        .route("/v1/requests/batch", post(requests::submit_batch))
        .route(
            "/v1/requests/block-proof",
            post(requests::submit_proved_batch),
        )
        .route("/v1/requests/{id}", get(requests::get_request))
        .route("/v1/receipts", post(reads::get_receipts))
        .route("/v1/receipts/ages", post(version_ages::get_version_ages))
        .route("/v1/receipts/{id}", get(reads::get_receipt))
        .route("/v1/accounts/{id}", get(reads::get_account))
        .route(
            "/v1/accounts/{id}/locks",
            get(pledge_locks::list_pledge_locks),
        )
        .route("/v1/sites/{id}", get(reads::get_site))
        .route(
            "/v1/sites/{id}/active",
            get(site_lookups::list_active_receipts),
        )
        .route("/v1/sites/{id}/numbers", get(site_lookups::look_up_number))
        .route("/v1/blocks/{height}", get(reads::get_block))
        .route("/v1/info", get(reads::get_info))
        .route("/v1/governance", get(reads::get_governance))
        .route("/v1/governance/check", post(reads::check_proposal))
        .route("/v1/status", get(reads::get_status))
        .route(
            "/v1/openapi.json",
            get(async || (NO_STORE, Json(&*OPENAPI))),
        )
}

pub fn build_api_router(
    core: CoreHandle,
    genesis: Arc<Genesis>,
    config: &Config,
    history: HistoryService,
    bulk_directory: Arc<dyn FileSystem>,
    secrets: &OperatorSecrets,
) -> io::Result<Router> {
    crate::feed_backfill::start_feed_backfill(core.feed.clone(), core.frontend.clone())?;
    let generated_count = genesis.test_state.map_or(0, |state| state.receipt_count);
    let state = Arc::new(ApiState {
        numbers: NumberIndex::start(core.frontend.clone(), bulk_directory, generated_count)?,
        started_at_ms: core.clock.get_now().unix_ms,
        waiters: Waiters::start(&core),
        recent_writes: RecentWrites::default(),
        reads: ReadPool::start(config.get_cpu_count())?,
        holdings: HoldingsIndexer::start(core.frontend.clone(), &config.queries)?,
        core,
        registry_id: genesis.compute_registry_id(),
        genesis,
        history,
        identity_key: secrets.identity_key.clone(),
    });
    let router = finish_router(build_routes().with_state(state.clone()))
        .layer(from_fn_with_state(
            state.clone(),
            answer_signing::sign_answer,
        ))
        .layer(from_fn_with_state(state, shedding::shed_call));
    Ok(apply_read_budget(router, config.get_cpu_count()))
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn describe_every_path_of_the_router() {
        // A `Router` lists its paths only in its `Debug` output.
        let router = format!("{:?}", build_routes());
        let (routes, _) = router.split_once("fallback_router").unwrap();
        let is_path = |text: &&str| text.starts_with('/');
        let served = BTreeSet::from_iter(routes.split('"').filter(is_path));
        let described = OPENAPI["paths"].as_object().unwrap().keys();
        assert_eq!(served, described.map(String::as_str).collect());
    }
}
