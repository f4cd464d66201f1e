//! `mirror`: a cache of verified checkpoints and proofs, which takes read load off the operators.

mod block_proofs;

use std::{net::SocketAddr, ops::Range, sync::Arc, time::Duration};

use axum::{
    Json, Router,
    body::Bytes,
    extract::State,
    response::IntoResponse,
    routing::{any, get},
};
use quick_cache::{Weighter, sync::Cache};
use vidalia_cli::{failure::CommandResult, logging::initialize_logging, output::Output};
use vidalia_client::{Client, ProofTarget, ReadError, get_unix_ms};
use vidalia_node::{
    config::ApiConfig,
    http::{
        ApiError, ApiResult, CheckpointFeed, FairSemaphore, Format, NO_STORE, ProofSource,
        ProofSubject, build_block_proof_routes, build_proof_routes, encode_json, finish_router,
    },
    mirror_metrics::{MirrorCounters, spawn_metrics_server},
};
use vidalia_replica::{Restriction, ServingState};
use vidalia_types::{
    Checkpoint, Period,
    api::{ErrorCode, ProofsResponse},
    limits::MAX_BACKLOG_PERIODS,
};

use self::block_proofs::BlockMirror;
use super::{registry::RegistryArguments, service::run_service};

/// About 2 days of checkpoints, in 15 MB.
const CACHED_CHECKPOINT_COUNT: usize = 100_000;
const CACHED_PROOF_BYTES: u64 = 128 << 20;
const TYPICAL_PROOF_BYTES: u64 = 5_000;
/// Reads from the operators in progress; a further cache miss of that kind waits.
const MAX_PROOF_READS: usize = 512;
const MAX_CHECKPOINT_READS: usize = 16;
/// The same for block proofs of heights that may never come.
const MAX_BLOCK_READS: usize = 2_048;
/// One client address gets this fraction of each.
const ADDRESS_SHARE_DIVISOR: usize = 4;
const RETRY_DELAY: Duration = Duration::from_secs(1);
/// The first attempt to fill a gap is immediate. The delay then doubles, for 2 minutes in total.
const GAP_ATTEMPT_COUNT: u32 = 8;
/// Pause after each unsigned period in the middle of a gap, whose read asks a quorum.
const MIDDLE_READ_PAUSE: Duration = Duration::from_millis(10);
/// In a halt no quorum may be left to state that a period is unsigned.
const MISSED_CHECKPOINT_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Debug, clap::Args)]
pub struct MirrorArguments {
    #[command(flatten)]
    registry: RegistryArguments,
    /// Address of the HTTP server
    #[arg(long, value_name = "IP:PORT")]
    listen_address: SocketAddr,
    /// Address of /metrics [default: none]
    #[arg(long, value_name = "IP:PORT")]
    admin_listen_address: Option<SocketAddr>,
    /// HTTP requests per second and client address; 0 for no limit
    #[arg(long, value_name = "N", default_value_t = ApiConfig::default().requests_per_second_per_address)]
    requests_per_second_per_address: u32,
}

type ProofKey = (ProofSubject, Period, Format);

#[derive(Clone)]
struct LengthWeighter;

impl Weighter<ProofKey, Bytes> for LengthWeighter {
    fn weight(&self, _: &ProofKey, response: &Bytes) -> u64 {
        (size_of::<(ProofKey, Bytes)>() + response.len()) as u64
    }
}

/// Holds only what `client` has verified. Concurrent misses of one entry cause one read.
#[derive(Clone)]
struct Mirror {
    client: Client,
    feed: CheckpointFeed,
    counters: MirrorCounters,
    checkpoints: Arc<Cache<Period, Checkpoint>>,
    proofs: Arc<Cache<ProofKey, Bytes, LengthWeighter>>,
    proof_reads: Arc<FairSemaphore>,
    checkpoint_reads: Arc<FairSemaphore>,
}

impl Mirror {
    /// Publishes each checkpoint as soon as it is signed.
    async fn follow_checkpoints(self) {
        let mut result = self.client.fetch_latest_checkpoint().await;
        loop {
            match result {
                Ok(checkpoint) => {
                    let previous = self.feed.get_latest().map(|previous| previous.period);
                    if previous.is_none_or(|previous| previous.get_next() < checkpoint.period) {
                        // A restart that declares signed blocks lost always leaves such a gap.
                        self.checkpoints.clear();
                        self.proofs.clear();
                        if let Some(previous) = previous {
                            tokio::spawn(self.clone().fill_gap(previous, checkpoint.period));
                        }
                    }
                    if self.get_serving_state().get_restrictions()
                        == [Restriction::CheckpointInFuture]
                    {
                        self.feed.replace_latest(checkpoint);
                    }
                    self.checkpoints.insert(checkpoint.period, checkpoint);
                    self.feed.publish_checkpoint(checkpoint);
                    let last_ended =
                        Period(Period::from_timestamp(get_unix_ms()).0.saturating_sub(1));
                    result = self
                        .client
                        .fetch_checkpoint(checkpoint.period.get_next().max(last_ended))
                        .await;
                }
                Err(error) => {
                    tracing::warn!(%error, "cannot fetch the next checkpoint");
                    tokio::time::sleep(RETRY_DELAY).await;
                    result = self.client.fetch_latest_checkpoint().await;
                }
            }
        }
    }

