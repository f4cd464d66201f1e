//! Resource use and restarts of the operators of a local cluster.

use std::{
    collections::BTreeMap,
    time::{Duration, Instant},
};

use serde::Serialize;
use tokio::task::JoinHandle;
use vidalia_cli::probe::Probe;
use vidalia_types::{OperatorId, api::StatusResponse};

use crate::usage::{read_cpu_time, read_peak_memory_bytes};

const STATUS_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Debug, Default, Serialize)]
pub struct OperatorStatistics {
    pub id: OperatorId,
    /// CPU time during the schedule of the load.
    pub cpu_seconds: f64,
    pub peak_memory_bytes: u64,
    /// Time from each restart until it was signing; `None` if it never was.
    pub recovery_ms: Vec<Option<u64>>,
    /// Exit statuses of processes that ended without a fault.
    pub unexpected_exits: Vec<String>,
    /// The process id and its CPU time at the last sample.
    #[serde(skip)]
    last_sample: Option<(u32, Duration)>,
    #[serde(skip)]
    recovery: Option<JoinHandle<u64>>,
}

#[derive(Default)]
pub struct ClusterStatistics(BTreeMap<OperatorId, OperatorStatistics>);

impl ClusterStatistics {
    fn get_operator(&mut self, id: OperatorId) -> &mut OperatorStatistics {
        self.0.entry(id).or_insert_with(|| OperatorStatistics {
            id,
            ..OperatorStatistics::default()
        })
    }

    /// Samples the process `pid`. Its CPU time since the last sample counts if `is_load_running`.
    pub fn sample_usage(&mut self, id: OperatorId, pid: u32, is_load_running: bool) {
        let operator = self.get_operator(id);
        let memory_bytes = read_peak_memory_bytes(pid).unwrap_or(0);
        operator.peak_memory_bytes = operator.peak_memory_bytes.max(memory_bytes);
        let Some(cpu_time) = read_cpu_time(pid) else {
            return;
        };
        let last_sample = operator.last_sample.replace((pid, cpu_time));
        let last_time = last_sample
            .filter(|(last_pid, _)| *last_pid == pid)
            .unwrap_or_default()
            .1;
        if is_load_running {
            let total_seconds =
                operator.cpu_seconds + cpu_time.saturating_sub(last_time).as_secs_f64();
            operator.cpu_seconds = (total_seconds * 100.0).round() / 100.0;
        }
    }

    /// Measures the time from now until the operator at `api_url` is signing.
    pub fn watch_recovery(&mut self, id: OperatorId, probe: Probe, api_url: String) {
        let started_at = Instant::now();
        let operator = self.get_operator(id);
        operator.recovery_ms.push(None);
        operator.recovery = Some(tokio::spawn(async move {
            let fetch_status = || probe.fetch_json::<StatusResponse>(&api_url, "/v1/status");
            while !fetch_status().await.is_ok_and(|status| status.signing) {
                tokio::time::sleep(STATUS_INTERVAL).await;
            }
            started_at.elapsed().as_millis() as u64
        }));
    }

    /// Records the end of a process, with its exit status if no fault caused it.
    pub fn record_exit(&mut self, id: OperatorId, unexpected_status: Option<String>) {
        let operator = self.get_operator(id);
        operator.unexpected_exits.extend(unexpected_status);
        if let Some(recovery) = operator.recovery.take() {
            recovery.abort();
        }
    }

    /// Records finished recoveries, and returns whether another is still running.
    pub async fn collect_recoveries(&mut self) -> bool {
        for operator in self.0.values_mut() {
            if let Some(recovery) = operator.recovery.take_if(|recovery| recovery.is_finished()) {
                operator.recovery_ms.pop();
                operator.recovery_ms.push(recovery.await.ok());
            }
        }
        self.0.values().any(|operator| operator.recovery.is_some())
    }

    pub fn into_operators(self) -> Vec<OperatorStatistics> {
        self.0.into_values().collect()
    }
}
