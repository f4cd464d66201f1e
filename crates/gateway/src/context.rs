//! What all calls share.

use std::{sync::Arc, time::Duration};

use parking_lot::Mutex;
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore},
    time::{Instant, sleep},
};
use vidalia_client::Client;

use crate::{
    block_reads::BlockReader,
    error::{ApiError, ApiResult, ErrorCode},
    submissions::Submitter,
    version_reads::VersionReader,
    webhooks::Webhooks,
};

/// Portfolios in progress. Each can have a temporary file of 2 KB for each receipt.
const MAX_PORTFOLIOS: usize = 8;
const PROBE_INTERVAL: Duration = Duration::from_secs(1);
/// The gateway is ready for this long after it has verified a current checkpoint.
const READINESS_DURATION: Duration = Duration::from_secs(5);

pub type Gateway = Arc<Context>;

/// A limit on calls in progress, beyond which they are refused.
pub struct CallLimit {
    permits: Arc<Semaphore>,
    count: usize,
    name: &'static str,
}

impl CallLimit {
    pub fn new(count: usize, name: &'static str) -> Self {
        Self {
            permits: Arc::new(Semaphore::new(count)),
            count,
            name,
        }
    }

    pub fn try_acquire_permit(&self) -> ApiResult<OwnedSemaphorePermit> {
        self.permits.clone().try_acquire_owned().map_err(|_| {
            let message = format!(
                "{} {} are in progress, which is the limit",
                self.count, self.name
            );
            ApiError::new(ErrorCode::Overloaded, message)
        })
    }
}

pub struct Context {
    pub client: Client,
    pub reader: BlockReader,
    pub version_reader: VersionReader,
    pub submitter: Submitter,
    pub portfolio_limit: CallLimit,
    webhooks: Option<Webhooks>,
    last_probe: Arc<Mutex<Option<Instant>>>,
}

/// Also keeps the registry id, the clock offset and a connection ready for the next call.
async fn probe_registry(client: Client, last_probe: Arc<Mutex<Option<Instant>>>) {
    loop {
        match tokio::try_join!(client.get_registry_id(), client.fetch_latest_checkpoint()) {
            Ok(_) => {
                client.check_clock().await;
                *last_probe.lock() = Some(Instant::now());
            }
            Err(error) => tracing::warn!(%error, "the registry has no current checkpoint"),
        }
        sleep(PROBE_INTERVAL).await;
    }
}

impl Context {
    pub fn start(client: Client, webhooks: Option<Webhooks>) -> Self {
        let last_probe = Arc::default();
        tokio::spawn(probe_registry(client.clone(), Arc::clone(&last_probe)));
        Self {
            reader: BlockReader::start(client.clone()),
            version_reader: VersionReader::start(client.clone()),
            submitter: Submitter::start(client.clone()),
            portfolio_limit: CallLimit::new(MAX_PORTFOLIOS, "portfolio reads"),
            client,
            webhooks,
            last_probe,
        }
    }

    pub fn is_ready(&self) -> bool {
        (self.last_probe.lock()).is_some_and(|time| time.elapsed() < READINESS_DURATION)
    }

    pub fn get_webhooks(&self) -> ApiResult<&Webhooks> {
        let message = "webhooks need the gateway's options --state-directory and --webhook-origin";
        (self.webhooks.as_ref()).ok_or_else(|| ApiError::new(ErrorCode::Forbidden, message))
    }
}
