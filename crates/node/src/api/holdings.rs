//! The low-priority thread that builds the holdings index of each state that the operator loads.

use std::{io, thread, time::Duration};

use tokio::time::{Instant, sleep};
use vidalia_replica::Frontend;
use vidalia_types::api::ErrorCode;

use super::errors::build_unready_error;
use crate::{
    config::QueriesConfig,
    history_service::{CATCH_UP_INTERVAL, CATCH_UP_TIMEOUT, StartSignal, spawn_indexer},
    http::{ApiError, ApiResult},
};

/// Interval at which the thread looks for a newly loaded state.
const POLL_INTERVAL: Duration = Duration::from_millis(500);

pub struct HoldingsIndexer {
    frontend: Frontend,
    /// `None` if the index is disabled.
    start_signal: Option<StartSignal>,
}

impl HoldingsIndexer {
    pub fn start(frontend: Frontend, config: &QueriesConfig) -> io::Result<Self> {
        let source = frontend.clone();
        let build_indexes = move || loop {
            if let Some(ledger) = source.get_ledger() {
                ledger.prepare_holdings();
            }
            thread::sleep(POLL_INTERVAL);
        };
        let start_signal =
            (config.holdings).then(|| spawn_indexer("holdings", config, build_indexes));
        Ok(Self {
            frontend,
            start_signal: start_signal.transpose()?,
        })
    }

    /// Waits for the index without occupying a thread.
    pub async fn wait_until_ready(&self) -> ApiResult<()> {
        let Some(start_signal) = &self.start_signal else {
            let message = "this operator has set queries.holdings to false";
            return Err(ApiError::new(ErrorCode::Disabled, message));
        };
        start_signal.set(()).ok();
        let deadline = Instant::now() + CATCH_UP_TIMEOUT;
        while !(self.frontend.get_ledger().ok_or_else(build_unready_error)?).has_holdings_index() {
            if Instant::now() >= deadline {
                let message = "the operator is building its holdings index";
                return Err(ApiError::new(ErrorCode::NotReady, message));
            }
            sleep(CATCH_UP_INTERVAL).await;
        }
        Ok(())
    }
}
