//! Construction of a client and the state that its clones share.

use std::{
    collections::BTreeSet,
    sync::{
        Arc,
        atomic::{AtomicU64, AtomicUsize},
    },
    time::{Duration, SystemTime, UNIX_EPOCH},
};

use tokio::{
    sync::{Mutex, OnceCell},
    time::Instant,
};
use vidalia_types::{BlsPublicKey, RegistryId, api::RegistryFile, get_fault_limit};
use vidalia_verify::{GroupKey, Verifier};

use crate::{
    ConfigurationError, Statistics, ThroughputWindow,
    clock::OffsetCache,
    coalescing::Coalescer,
    failover::{
        Plan,
        driver::{Driver, Exchange},
    },
    members::Members,
    operator_time::FloorCache,
    transport::Transport,
};

const INITIAL_WINDOW_PAGES: usize = 8;
const MIN_UPLOAD_BYTES: usize = 32 * 1024;
/// Well below the time that an operator allows for a request body.
const TARGET_UPLOAD_DURATION: Duration = Duration::from_secs(3);

/// Returns the Unix time in milliseconds, or 0 if the clock is set before 1970.
pub fn get_unix_ms() -> u64 {
    let elapsed = SystemTime::now().duration_since(UNIX_EPOCH);
    elapsed.unwrap_or_default().as_millis() as u64
}

/// The timeouts and the clock of a [`Client`].
#[derive(Clone, Copy, Debug)]
pub struct ClientOptions {
    /// Time from signing to the expiry of a request.
    pub request_lifetime: Duration,
    /// Longest duration of a submission, which also ends shortly after its requests expire.
    pub submit_timeout: Duration,
    /// Longest duration of a read, from the end of the period that it waits for.
    pub read_timeout: Duration,
    /// Longest time by which a call outlasts its timeout, while a large response of known length arrives
    /// at a rate that completes it within that time.
    pub max_timeout_extension: Duration,
    /// Returns the device's Unix time in milliseconds.
    pub get_time_ms: fn() -> u64,
}

impl Default for ClientOptions {
    fn default() -> Self {
        Self {
            request_lifetime: Duration::from_secs(20),
            submit_timeout: Duration::from_secs(60),
            read_timeout: Duration::from_secs(20),
            max_timeout_extension: Duration::ZERO,
            get_time_ms: get_unix_ms,
        }
    }
}

pub(crate) struct Shared {
    pub driver: Driver,
    /// The latest period whose checkpoint this client has verified.
    pub signed_period: AtomicU64,
    /// Pages of one batch that may be in flight together.
    pub window_pages: AtomicUsize,
    /// Of the bytes of submissions that await a response head.
    pub upload_window: ThroughputWindow,
    pub coalescer: Coalescer,
    pub verifier: Verifier,
    pub registry_id: OnceCell<RegistryId>,
    /// Locked while the committee is read.
    pub members: Mutex<Option<Arc<Members>>>,
    /// The end of the last refresh of `members`. Locked during one.
    pub members_refreshed_at: Mutex<Instant>,
    pub time_floor: FloorCache,
    pub clock_offset: OffsetCache,
    /// Held while `clock_offset` is measured.
    pub clock_measurement: Mutex<()>,
}

/// A handle to a registry. Clones share connections, verified signatures and operator health.
#[derive(Clone)]
pub struct Client {
    pub(crate) shared: Arc<Shared>,
    pub(crate) options: ClientOptions,
    pub(crate) first_operator: Option<usize>,
    pub(crate) uses_mirrors: bool,
    pub(crate) write_start: Option<Instant>,
}

impl Client {
    /// Creates a client of the operators at `api_urls`.
    pub fn new(
        group_key: &BlsPublicKey,
        api_urls: impl IntoIterator<Item = impl AsRef<str>>,
    ) -> Result<Self, ConfigurationError> {
        Self::from_transport(group_key, Transport::new(api_urls, &[])?)
    }

