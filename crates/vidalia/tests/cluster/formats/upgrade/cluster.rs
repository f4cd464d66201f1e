//! Operators of this build on the directories of a release.

use std::{
    net::{Ipv4Addr, TcpListener},
    time::Duration,
};

use serde_json::json;
use tokio::sync::{Mutex, MutexGuard};
use vidalia_cli::output::Progress;
use vidalia_devnet::{ClusterPlan, LocalCluster, build_node_command};
use vidalia_system::files::write_json;
use vidalia_types::{FileVersion, OperatorId, api::RegistryFile};

use super::release::ReleasedRegistry;
use crate::harness::{EXECUTABLE, TIMEOUT, wait_for_success, wait_until};

pub struct UpgradedCluster {
    // Declared first, so that the processes end before their directory and ports are released.
    pub processes: LocalCluster,
    pub release: ReleasedRegistry,
    _port_reservation: (TcpListener, MutexGuard<'static, ()>),
}

/// The state names the operators' ports, so tests take turns by holding the port before them.
/// The tests of one process queue without a timeout, because each holder has its own.
async fn reserve_ports(processes: &LocalCluster) -> (TcpListener, MutexGuard<'static, ()>) {
    static QUEUE: Mutex<()> = Mutex::const_new(());
    let guard = QUEUE.lock().await;
    let layout = processes.get_layout();
    let reserve = async {
        loop {
            match TcpListener::bind((Ipv4Addr::LOCALHOST, layout.get_base_port() - 1)) {
                Ok(reservation) => break reservation,
                Err(_) => tokio::time::sleep(Duration::from_millis(100)).await,
            }
        }
    };
    let reservation = tokio::time::timeout(4 * TIMEOUT, reserve).await.unwrap();
    for operator in layout.list_operators().unwrap() {
        for address in layout.load_config(operator).unwrap().get_listen_addresses() {
            assert!(TcpListener::bind(address).is_ok(), "{address} is in use");
        }
    }
    (reservation, guard)
}

impl UpgradedCluster {
    /// Starts `operators` and waits until they sign.
    pub async fn start(release: ReleasedRegistry, operators: &[OperatorId]) -> Self {
        let cluster = Self::spawn_operators(release, operators).await;
        for operator in operators {
            cluster.wait_for_status(*operator, "/signing", true).await;
        }
        cluster
    }

    pub async fn spawn_operators(release: ReleasedRegistry, operators: &[OperatorId]) -> Self {
        let plan = ClusterPlan {
            directory: release.workspace.get_path("net"),
            ..ClusterPlan::default()
        };
        let command = build_node_command(EXECUTABLE.into());
        let processes = LocalCluster::open(&plan, command, &Progress::start()).unwrap();
        let mut cluster = Self {
            _port_reservation: reserve_ports(&processes).await,
            processes,
            release,
        };
        cluster.write_registry_file(operators);
        for operator in operators {
            cluster.processes.start_operator(*operator).unwrap();
        }
        cluster
    }

    pub fn write_registry_file(&self, operators: &[OperatorId]) {
        let registry = self.build_registry_file(operators);
        write_json(&self.processes.get_registry_file(), &registry).unwrap();
    }

    pub fn build_registry_file(&self, operators: &[OperatorId]) -> RegistryFile {
        let describe_operator = |id: &OperatorId| self.processes.describe_operator(*id).unwrap();
        RegistryFile {
            mirrors: Vec::new(),
            format_version: FileVersion,
            group_public_key: self.release.expected.group_public_key,
            registry_id: None,
            operators: operators.iter().map(describe_operator).collect(),
        }
    }

    pub async fn fetch_json(&self, operator: OperatorId, path: &str) -> serde_json::Value {
        let url = self.processes.describe_operator(operator).unwrap().api_url;
        wait_for_success(&format!("{url}/v1/{path}")).await.json
    }

    /// Waits until the field of `/v1/status` at the JSON `pointer` is `expected`.
    pub async fn wait_for_status(
        &self,
        operator: OperatorId,
        pointer: &str,
        expected: impl Into<serde_json::Value>,
    ) {
        let expected = expected.into();
        let description = format!("{pointer} of operator {operator} is {expected}");
        wait_until(&description, async || {
            let status = self.fetch_json(operator, "status").await;
            (status.pointer(pointer) == Some(&expected)).then_some(())
        })
        .await
    }

    /// Checks that `operator` gives the answers of the release.
    pub async fn check_recorded_answers(&self, operator: OperatorId) {
        let expected = &self.release.expected;
        let fetch_json = async |path: String| self.fetch_json(operator, &path).await;
        for (height, root) in (1..).zip(&expected.state_roots).step_by(8) {
            let block = fetch_json(format!("blocks/{height}")).await;
            assert_eq!(block["state_root"], json!(root), "height {height}");
        }
        for checkpoint in &expected.checkpoints {
            let actual = fetch_json(format!("checkpoints/{}", checkpoint.period)).await;
            assert_eq!(actual, json!(checkpoint));
        }
        let mut page = fetch_json(format!("changes?limit={}", expected.changes.len())).await;
        // No release has this field.
        for change in page["changes"].as_array_mut().unwrap() {
            change.as_object_mut().unwrap().remove("cosigners");
        }
        let has_field = |name| (expected.changes.iter()).any(|change| change.get(name).is_some());
        let actual_changes = match has_field("site") {
            true if has_field("key") => page["changes"].clone(),
            true => crate::formats::remove_keys(&page),
            false => crate::formats::select_released_fields(&page),
        };
        assert_eq!(actual_changes, json!(expected.changes));
        if !expected.operators.is_empty() {
            let lock = &expected.operators[&operator].lock;
            let block = fetch_json(format!("blocks/{}", lock.height)).await;
            assert_eq!(
                block["digest"]["record"]["block_hash"],
                json!(lock.block_hash)
            );
        }
        for id in &expected.acknowledged_receipts {
            let receipt = fetch_json(format!("receipts/{id}")).await;
            assert_eq!(receipt["holder"], expected.recipient.0, "receipt {id}");
        }
    }
}

pub const MEMBERS: [OperatorId; 4] = [OperatorId(0), OperatorId(1), OperatorId(2), OperatorId(4)];
