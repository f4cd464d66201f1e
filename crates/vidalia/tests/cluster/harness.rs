//! A cluster of real processes, and the command line that a user runs against it.

use std::{
    path::{Path, PathBuf},
    process::{Child, Command, Output, Stdio},
    time::{Duration, Instant},
};

use reqwest::{Method, StatusCode, header::HeaderMap};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use tempfile::TempDir;
use vidalia_cli::output::Progress;
use vidalia_client::Client;
use vidalia_devnet::{ClusterPlan, CommandBuilder, LocalCluster, PortRange, build_node_command};
use vidalia_node::config::Config;
use vidalia_storage::{DiskFileSystem, FileSystem};
use vidalia_system::files::read_json;
use vidalia_types::{OperatorId, api::RegistryFile};

pub const EXECUTABLE: &str = env!("CARGO_BIN_EXE_vidalia");
pub const RECEIPT_COUNT: u64 = 200;
pub const ACCOUNT_COUNT: u32 = 50;
/// Bounds a hang; no test asserts a latency.
pub const TIMEOUT: Duration = Duration::from_secs(90);

/// Polls `get_value` until it returns a value.
pub async fn wait_until<T>(description: &str, get_value: impl AsyncFnMut() -> Option<T>) -> T {
    wait_with_delay(description, Duration::ZERO, get_value).await
}