    /// Publishes the checkpoints between `previous` and `next`, which are signed after `next` when
    /// an outage ends. After a halt only both ends of a long gap are signed, so its middle must not
    /// delay them.
    async fn fill_gap(self, previous: Period, next: Period) {
        let middle_start = next.0.min(previous.0 + 1 + MAX_BACKLOG_PERIODS);
        let middle = middle_start..middle_start.max(next.0.saturating_sub(MAX_BACKLOG_PERIODS));
        let ends = vec![previous.0 + 1..middle.start, middle.end..next.0];
        tokio::join!(
            self.publish_periods(ends, Duration::ZERO),
            self.publish_periods(vec![middle], MIDDLE_READ_PAUSE),
        );
    }

    /// Publishes the checkpoints of the `missing` periods, and waits `pause` after a failed read.
    async fn publish_periods(&self, mut missing: Vec<Range<u64>>, pause: Duration) {
        for attempt in 0..GAP_ATTEMPT_COUNT {
            tokio::time::sleep(RETRY_DELAY * ((1 << attempt) / 2)).await;
            for period in std::mem::take(&mut missing).into_iter().flatten() {
                let read = self.client.fetch_past_checkpoint(Period(period));
                match self
                    .checkpoints
                    .get_or_insert_async(&Period(period), read)
                    .await
                {
                    Ok(checkpoint) => {
                        self.feed.publish_checkpoint(checkpoint);
                        continue;
                    }
                    Err(ReadError::Refused(_)) => tokio::time::sleep(pause).await,
                    // A further disconnection must not use up the attempts.
                    Err(_) => self.wait_for_next_checkpoint().await,
                }
                match missing.last_mut() {
                    Some(periods) if periods.end == period => periods.end += 1,
                    _ => missing.push(period..period + 1),
                }
            }
        }
    }

    async fn wait_for_next_checkpoint(&self) {
        let next = (self.feed.get_latest()).map_or(Period(0), |latest| latest.period.get_next());
        self.feed.wait_for_period(next, Duration::MAX).await.ok();
    }

    async fn read_cached_proof(&self, key: ProofKey) -> ApiResult<Bytes> {
        self.counters.proof_reads.inc();
        let read = self.read_upstream(&self.proof_reads, self.fetch_proof(&key));
        self.proofs.get_or_insert_async(&key, read).await
    }

    async fn fetch_proof(&self, (subject, period, format): &ProofKey) -> Result<Bytes, ReadError> {
        let (client, target) = (&self.client, ProofTarget::Period(*period));
        let encode_list = |proofs| format.encode_value(&ProofsResponse { proofs });
        Ok(match subject {
            ProofSubject::Batch(ids) => {
                format.encode_value(&client.fetch_batch_proof(ids, target).await?)
            }
            ProofSubject::Portfolio(id, page) => encode_json(
                client
                    .fetch_portfolio_listing(*id, *page, *period, true)
                    .await?,
            ),
            ProofSubject::Request(id) => encode_json(client.fetch_request_proof(id, target).await?),
            ProofSubject::Title(id, query) => {
                encode_json(client.fetch_title_page(*id, *query, target).await?.0)
            }
            _ if subject.get_proof_count() == 0 => encode_list(Vec::new()),
            ProofSubject::Receipt(id) => {
                format.encode_value(&client.fetch_proof(*id, target).await?)
            }
            ProofSubject::Account(id) => {
                format.encode_value(&client.fetch_account_proof(*id, target).await?)
            }
            ProofSubject::System(key) => {
                format.encode_value(&client.fetch_system_proof(*key, target).await?)
            }
            ProofSubject::Site(id) => {
                format.encode_value(&client.fetch_site_proof(*id, target).await?)
            }
            ProofSubject::Receipts(ids) => encode_list(client.fetch_proofs(ids, target).await?),
            ProofSubject::Serials(site, serials) => {
                encode_list(client.fetch_issued_proofs(*site, *serials, target).await?)
            }
        })
    }

    async fn read_upstream<T>(
        &self,
        permits: &FairSemaphore,
        read: impl Future<Output = Result<T, ReadError>>,
    ) -> ApiResult<T> {
        self.counters.upstream_reads.inc();
        let _permit = permits.acquire_permit().await?;
        (read
            .await
            .inspect_err(|_| _ = self.counters.upstream_failures.inc()))
        .map_err(|error| match error {
            ReadError::Refused(error) => ApiError(error),
            error => ApiError::new(ErrorCode::NotReady, error),
        })
    }
}

