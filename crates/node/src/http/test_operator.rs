//! The API of an operator with one core, in front of a simulated registry.

use std::{
    net::Ipv4Addr,
    sync::{Arc, mpsc},
    time::Duration,
};

use axum::{
    Router,
    body::{Body, Bytes, to_bytes},
    extract::Request,
    http::header,
    response::Response,
};
use futures_util::FutureExt;
use tokio::sync::watch;
use tower::ServiceExt;
use vidalia_crypto::{derive_test_account_key, sign_request};
use vidalia_replica::{Frontend, Input};
use vidalia_simulator::{Cluster, Delivery, Scenario, Setup};
use vidalia_types::{api::BINARY_CONTENT_TYPE, limits::FORMAT_VERSION, *};

use crate::{
    api::build_api_router,
    clock::{Clock, CoreClock},
    config::Config,
    driver::CoreHandle,
    history_service::HistoryService,
    http::{AddressBudget, CheckpointFeed, limits::AddressLimits},
    transport::{Mailbox, Notifier},
};

/// The real time after which a call that waits for the read budget proceeds.
const CLOCK_GUARD_TIMEOUT: Duration = Duration::from_secs(120);

pub struct Operator {
    pub frontend: Frontend,
    cluster: Cluster<'static>,
    router: Router,
    limits: AddressLimits,
    client_count: u32,
    inputs: Mailbox<Input>,
    notifications: watch::Sender<()>,
    _poll: mio::Poll,
    /// A paused clock does not advance until this is dropped, or for `CLOCK_GUARD_TIMEOUT`.
    /// The read budget thus has only its burst.
    _clock_guard: mpsc::Sender<()>,
}

impl Operator {
    pub fn start(receipt_count: u64, active_receipt_count: Option<u64>) -> Self {
        let scenario = Box::leak(Box::new(Scenario {
            load_ms: 0,
            ..Scenario::new(0, Setup::new(4))
        }));
        let adjust_genesis = |genesis: &mut Genesis| {
            genesis.parameters.snapshot_interval_periods = 60;
            genesis.test_state = (genesis.test_state).map(|state| TestState {
                receipt_count,
                active_receipt_count,
                ..state
            });
        };
        let mut cluster = Cluster::open_with(scenario, adjust_genesis).unwrap();
        // The clock of the API stops here, so the blocks of the next second stay recent.
        let unix_ms = cluster.get_unix_ms();
        cluster.run_for(1_000).unwrap();
        let (id, poll) = (OperatorId(0), mio::Poll::new().unwrap());
        let frontend = cluster.get_frontend(id).unwrap();
        let boot_unix_ms = frontend.correct_clock_reading(Now::default()).unix_ms;
        let reading = Now {
            monotonic_ms: unix_ms - boot_unix_ms,
            unix_ms,
        };
        let (sender, inputs) = Notifier::new(poll.registry()).unwrap().create_mailbox(64);
        let core = CoreHandle {
            clock: CoreClock {
                system: Clock::from_fixed_reading(reading),
                frontend: frontend.clone(),
            },
            frontend: frontend.clone(),
            inputs: sender,
            feed: CheckpointFeed::default(),
            notifications: watch::Sender::default(),
            should_stop: Arc::default(),
        };
        let config: Config = toml::from_str(
            "operator = 0\ncpu_count = 1\ngenesis_file = ''\ndata_directory = ''\nsecrets_directory = ''",
        )
        .unwrap();
        let (bulk, notifications) = (cluster.get_disks(id).get_bulk(), core.notifications.clone());
        let history = HistoryService::start(frontend.clone(), bulk.clone(), &config.queries);
        let genesis = Arc::new(cluster.get_genesis().clone());
        let secrets = cluster.load_secrets(id);
        let router = build_api_router(core, genesis, &config, history.unwrap(), bulk, &secrets);
        let (clock_guard, receiver) = mpsc::channel();
        tokio::task::spawn_blocking(move || receiver.recv_timeout(CLOCK_GUARD_TIMEOUT));
        Self {
            frontend,
            cluster,
            router: router.unwrap(),
            limits: AddressLimits::new(5_000, 4_096),
            client_count: 0,
            inputs,
            notifications,
            _poll: poll,
            _clock_guard: clock_guard,
        }
    }

    /// Returns the budget of a new client address.
    pub fn create_client_budget(&mut self) -> Arc<AddressBudget> {
        self.client_count += 1;
        let address = Ipv4Addr::from((10 << 24) + self.client_count);
        self.limits.try_admit_connection(address.into()).unwrap()
    }

    /// Posts the binary `body` from a new client address.
    pub fn post_body(
        &mut self,
        path: &str,
        body: Vec<u8>,
    ) -> impl Future<Output = Response> + use<> {
        let budget = self.create_client_budget();
        let request = Request::post(path)
            .header(header::CONTENT_TYPE, BINARY_CONTENT_TYPE)
            .extension(budget.memory.clone())
            .extension(budget.address)
            .extension(budget)
            .body(Body::from(body));
        (self.router.clone().oneshot(request.unwrap())).map(Result::unwrap)
    }

    pub async fn fetch_body(&self, path: &str) -> Bytes {
        let request = Request::get(path).body(Body::empty()).unwrap();
        let response = self.router.clone().oneshot(request).await.unwrap();
        assert!(response.status().is_success());
        to_bytes(response.into_body(), usize::MAX).await.unwrap()
    }

    /// Signs the first transfer of receipt `index`, which account `index` holds.
    pub fn sign_transfer(&self, index: u32) -> Vec<u8> {
        let receipt = VersionedReceipt {
            id: ReceiptId(index.into()),
            version: 0,
        };
        let (signer, to) = (AccountId(index), AccountId(0));
        let body = RequestBody {
            format_version: FORMAT_VERSION,
            signer: Signer::Account(signer),
            expires_at_ms: self.cluster.get_unix_ms() + 5_000,
            nonce: 0,
            operations: vec![Operation::Transfer { receipt, to }],
        };
        let registry_id = self.cluster.get_genesis().compute_registry_id();
        sign_request(&registry_id, &derive_test_account_key(signer), &body).1
    }

    /// Commits a transfer of which this operator gets no batch, so that it lags.
    pub fn withhold_batch(&mut self) {
        (self.cluster).set_filter(|envelope| match envelope.message.get_channel() {
            Channel::Lane | Channel::Bulk if envelope.to == OperatorId(0) => Delivery::Drop,
            _ => Delivery::Deliver,
        });
        let request = self.sign_transfer(1);
        assert!(self.cluster.submit_request(1, &request).unwrap());
        self.run_registry(1_500);
    }

    /// Passes the inputs of the API to the core, and runs the registry for `duration_ms`.
    pub fn run_registry(&mut self, duration_ms: u64) {
        for input in self.inputs.drain_items() {
            self.cluster.deliver_input(0, input).unwrap();
        }
        self.cluster.run_for(duration_ms).unwrap();
        self.notifications.send_replace(());
    }
}
