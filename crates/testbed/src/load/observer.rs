//! Observes checkpoints and the statements of operators while a load runs.

use std::{sync::Arc, time::Duration};

use parking_lot::Mutex;
use tokio::{
    task::JoinSet,
    time::{MissedTickBehavior, interval_at, sleep_until, timeout},
};
use vidalia_client::Client;
use vidalia_simulator::FaultPlan;
use vidalia_types::api::{BlockResponse, StatusResponse};

use super::{clock::LoadClock, faults::has_fault, leaders::LeaderReports};
use crate::{
    operator::api::{FAULT_STATUS_PATH, LOAD_START_PARAMETER},
    recording::{CheckpointRecord, OperatorReport, Statement, iterate_periods},
};

const POLL_INTERVAL_MS: u64 = 2_000;
/// Operators are asked for the roots at multiples of this height, so that their answers overlap.
const COMMON_HEIGHT_INTERVAL: u64 = 32;

/// Waits for the checkpoint of each period that ends in the first `duration_ms`, as a client
/// would, and returns those that arrived before the client's timeout.
pub async fn observe_checkpoints(
    client: Client,
    clock: LoadClock,
    duration_ms: u32,
) -> Vec<CheckpointRecord> {
    let start_ms = clock.get_unix_ms(0);
    let mut fetches = JoinSet::new();
    for period in iterate_periods(start_ms, clock.get_unix_ms(duration_ms)) {
        sleep_until(clock.get_instant(period.get_end_ms() - start_ms)).await;
        let client = client.clone();
        fetches.spawn(async move {
            let checkpoint = client.fetch_checkpoint(period).await.ok()?;
            let verified_ms = clock.get_unix_ms(clock.get_elapsed_ms());
            Some(CheckpointRecord {
                checkpoint,
                verified_ms,
            })
        });
    }
    fetches.join_all().await.into_iter().flatten().collect()
}

/// The statements of all operators, and their reports about leaders.
type Observations = (Vec<OperatorReport>, LeaderReports);

/// Polls every operator until it is stopped. Each poll also announces the start of the load.
pub struct OperatorMonitor {
    observations: Arc<Mutex<Observations>>,
    _tasks: JoinSet<()>,
}

impl OperatorMonitor {
    pub fn start_polling(client: &Client, clock: LoadClock, plan: &FaultPlan) -> Self {
        let observations = Arc::<Mutex<Observations>>::default();
        let mut tasks = JoinSet::new();
        let operator_count = client.get_operator_count();
        for operator in 0..operator_count {
            let (client, observations) = (client.clone(), observations.clone());
            // A fault may end the process before `stop_polling`.
            let has_fault = has_fault(plan, operator);
            let offset_ms = POLL_INTERVAL_MS * operator as u64 / operator_count as u64;
            let mut ticks = interval_at(
                clock.get_instant(offset_ms),
                Duration::from_millis(POLL_INTERVAL_MS),
            );
            ticks.set_missed_tick_behavior(MissedTickBehavior::Skip);
            tasks.spawn(async move {
                loop {
                    let statements = fetch_statements(&client, operator, clock).await.into_iter();
                    let reports = statements.map(|statement| OperatorReport {
                        operator,
                        statement,
                    });
                    observations.lock().0.extend(reports);
                    if has_fault {
                        record_fault_status(&client, operator, &observations).await;
                    }
                    ticks.tick().await;
                }
            });
        }
        Self {
            observations,
            _tasks: tasks,
        }
    }

    /// Asks every operator once more about leaders, and returns all observations.
    pub async fn stop_polling(self, client: &Client) -> Observations {
        let mut fetches = JoinSet::new();
        for operator in 0..client.get_operator_count() {
            let (client, observations) = (client.clone(), self.observations.clone());
            fetches
                .spawn(async move { record_fault_status(&client, operator, &observations).await });
        }
        _ = timeout(Duration::from_millis(POLL_INTERVAL_MS), fetches.join_all()).await;
        std::mem::take(&mut self.observations.lock())
    }
}

async fn record_fault_status(client: &Client, operator: usize, observations: &Mutex<Observations>) {
    if let Ok(status) = client
        .fetch_operator_json(operator, FAULT_STATUS_PATH)
        .await
    {
        observations.lock().1.record_status(operator, status);
    }
}

async fn fetch_statements(client: &Client, operator: usize, clock: LoadClock) -> Vec<Statement> {
    let path = format!("/v1/status?{LOAD_START_PARAMETER}={}", clock.get_unix_ms(0));
    let Ok(StatusResponse {
        height,
        state_root: Some(state_root),
        ..
    }) = client.fetch_operator_json(operator, &path).await
    else {
        return Vec::new();
    };
    let mut statements = vec![Statement::Root { height, state_root }];
    let path = format!(
        "/v1/blocks/{}",
        height.0 - height.0 % COMMON_HEIGHT_INTERVAL
    );
    if let Ok(BlockResponse {
        height, state_root, ..
    }) = client.fetch_operator_json(operator, &path).await
    {
        statements.push(Statement::Root { height, state_root });
    }
    let checkpoint = client
        .fetch_operator_json(operator, "/v1/checkpoints/latest")
        .await;
    statements.extend(checkpoint.map(Statement::Checkpoint));
    statements
}
