//! The testbed binary against real operator processes. Runs check wall-clock lags and count replaced
//! leaders, so `.config/nextest.toml` lists these tests as latency tests.

use std::{fs, path::PathBuf, process::Command};

use serde_json::{Value, json};
use vidalia_cli::output::Progress;
use vidalia_devnet::{ClusterPlan, CommandBuilder, LocalCluster, PortRange};

const EXECUTABLE: &str = env!("CARGO_BIN_EXE_vidalia-testbed");

/// A temporary directory, in which commands run, and ports for one cluster.
struct Fixture {
    directory: tempfile::TempDir,
    ports: PortRange,
}

impl Fixture {
    fn new() -> Self {
        Self {
            directory: tempfile::tempdir().unwrap(),
            ports: PortRange::reserve_ports().unwrap(),
        }
    }

    fn write_file(&self, name: &str, content: impl ToString) -> PathBuf {
        let path = self.directory.path().join(name);
        fs::write(&path, content.to_string()).unwrap();
        path
    }

    /// Runs the testbed with the space-separated `arguments`, and returns its JSON output.
    #[track_caller]
    fn run_testbed(&self, arguments: &str, expected_status: i32) -> Value {
        let mut command = Command::new(EXECUTABLE);
        command
            .current_dir(&self.directory)
            .arg("--json")
            .args(arguments.split_whitespace());
        let output = command.output().unwrap();
        let [stdout, stderr] =
            [&output.stdout, &output.stderr].map(|bytes| String::from_utf8_lossy(bytes));
        assert_eq!(
            output.status.code(),
            Some(expected_status),
            "{stderr}\n{stdout}"
        );
        serde_json::from_str(&stdout).unwrap_or_default()
    }

    /// Runs a short load with `faults`, and checks its exit status.
    #[track_caller]
    fn run_faults(&self, faults: Value, options: &str, expected_status: i32) -> Value {
        self.write_file("faults.json", json!({ "faults": faults }));
        let arguments = format!(
            "run --directory cluster --base-port {} --report report.json --faults faults.json \
             --rate 10 --seconds 3 {options}",
            self.ports.base_port
        );
        self.run_testbed(&arguments, expected_status)
    }

    #[track_caller]
    fn run_cluster(&self, arguments: &str) -> Value {
        let base_port = self.ports.base_port;
        let cluster = format!(
            "--directory cluster --operators 4 --receipts 1000 --accounts 10 --base-port {base_port}"
        );
        let report = self.run_testbed(
            &format!("run {cluster} --report report.json {arguments}"),
            0,
        );
        let file = fs::read(self.directory.path().join("report.json")).unwrap();
        assert_eq!(serde_json::from_slice::<Value>(&file).unwrap(), report);
        assert_eq!(
            (&report["unknown_count"], &report["failed_proof_count"]),
            (&json!(0), &json!(0))
        );
        report
    }
}

fn build_fault_file(faults: Value) -> Value {
    json!({"operator_sets": {"a": [1]}, "faults": faults})
}

#[test]
fn report_and_combine_cold_jobs_apart_from_batches() {
    let fixture = Fixture::new();
    let report = fixture.run_cluster("--rate 100 --seconds 2 --cold-rate 4 --history history");
    assert_eq!(report["committed_count"], 200);
    assert_eq!(report["cold_job_ms"]["sample_count"], 8);
    assert_eq!(report["acknowledgment_ms"]["sample_count"], 192);
    assert_eq!(report["submit_to_proof_ms"]["sample_count"], 10);
    assert_eq!(report["submit_to_block_proof_ms"]["sample_count"], 10);
    assert_eq!(report["nonce_read_ms"]["sample_count"], 2);
    assert_eq!(fixture.run_testbed("check history", 0)["write_count"], 200);
    let combined = fixture.run_testbed("combine report.json report.json --report combined.json", 0);
    assert_eq!(combined["cold_job_ms"]["sample_count"], 16);
    assert_eq!(combined["cold_job_ms"]["p99"], report["cold_job_ms"]["p99"]);
}