/// Like `wait_until`, for an event that the operators may postpone by `delay`.
pub async fn wait_with_delay<T>(
    description: &str,
    delay: Duration,
    mut get_value: impl AsyncFnMut() -> Option<T>,
) -> T {
    let deadline = Instant::now() + delay + TIMEOUT;
    loop {
        if let Some(value) = get_value().await {
            return value;
        }
        assert!(
            Instant::now() < deadline,
            "timeout while waiting until {description}"
        );
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
}

/// Returns the names of the files in `directory` that start with `prefix`, in ascending order.
pub fn list_file_names(directory: &Path, prefix: &str) -> Vec<String> {
    DiskFileSystem::open(directory)
        .unwrap()
        .list_files_with_prefix(prefix)
        .unwrap()
}

/// A temporary working directory and free ports.
pub struct Workspace {
    directory: TempDir,
    pub ports: PortRange,
}

impl Workspace {
    pub fn create() -> Self {
        Self {
            directory: tempfile::tempdir().unwrap(),
            ports: PortRange::reserve_ports().unwrap(),
        }
    }

    pub fn get_path(&self, name: impl AsRef<Path>) -> PathBuf {
        self.directory.path().join(name)
    }

    pub fn build_command(&self, arguments: &str) -> Command {
        let mut command = Command::new(EXECUTABLE);
        // No command needs root certificates for plain HTTP, and a minimal system has none.
        command
            .env("SSL_CERT_FILE", "/dev/null")
            .env_remove("SSL_CERT_DIR")
            .current_dir(self.directory.path())
            .args(arguments.split_whitespace());
        command
    }

    /// Runs `vidalia` with `arguments`, which are separated by spaces.
    pub fn run_command(&self, arguments: &str) -> Output {
        self.build_command(arguments).output().unwrap()
    }

    /// Runs `vidalia arguments --json`, checks its exit status, and returns the one JSON object.
    #[track_caller]
    pub fn check_command(&self, arguments: &str, expected_status: i32) -> Value {
        let output = self.run_command(&format!("{arguments} --json"));
        assert_eq!(
            output.status.code(),
            Some(expected_status),
            "vidalia {arguments}: {output:?}"
        );
        serde_json::from_slice(&output.stdout).unwrap()
    }

    /// Checks that the command fails with `expected_status` and an error that has `expected_text`.
    #[track_caller]
    pub fn check_failure(&self, arguments: &str, expected_status: i32, expected_text: &str) {
        let json = self.check_command(arguments, expected_status);
        assert!(
            json["error"].as_str().unwrap().contains(expected_text),
            "vidalia {arguments}: {json}"
        );
    }

    /// Runs a write command, such as `transfer --receipt 1 --to 2`, with the key of `account` on
    /// the cluster in `net`.
    #[track_caller]
    pub fn check_write(&self, account: u32, arguments: &str, expected_status: i32) -> Value {
        self.check_command(
            &format!("devnet-key --directory net --account {account} --output key"),
            0,
        );
        self.check_command(
            &format!("{arguments} --registry net/registry.json --key key"),
            expected_status,
        )
    }

    /// Writes a proof of `receipt` to `proof.json`, and verifies it with the options `expectation`.
    #[track_caller]
    pub fn check_receipt(&self, receipt: u64, expectation: &str) -> Value {
        self.check_command(
            &format!("prove --registry net/registry.json --receipt {receipt} --output proof.json"),
            0,
        );
        let registry: RegistryFile = read_json(&self.get_path("net/registry.json")).unwrap();
        let key = registry.group_public_key;
        self.check_command(
            &format!("verify proof.json --group-key {key} --receipt {receipt} {expectation}"),
            0,
        )
    }

    /// Returns the level and the description of the check `name` of `doctor`, as `level: text`.
    pub fn run_doctor(&self, operator: OperatorId, name: &str) -> String {
        let output = self.run_command(&format!(
            "doctor --json --config net/operator-{operator}/config.toml"
        ));
        let report: Value = serde_json::from_slice(&output.stdout).unwrap();
        let mut checks = report["checks"].as_array().unwrap().iter();
        let check = checks.find(|check| check["name"] == name).unwrap();
        ["level", "description"]
            .map(|field| check[field].as_str().unwrap())
            .join(": ")
    }

    #[track_caller]
    pub fn check_doctor(
        &self,
        operator: OperatorId,
        name: &str,
        expected_level: &str,
        expected_text: &str,
    ) {
        let finding = self.run_doctor(operator, name);
        assert!(
            finding.starts_with(expected_level) && finding.contains(expected_text),
            "{finding}"
        );
    }

    /// Compiles the fixture `name.c` for `LD_PRELOAD`, and returns the path of the library.
    pub fn compile_library(&self, name: &str) -> PathBuf {
        let source = format!("{}/tests/fixtures/{name}.c", env!("CARGO_MANIFEST_DIR"));
        let (library, mut compiler) = (self.get_path(format!("{name}.so")), Command::new("cc"));
        compiler.args(["-shared", "-fPIC", &source, "-o"]);
        assert!(compiler.arg(&library).status().unwrap().success());
        library
    }

    pub fn spawn_command(&self, arguments: &str) -> Process {
        Process(
            self.build_command(arguments)
                .stdout(Stdio::null())
                .spawn()
                .unwrap(),
        )
    }
}

/// A long-running command, which gets SIGTERM when it is dropped.
pub struct Process(pub Child);

impl Process {
    /// Sends `signal` and returns the exit code.
    pub fn stop_process(&mut self, signal: Signal) -> Option<i32> {
        if self.0.try_wait().unwrap().is_none() {
            kill_process(Pid::from_child(&self.0), signal).unwrap();
        }
        self.0.wait().unwrap().code()
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        self.stop_process(Signal::TERM);
    }
}

/// An HTTP response; `json` is null if the body is not JSON.
#[derive(Debug)]
pub struct Reply {
    pub status: StatusCode,
    pub headers: HeaderMap,
    pub text: String,
    pub json: Value,
}

pub fn create_http_client() -> reqwest::Client {
    reqwest::Client::builder()
        .no_proxy()
        .timeout(TIMEOUT)
        .build()
        .unwrap()
}

/// Returns `None` if the server does not answer.
pub async fn send_request(
    method: Method,
    url: &str,
    body: impl Into<reqwest::Body>,
) -> Option<Reply> {
    let response = create_http_client()
        .request(method, url)
        .body(body)
        .send()
        .await
        .ok()?;
    let (status, headers) = (response.status(), response.headers().clone());
    let text = response.text().await.ok()?;
    let json = serde_json::from_str(&text).unwrap_or_default();
    Some(Reply {
        status,
        headers,
        text,
        json,
    })
}

/// Returns the first successful response to `GET url`.
pub async fn wait_for_success(url: &str) -> Reply {
    let fetch = async || {
        send_request(Method::GET, url, "")
            .await
            .filter(|reply| reply.status.is_success())
    };
    wait_until(&format!("{url} succeeds"), fetch).await
}

/// Four signing operators in the directory `net` of a workspace.
pub struct TestCluster {
    // Declared first, so that the processes end before their directory is removed.
    pub processes: LocalCluster,
    pub registry: RegistryFile,
    pub workspace: Workspace,
}

impl TestCluster {
    pub async fn start() -> Self {
        Self::start_with(|_| {}).await
    }

    /// Starts a cluster after `prepare` has seen its files.
    pub async fn start_with(prepare: impl FnOnce(&LocalCluster)) -> Self {
        Self::start_with_plan(ClusterPlan::default(), prepare).await
    }

    /// Like `start_with`, with the options that `plan` sets.
    pub async fn start_with_plan(plan: ClusterPlan, prepare: impl FnOnce(&LocalCluster)) -> Self {
        let command = build_node_command(EXECUTABLE.into());
        Self::start_in_workspace(Workspace::create(), plan, command, prepare).await
    }

    /// Like `start_with_plan`; `command` starts each operator.
    pub async fn start_in_workspace(
        workspace: Workspace,
        plan: ClusterPlan,
        command: CommandBuilder,
        prepare: impl FnOnce(&LocalCluster),
    ) -> Self {
        let plan = ClusterPlan {
            directory: workspace.get_path("net"),
            receipts: plan.receipts.or(Some(RECEIPT_COUNT)),
            accounts: plan.accounts.or(Some(ACCOUNT_COUNT)),
            base_port: Some(workspace.ports.base_port),
            ..plan
        };
        let progress = Progress::start();
        let mut processes = LocalCluster::open(&plan, command, &progress).unwrap();
        prepare(&processes);
        let registry = tokio::time::timeout(TIMEOUT, processes.start_cluster(&progress)).await;
        let registry =
            registry.unwrap_or_else(|_| panic!("{}", processes.read_log_tail(OperatorId(0))));
        let cluster = Self {
            registry: registry.unwrap(),
            processes,
            workspace,
        };
        cluster.wait_until_committee_is_stored().await;
        cluster
    }

    /// Waits for `committee.public` at each operator. A background job writes it, and readiness
    /// does not depend on that job, so an operator that is stopped at once can lack the file.
    async fn wait_until_committee_is_stored(&self) {
        let layout = self.processes.get_layout();
        for operator in &self.registry.operators {
            let config = layout.load_config(operator.id.unwrap()).unwrap();
            let path = config.secrets_directory.join("committee.public");
            let description = format!("{} exists", path.display());
            wait_until(&description, async || path.exists().then_some(())).await;
        }
    }

    /// Changes the configuration file of `operator`, and returns its new content.
    pub fn edit_config(&self, operator: OperatorId, edit: impl FnOnce(&mut Config)) -> Config {
        let layout = self.processes.get_layout();
        let mut config = layout.load_config(operator).unwrap();
        edit(&mut config);
        config.save_file(&layout.get_config_file(operator)).unwrap();
        config
    }

    /// Does to the stopped `operator` what a reboot does.
    pub fn remove_witness(&self, operator: OperatorId) {
        std::fs::remove_file(
            self.processes
                .get_layout()
                .find_witness_file(operator)
                .unwrap(),
        )
        .unwrap();
    }

    /// Runs `restart accept-secrets` for `operator`, and returns its result.
    pub fn accept_secrets(&self, operator: OperatorId) -> Value {
        let command =
            format!("restart accept-secrets --config net/operator-{operator}/config.toml");
        self.workspace.check_command(&command, 0)
    }

    pub fn create_client(&self) -> Client {
        Client::from_registry(&self.registry).unwrap()
    }

    pub fn get_url(&self, operator: OperatorId, path: &str) -> String {
        format!(
            "{}{path}",
            self.registry.operators[usize::from(operator.0)].api_url
        )
    }

    pub async fn get_path(&self, operator: OperatorId, path: &str) -> Reply {
        send_request(Method::GET, &self.get_url(operator, path), "")
            .await
            .unwrap()
    }

    pub async fn wait_until_signing(&mut self) -> RegistryFile {
        let progress = Progress::start();
        tokio::time::timeout(TIMEOUT, self.processes.wait_until_signing(&progress))
            .await
            .unwrap()
            .unwrap()
    }
}