    fn from_transport(
        group_key: &BlsPublicKey,
        transport: Transport,
    ) -> Result<Self, ConfigurationError> {
        let shared = Shared {
            driver: Driver::new(transport),
            signed_period: AtomicU64::new(0),
            window_pages: AtomicUsize::new(INITIAL_WINDOW_PAGES),
            upload_window: ThroughputWindow::new(MIN_UPLOAD_BYTES, TARGET_UPLOAD_DURATION),
            coalescer: Coalescer::default(),
            verifier: Verifier::new(GroupKey::parse(group_key)?),
            registry_id: OnceCell::new(),
            members: Mutex::default(),
            members_refreshed_at: Mutex::new(Instant::now()),
            time_floor: FloorCache::default(),
            clock_offset: OffsetCache::default(),
            clock_measurement: Mutex::default(),
        };
        Ok(Self {
            shared: Arc::new(shared),
            options: ClientOptions::default(),
            first_operator: None,
            uses_mirrors: true,
            write_start: None,
        })
    }

    /// Creates a client from the content of a registry file.
    pub fn from_registry(registry: &RegistryFile) -> Result<Self, ConfigurationError> {
        let mut ids = BTreeSet::new();
        if let Some(id) = (registry.operators.iter().filter_map(|operator| operator.id))
            .find(|id| !ids.insert(*id))
        {
            return Err(ConfigurationError::DuplicateOperator(id));
        }
        let api_urls = registry.operators.iter().map(|operator| &operator.api_url);
        let client = Self::from_transport(
            &registry.group_public_key,
            Transport::new(api_urls, &registry.mirrors)?,
        )?;
        if let Some(registry_id) = registry.registry_id {
            let result = client.shared.registry_id.set(registry_id);
            result.expect("a new client has no registry_id");
        }
        Ok(client)
    }

    /// Returns a clone that uses `options`.
    #[must_use]
    pub fn with_options(&self, options: ClientOptions) -> Self {
        Self {
            options,
            ..self.clone()
        }
    }

    /// Returns a clone that first contacts the operator at `index` modulo the operator count,
    /// unless that operator failed or was slow recently. By default the client prefers a near one.
    #[must_use]
    pub fn with_first_operator(&self, index: usize) -> Self {
        Self {
            first_operator: Some(index % self.get_operator_count()),
            ..self.clone()
        }
    }

    /// Returns a clone whose [`Client::write_receipt`] signs only a version that existed at
    /// `started_at`. Operators date a version for about a minute, after which that write fails.
    #[must_use]
    pub fn with_write_start(&self, started_at: Instant) -> Self {
        Self {
            write_start: Some(started_at),
            ..self.clone()
        }
    }

    /// Returns a clone that reads only from operators.
    #[must_use]
    pub fn without_mirrors(&self) -> Self {
        Self {
            uses_mirrors: false,
            ..self.clone()
        }
    }

    /// Replaces the operator at `index` modulo the operator count, for all clones. `api_url` may
    /// use `https` only if one of the initial URLs does.
    pub fn set_operator_url(&self, index: usize, api_url: &str) -> Result<(), ConfigurationError> {
        let operator = index % self.get_operator_count();
        self.shared.driver.transport.set_url(operator, api_url)
    }

    pub fn get_operator_count(&self) -> usize {
        self.shared.driver.transport.get_operator_count()
    }

    /// Returns the verifier, which caches the group signatures that this client has checked.
    pub fn get_verifier(&self) -> &Verifier {
        &self.shared.verifier
    }

    pub fn get_statistics(&self) -> Statistics {
        self.shared.driver.get_statistics()
    }

    /// See [`Driver::run_exchange`].
    pub(crate) async fn run_exchange(
        &self,
        driver: &Driver,
        exchange: &mut impl Exchange,
        plan: Plan,
        timeout: Duration,
        record_head: impl Fn(),
    ) -> String {
        let record_date = |date_ms| {
            self.shared
                .clock_offset
                .record_operator_time(date_ms, (self.options.get_time_ms)())
        };
        driver
            .run_exchange(
                exchange,
                plan,
                timeout,
                self.options.max_timeout_extension,
                record_head,
                record_date,
            )
            .await
    }

    /// Returns the least number of listed operators that includes an honest one, if the list is true.
    pub(crate) fn get_agreement_count(&self) -> usize {
        get_fault_limit(self.get_operator_count()) + 1
    }
}