#[test]
fn swap_lock_and_settle_while_an_operator_loses_its_disk() {
    let fixture = Fixture::new();
    let faults = json!([{"at_ms": 1_000, "until_ms": 2_000, "kind": "wipe", "operators": [1]}]);
    let options = "--receipts 8 --accounts 5 --deal-percent 60 --history history.jsonl";
    fixture.run_faults(faults, options, 0);
    let history = fs::read_to_string(fixture.directory.path().join("history.jsonl")).unwrap();
    for kind in ["swap", "lock", "settle"] {
        assert!(
            history.contains(&format!(r#""change":{{"{kind}":"#)),
            "{kind}"
        );
    }
}

#[test]
fn write_only_the_active_receipts_of_a_registry_with_retired_ones() {
    let report = Fixture::new().run_cluster("--active-receipts 500 --rate 100 --seconds 2");
    assert_eq!(report["committed_count"], 200);
}

#[test]
fn measure_restart_with_old_and_empty_disk() {
    let fixture = Fixture::new();
    let arguments = format!(
        "measure recovery old-disk wipe --old-disk-seconds 1 --directory cluster --disk-directory disk \
         --receipts 1000 --base-port {} --rate 10 --seconds 25 --report report.json",
        fixture.ports.base_port
    );
    let report = fixture.run_testbed(&arguments, 0);
    let [disk, old_disk, wipe] = [0, 1, 2].map(|index| &report["measurements"][index]);
    assert!(disk["disk_bytes_per_second"].as_f64() > Some(0.0), "{disk}");
    for measurement in [old_disk, wipe] {
        assert!(
            measurement["starts"][0]["duration_ms"].as_u64() > Some(0),
            "{measurement}"
        );
    }
    let has_own_terms = |operator: u16| {
        let mut entries = fs::read_dir(
            fixture
                .directory
                .path()
                .join(format!("disk/data-{operator}")),
        )
        .unwrap();
        entries.any(|entry| {
            entry
                .unwrap()
                .file_name()
                .to_string_lossy()
                .starts_with("terms-")
        })
    };
    assert_eq!([2, 3].map(has_own_terms), [false, true]);
}

#[test]
fn run_cold_jobs_through_shipped_nginx_configuration() {
    if Command::new("nginx").arg("-v").output().is_err() {
        return eprintln!("skipped: nginx is not installed");
    }
    let fixture = Fixture::new();
    let arguments = format!(
        "https --directory cluster --base-port {} --client rust --jobs 5 --addresses 4 --workers 2 --report report.json",
        fixture.ports.base_port
    );
    let report = fixture.run_testbed(&arguments, 0);
    for frozen_count in [0, 1] {
        let measurement = &report["measurements"][frozen_count];
        assert_eq!(measurement["frozen_count"], frozen_count);
        assert_eq!(measurement["cold_job_ms"]["sample_count"], 5);
        assert!(
            measurement["connection_count"].as_u64() >= Some(5),
            "{measurement}"
        );
        assert!(
            measurement["proxy_cpu_us"].as_u64() > Some(0),
            "{measurement}"
        );
    }
}

#[test]
fn run_workload_across_a_restart_and_check_both_histories() {
    let fixture = Fixture::new();
    fixture.write_file("workload.jsonl", include_str!("data/workload.jsonl"));
    for history in ["first", "second"] {
        let report = fixture.run_cluster(&format!("--workload workload.jsonl --history {history}"));
        let counts =
            ["committed_count", "rejected_count", "duplicate_count"].map(|name| &report[name]);
        assert_eq!(counts, [5, 5, 1]);
        assert_eq!(report["submit_to_proof_ms"]["sample_count"], 1);
        assert_eq!(report["proof_ms"]["sample_count"], 3);
        assert_eq!(report["submit_to_block_proof_ms"]["sample_count"], 1);
        assert_eq!(report["nonce_read_ms"]["sample_count"], 1);
    }
    assert_eq!(
        fixture.run_testbed("check first second", 0)["write_count"],
        22
    );

    let history = fs::read_to_string(fixture.directory.path().join("second")).unwrap();
    fixture.write_file(
        "edited",
        history.replace(r#""outcome":"pledged""#, r#""outcome":"committed""#),
    );
    assert_eq!(
        fixture.run_testbed("check first edited", 1)["violations"][0]["promise"],
        1
    );
}

#[test]
fn commit_every_write_while_an_operator_lies_freezes_and_loses_its_disk() {
    let fixture = Fixture::new();
    let faults = json!([
        {"at_ms": 0, "until_ms": 1000, "kind": "lying_to_clients", "mode": "false_rejection", "operators": "a"},
        {"at_ms": 1000, "until_ms": 2000, "kind": "pause", "operators": "a"},
        {"at_ms": 3000, "kind": "wipe", "operators": "a"},
    ]);
    fixture.write_file("faults.json", build_fault_file(faults));
    let report = fixture.run_cluster("--rate 100 --seconds 5 --faults faults.json");
    assert_eq!(report["committed_count"], 500);
    assert_eq!(report["submit_to_proof_ms"]["sample_count"], 25);
    assert_eq!(report["faults_not_run"], json!([]));
    assert!(report["client"]["failure_count"].as_u64() > Some(0));
    assert!(
        report["operators"][1]["recovery_ms"][0].is_u64(),
        "{}",
        report["operators"]
    );
}

/// Three of four operators lie to clients and otherwise follow the protocol, so most reads meet one.
fn run_block_lies(modes: &[&str]) {
    let fixture = Fixture::new();
    for mode in modes {
        let fault =
            json!({"at_ms": 0, "kind": "lying_to_clients", "mode": mode, "operators": [1, 2, 3]});
        fixture.write_file("faults.json", json!({"faults": [fault]}));
        let report =
            fixture.run_cluster("--rate 200 --seconds 4 --cold-rate 0 --faults faults.json");
        assert_eq!(report["submit_to_block_proof_ms"]["sample_count"], 40);
        assert_eq!(report["nonce_read_ms"]["sample_count"], 8);
        let counter = if *mode == "dropped_nonce" {
            "hedge_count"
        } else {
            "failure_count"
        };
        assert!(
            report["client"][counter].as_u64() > Some(0),
            "{mode}: {}",
            report["client"]
        );
    }
}

#[test]
fn verify_only_fresh_block_proofs_beside_stale_blocks() {
    run_block_lies(&["stale_block"]);
}

#[test]
fn verify_only_fresh_block_proofs_beside_dropped_and_other_nonces() {
    run_block_lies(&["dropped_nonce", "other_nonce"]);
}

#[test]
fn steer_leadership_to_a_silent_leader() {
    let fixture = Fixture::new();
    let faults =
        json!([{"at_ms": 0, "kind": "silent_leader", "mode": "no_proposal", "operators": "a"}]);
    fixture.write_file("faults.json", build_fault_file(faults));
    let report = fixture.run_cluster("--rate 100 --seconds 3 --faults faults.json");
    assert_eq!(report["faulty_leaders"], json!([1]));
    assert_eq!(report["replaced_honest_leader_count"], 0);
    assert_eq!(report["faults_not_run"], json!([]));
}

#[test]
fn replace_most_operators_and_then_rebuild_a_founder() {
    let fixture = Fixture::new();
    fixture.write_file(
        "faults.json",
        json!({"faults": [{"at_ms": 500, "kind": "replace", "operators": [1, 2, 3]}]}),
    );
    let report = fixture.run_cluster("--rate 100 --seconds 3 --faults faults.json");
    assert_eq!(report["faults_not_run"], json!([]));
    let registry = fs::read(fixture.directory.path().join("cluster/registry.json")).unwrap();
    assert_eq!(
        serde_json::from_slice::<Value>(&registry).unwrap()["operators"][1]["id"],
        4
    );

    fixture.write_file(
        "faults.json",
        json!({"faults": [{"at_ms": 500, "kind": "wipe", "operators": [0]}]}),
    );
    let report = fixture.run_cluster("--rate 100 --seconds 1 --faults faults.json");
    assert!(
        report["operators"][0]["recovery_ms"][0].is_u64(),
        "{}",
        report["operators"]
    );
}

#[tokio::test]
async fn start_the_faults_of_separate_nodes_with_the_load() {
    let fixture = Fixture::new();
    let faults = build_fault_file(json!([{"at_ms": 500, "kind": "kill", "operators": "a"}]));
    let fault_file = fixture.write_file("faults.json", faults);
    let build_command: CommandBuilder = Box::new(move |_, config_file| {
        let mut command = Command::new(EXECUTABLE);
        command
            .args(["node", "--config"])
            .arg(config_file)
            .arg("--faults")
            .arg(&fault_file);
        command
    });
    let plan = ClusterPlan {
        directory: fixture.directory.path().join("cluster"),
        base_port: Some(fixture.ports.base_port),
        ..ClusterPlan::default()
    };
    let progress = Progress::start();
    let mut cluster = LocalCluster::open(&plan, build_command, &progress).unwrap();
    let registry = cluster.start_cluster(&progress).await.unwrap();
    let report = fixture.run_testbed(
        "load --registry cluster/registry.json --rate 100 --seconds 2 --report report.json",
        0,
    );
    assert_eq!(report["committed_count"], 200);
    let is_listening = |index: usize| {
        let address = registry.operators[index]
            .api_url
            .trim_start_matches("http://");
        std::net::TcpStream::connect(address).is_ok()
    };
    assert_eq!([0, 1, 2, 3].map(is_listening), [true, false, true, true]);
}

#[test]
fn exit_with_status_2_on_invalid_input() {
    let fixture = Fixture::new();
    fixture.write_file("invalid", "{");
    fixture.write_file(
        "faults.json",
        json!({"faults": [{"kind": "kill", "operators": [4]}]}),
    );
    let run = format!(
        "run --directory cluster --base-port {} --report report.json",
        fixture.ports.base_port
    );
    for arguments in [
        "check invalid".to_owned(),
        "load --registry invalid --rate 1 --seconds 1 --report report.json".to_owned(),
        format!("{run} --rate 1"),
        format!("{run} --workload invalid"),
        format!("{run} --rate 1 --seconds 1 --faults invalid"),
        format!("{run} --rate 1 --seconds 1 --faults faults.json"),
    ] {
        fixture.run_testbed(&arguments, 2);
    }
}

#[test]
fn renew_writes_that_expire_during_an_outage() {
    let fixture = Fixture::new();
    let pause = json!({"kind": "pause", "operators": "a", "at_ms": 500, "until_ms": 6_000});
    let faults = json!({"operator_sets": {"a": [0, 1]}, "faults": [pause]});
    fixture.write_file("faults.json", faults);
    let report = fixture.run_testbed(
        &format!(
            "run --directory cluster --receipts 10 --accounts 10 --base-port {} \
             --report report.json --faults faults.json --rate 10 --seconds 20 --timeout-ms 1000 \
             --renew-expired --allow-unknown",
            fixture.ports.base_port
        ),
        0,
    );
    // Without renewal, the outage blocks every receipt, and at most 60 writes commit.
    assert!(report["committed_count"].as_u64() > Some(100), "{report}");
}

#[test]
fn fail_after_unknown_outcomes_unless_they_are_allowed() {
    let fixture = Fixture::new();
    let faults = json!([{"kind": "pause", "operators": [0, 1], "at_ms": 0, "until_ms": 15_000}]);
    for (option, expected_status) in [("", 1), ("--allow-unknown", 0)] {
        let options = format!("--timeout-ms 8000 {option}");
        let report = fixture.run_faults(faults.clone(), &options, expected_status);
        assert!(report["unknown_count"].as_u64() > Some(0));
    }
}

#[test]
fn fail_after_failed_audit() {
    let faults = json!([{"kind": "pause", "operators": [0, 1], "at_ms": 0}]);
    let report = Fixture::new().run_faults(faults, "--timeout-ms 1000 --allow-unknown", 1);
    assert!(
        report["failures"][0]
            .as_str()
            .unwrap()
            .contains("final state")
    );
}

#[test]
fn fail_after_faults_that_did_not_run() {
    let faults = json!([
        {"kind": "unheard_of", "operators": [1], "at_ms": 0},
        {"kind": "withheld_shares", "mode": "all_peers", "operators": [1], "at_ms": 60_000},
    ]);
    let report = Fixture::new().run_faults(faults, "", 1);
    let expected = ["unheard_of", "the fault at 60000 ms starts after the load"];
    assert_eq!(report["faults_not_run"], json!(expected));
}

#[test]
fn delay_commits_while_every_quorum_has_a_slow_operator() {
    let faults = json!([{"kind": "slow", "operators": [0, 1], "until_ms": 3_000, "fsync_delay_ms": 150, "cpu_fraction": 0.9}]);
    let report = Fixture::new().run_faults(faults, "", 0);
    // A commit takes two rounds, each with one sync.
    assert!(report["seconds"][1]["acknowledgment_ms"]["p50"].as_u64() >= Some(300));
}