impl ProofSource for Mirror {
    fn get_feed(&self) -> &CheckpointFeed {
        &self.feed
    }

    fn get_serving_state(&self) -> ServingState {
        let latest_period = self.feed.get_latest().map(|checkpoint| checkpoint.period);
        ServingState::from_latest_period(latest_period, get_unix_ms())
    }

    fn get_time_ms(&self) -> u64 {
        get_unix_ms()
    }

    async fn read_checkpoint(&self, period: Period) -> ApiResult<Checkpoint> {
        let read = self.read_upstream(
            &self.checkpoint_reads,
            self.client.fetch_past_checkpoint(period),
        );
        self.checkpoints.get_or_insert_async(&period, read).await
    }

    /// The feed takes only current checkpoints, so it can lack the last ones before a halt.
    async fn find_missed_checkpoint(&self, period: Period) -> Option<Checkpoint> {
        if self.get_serving_state().get_restrictions().is_empty() {
            return None;
        }
        let read = tokio::time::timeout(MISSED_CHECKPOINT_TIMEOUT, self.read_checkpoint(period));
        read.await.ok()?.ok()
    }

    async fn read_proof(
        &self,
        subject: ProofSubject,
        period: Period,
        format: Format,
    ) -> ApiResult<Bytes> {
        match subject {
            // The Rust client asks for one proof as a batch, which shares the entry of a `GET`.
            ProofSubject::Receipts(ids) if ids.len() == 1 => {
                let key = (ProofSubject::Receipt(ids[0]), period, Format::Json);
                let proof = serde_json::from_slice(&self.read_cached_proof(key).await?);
                let proofs = vec![proof.map_err(ApiError::from_internal)?];
                Ok(format.encode_value(&ProofsResponse { proofs }))
            }
            subject => self.read_cached_proof((subject, period, format)).await,
        }
    }
}

/// A client whose only server is this mirror finds the members through this proof.
async fn get_committee_proof(State(mirror): State<Mirror>) -> ApiResult<impl IntoResponse> {
    let read = mirror.client.fetch_committee_proof();
    let proof = (read.await).map_err(|error| ApiError::new(ErrorCode::NotReady, error))?;
    Ok((NO_STORE, Json(proof)))
}

pub fn run_mirror(arguments: MirrorArguments, output: Output) -> CommandResult {
    let _log_guard = initialize_logging(output);
    let config = ApiConfig {
        listen_address: arguments.listen_address,
        requests_per_second_per_address: arguments.requests_per_second_per_address,
        ..ApiConfig::default()
    };
    run_service(&arguments.registry, config, |client, address| {
        tracing::info!(%address, "the mirror is listening");
        start_mirror(&client, arguments.admin_listen_address)
    })
}

fn start_mirror(client: &Client, admin_address: Option<SocketAddr>) -> anyhow::Result<Router> {
    let create_semaphore =
        |count: usize| Arc::new(FairSemaphore::new(count, count / ADDRESS_SHARE_DIVISOR));
    let mirror = Mirror {
        client: client.without_mirrors(),
        feed: CheckpointFeed::default(),
        counters: MirrorCounters::default(),
        checkpoints: Arc::new(Cache::new(CACHED_CHECKPOINT_COUNT)),
        proofs: Arc::new(Cache::with_weighter(
            (CACHED_PROOF_BYTES / TYPICAL_PROOF_BYTES) as usize,
            CACHED_PROOF_BYTES,
            LengthWeighter,
        )),
        proof_reads: create_semaphore(MAX_PROOF_READS),
        checkpoint_reads: create_semaphore(MAX_CHECKPOINT_READS),
    };
    if let Some(address) = admin_address {
        spawn_metrics_server(address, mirror.counters.clone(), mirror.feed.clone())?;
    }
    tokio::spawn(mirror.clone().follow_checkpoints());
    // `not_found` would read as an operator's statement that a record or request does not exist.
    let refuse_call = async || {
        ApiError::new(
            ErrorCode::Disabled,
            "a mirror serves only checkpoints and proofs",
        )
    };
    let permits = FairSemaphore::new(MAX_BLOCK_READS, MAX_BLOCK_READS / ADDRESS_SHARE_DIVISOR);
    let blocks = BlockMirror::start(mirror.client.clone(), mirror.counters.clone(), permits);
    let router: Router = build_proof_routes()
        .merge(build_block_proof_routes().with_state(blocks))
        .route("/v1/committee/proof", get(get_committee_proof))
        .route("/v1/{*path}", any(refuse_call))
        .with_state(mirror);
    Ok(finish_router(router))
}
