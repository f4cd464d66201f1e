//! `issue`, `import` and `transfer-file` with a signal, a failed `--output` and a slow uplink.

use std::{
    collections::BTreeSet,
    fs,
    process::{Child, Stdio},
    sync::{Arc, Mutex},
    time::{Duration, Instant},
};

use axum::{body::Body, routing::post};
use futures_util::{StreamExt, stream};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use tokio::runtime::Handle;
use vidalia_system::files::{read_json, write_json};
use vidalia_types::OperatorId;

use crate::{
    faulty_operator::{SUBMISSION_PATH, build_relay, replace_operator, start_proxy},
    harness::{TestCluster, Workspace, wait_until},
};

const ISSUE_COMMAND: &str =
    "issue --receipt-number A --holder 1 --commodity rye --grade 2 --quantity 1t";

/// Writes `proxy.json`, whose one operator passes each submission to `edit_submission`, and the
/// keys of the accounts 0 and 1.
async fn start_submission_proxy(
    cluster: &TestCluster,
    edit_submission: impl Fn(&mut Vec<u8>) + Clone + Send + Sync + 'static,
) {
    let edit_request = move |path: &str, body: &mut Vec<u8>| {
        if path == SUBMISSION_PATH {
            tokio::task::block_in_place(|| edit_submission(body));
        }
    };
    let mut registry = start_proxy(cluster, edit_request, |_| {}).await;
    registry.operators.truncate(1);
    write_json(&cluster.workspace.get_path("proxy.json"), &registry).unwrap();
    for id in [0, 1] {
        let command = format!("devnet-key --directory net --account {id} --output {id}.key");
        cluster.workspace.check_command(&command, 0);
    }
}

fn write_book(workspace: &Workspace, row_count: usize) {
    let header = "receipt_number,holder,commodity,grade,quantity,unit,issue_date\n";
    let rows = (0..row_count).map(|index| format!("N-{index},1,rye,2,1,t,2026-10-14\n"));
    let text = header.to_owned() + &String::from_iter(rows);
    fs::write(workspace.get_path("book.csv"), text).unwrap();
}

/// Writes `sales.csv`, which transfers `row_count` imported receipts.
fn write_sales(workspace: &Workspace, row_count: usize) {
    let rows = (0..row_count).map(|index| format!("N-{index},0,2\n"));
    let text = "receipt_number,site,to\n".to_owned() + &String::from_iter(rows);
    fs::write(workspace.get_path("sales.csv"), text).unwrap();
}

fn spawn_write(workspace: &Workspace, arguments: &str) -> Child {
    let mut command = workspace.build_command(&format!("{arguments} --registry proxy.json --json"));
    command.stdout(Stdio::piped()).spawn().unwrap()
}

#[track_caller]
fn wait_for_report(child: Child, expected_status: i32) -> Value {
    let output = child.wait_with_output().unwrap();
    assert_eq!(output.status.code(), Some(expected_status), "{output:?}");
    serde_json::from_slice(&output.stdout).unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn print_open_requests_and_save_proofs_after_a_signal() {
    let cluster = TestCluster::start().await;
    let workspace = &cluster.workspace;
    // The number of submissions to forward, and whether a later one was withheld.
    let state = Arc::new(Mutex::new((0, false)));
    let proxy_state = state.clone();
    let seen_bodies = Arc::<Mutex<BTreeSet<Vec<u8>>>>::default();
    start_submission_proxy(&cluster, move |body| {
        let is_new = seen_bodies.lock().unwrap().insert(body.clone());
        match &mut *proxy_state.lock().unwrap() {
            _ if !is_new => body.clear(),
            (0, is_withheld) => (*body, *is_withheld) = (Vec::new(), true),
            (forward_count, _) => *forward_count -= 1,
        }
    })
    .await;
    let interrupt_write = async |arguments: &str, forward_count: usize| {
        *state.lock().unwrap() = (forward_count, false);
        let child = spawn_write(workspace, &format!("{arguments} --timeout-seconds 55"));
        let is_withheld = async || state.lock().unwrap().1.then_some(());
        wait_until("a submission is withheld", is_withheld).await;
        kill_process(Pid::from_child(&child), Signal::INT).unwrap();
        wait_for_report(child, 3)
    };
    let count_proofs = |name| {
        read_json::<Vec<Value>>(&workspace.get_path(name))
            .unwrap()
            .len()
    };

    let report = interrupt_write(&format!("{ISSUE_COMMAND} --key 0.key"), 0).await;
    assert!(report["request_id"].is_string() && report["expires_at_ms"].is_u64());

    write_book(workspace, 300);
    let report = interrupt_write("import book.csv --key 0.key --output issues.json", 1).await;
    assert!(report["request_id"].is_string() && report["expires_at_ms"].is_u64());
    assert_eq!(count_proofs("issues.json"), 1);

    workspace.check_write(0, "import book.csv", 0);
    write_sales(workspace, 300);
    let report =
        interrupt_write("transfer-file sales.csv --key 1.key --output sales.json", 1).await;
    assert!(report["unknown"][0]["request_id"].is_string(), "{report}");
    assert!((1..300).contains(&count_proofs("sales.json")));
    assert_eq!(report["committed_count"], count_proofs("sales.json"));
}

#[tokio::test(flavor = "multi_thread")]
async fn print_result_and_exit_with_4_if_proofs_cannot_be_saved() {
    let cluster = TestCluster::start().await;
    let workspace = &cluster.workspace;
    let directory = workspace.get_path("proofs");
    let removed_directory = directory.clone();
    start_submission_proxy(&cluster, move |_| {
        drop(fs::remove_dir_all(&removed_directory))
    })
    .await;
    let run_write = |arguments: &str| {
        fs::create_dir(&directory).unwrap();
        let child = spawn_write(workspace, &format!("{arguments} --output proofs/list.json"));
        let report = wait_for_report(child, 4);
        assert!(
            report["error"].as_str().unwrap().contains("not saved"),
            "{report}"
        );
        report
    };
    write_book(workspace, 2);
    write_sales(workspace, 2);
    let report = run_write(&format!("{ISSUE_COMMAND} --key 0.key"));
    assert!(
        report["error"]
            .as_str()
            .unwrap()
            .contains("outcome committed")
    );
    assert_eq!(run_write("import book.csv --key 0.key")["issued_count"], 2);
    let report = run_write("transfer-file sales.csv --key 1.key");
    assert_eq!(report["committed_count"], 2);
}

#[tokio::test(flavor = "multi_thread")]
async fn import_book_that_takes_longer_than_one_upload_may() {
    let cluster = TestCluster::start().await;
    // At 192 kbit/s, the 2,000 rows take over 12 s. An operator waits 10 s for a body.
    start_submission_proxy(&cluster, |body| {
        match Duration::from_millis(body.len() as u64 / 24) {
            duration if duration > Duration::from_secs(10) => body.truncate(1),
            duration => std::thread::sleep(duration),
        }
    })
    .await;
    write_book(&cluster.workspace, 2_000);
    let child = spawn_write(&cluster.workspace, "import book.csv --key 0.key");
    assert_eq!(wait_for_report(child, 0)["issued_count"], 2_000);
}

#[tokio::test(flavor = "multi_thread")]
async fn download_one_page_at_a_time_on_a_slow_link() {
    let cluster = TestCluster::start().await;
    let workspace = &cluster.workspace;
    write_book(workspace, 300);
    write_sales(workspace, 300);
    workspace.check_write(0, "import book.csv", 0);
    let page_starts = Arc::new(Mutex::new(Vec::new()));
    let (proxy_starts, page_duration) = (page_starts.clone(), Duration::from_secs(2));
    let delay_page = move |path: &str, _: &mut Vec<u8>| {
        if matches!(path, "/v1/proofs/batch" | "/v1/sites/0/proofs") {
            proxy_starts.lock().unwrap().push(Instant::now());
            tokio::task::block_in_place(|| std::thread::sleep(page_duration));
        }
    };
    let mut registry = start_proxy(&cluster, delay_page, |_| {}).await;
    registry.operators.truncate(1);
    write_json(&workspace.get_path("proxy.json"), &registry).unwrap();
    workspace.check_command("devnet-key --directory net --account 1 --output 1.key", 0);
    wait_for_report(
        spawn_write(workspace, "transfer-file sales.csv --key 1.key"),
        0,
    );
    let starts = page_starts.lock().unwrap();
    let is_sequential = starts.is_sorted_by(|left, right| *left + page_duration <= *right);
    assert!(starts.len() >= 4 && is_sequential, "{starts:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn stop_waiting_for_the_proof_of_a_transfer_after_a_signal() {
    let cluster = TestCluster::start().await;
    let workspace = &cluster.workspace;
    let (sender, mut receiver) = tokio::sync::mpsc::unbounded_channel();
    let withhold_proof = move |path: &str, _: &mut Vec<u8>| {
        if path == "/v1/proofs" && sender.send(()).is_ok() {
            tokio::task::block_in_place(|| Handle::current().block_on(sender.closed()));
        }
    };
    let mut registry = start_proxy(&cluster, withhold_proof, |_| {}).await;
    registry.operators.truncate(1);
    write_json(&workspace.get_path("proxy.json"), &registry).unwrap();
    workspace.check_command("devnet-key --directory net --account 1 --output 1.key", 0);
    let arguments = "transfer --key 1.key --receipt 1 --to 2 --proof p.json --timeout-seconds 55";
    let child = spawn_write(workspace, arguments);
    wait_until("the read of the proof", async || receiver.try_recv().ok()).await;
    let signalled_at = Instant::now();
    kill_process(Pid::from_child(&child), Signal::INT).unwrap();
    assert_eq!(wait_for_report(child, 3)["outcome"], "committed");
    assert!(signalled_at.elapsed() < Duration::from_secs(30));
}

/// Returns a cluster whose `proxy.json` has one operator, whose responses never end.
async fn start_endless_download() -> TestCluster {
    let cluster = TestCluster::start().await;
    let send_slowly = async || {
        Body::from_stream(stream::repeat(()).then(async |()| {
            tokio::time::sleep(Duration::from_millis(200)).await;
            std::io::Result::Ok(vec![b' '; 10_000])
        }))
    };
    let router =
        build_relay(cluster.get_url(OperatorId(0), "")).route("/v1/proofs", post(send_slowly));
    let mut registry = replace_operator(&cluster, router).await;
    registry.operators.truncate(1);
    write_json(&cluster.workspace.get_path("proxy.json"), &registry).unwrap();
    cluster
}

#[tokio::test(flavor = "multi_thread")]
async fn end_slow_download_at_the_default_timeout() {
    let cluster = start_endless_download().await;
    let mut child = spawn_write(&cluster.workspace, "prove --receipt 1 --output p.json");
    tokio::time::sleep(Duration::from_secs(30)).await;
    child.kill().unwrap();
    let status = child.wait().unwrap().code();
    assert_eq!(status.expect("the command has ended"), 3);
}

#[tokio::test(flavor = "multi_thread")]
async fn extend_the_timeout_only_for_a_response_that_completes_within_the_extension() {
    let cluster = TestCluster::start().await;
    // 10,000 bytes arrive every 200 ms, so these responses take 4 s and 100 s.
    for chunk_count in [20, 500] {
        let send_slowly = move || async move {
            let chunks = stream::repeat(()).take(chunk_count).then(async |()| {
                tokio::time::sleep(Duration::from_millis(200)).await;
                std::io::Result::Ok(vec![0; 10_000])
            });
            let length = [("content-length", (10_000 * chunk_count).to_string())];
            (length, Body::from_stream(chunks))
        };
        let router = axum::Router::new().fallback(send_slowly);
        let mut registry = replace_operator(&cluster, router).await;
        registry.operators.truncate(1);
        let client = vidalia_client::Client::from_registry(&registry).unwrap();
        let client = client.with_options(vidalia_client::ClientOptions {
            read_timeout: Duration::from_secs(2),
            max_timeout_extension: Duration::from_secs(6),
            ..Default::default()
        });
        let started_at = Instant::now();
        client
            .fetch_checkpoint(vidalia_types::Period(1))
            .await
            .unwrap_err();
        let is_extended = started_at.elapsed() >= Duration::from_secs(4);
        assert_eq!(is_extended, chunk_count == 20, "{:?}", started_at.elapsed());
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn end_slow_download_at_a_stated_timeout() {
    let cluster = start_endless_download().await;
    let started_at = Instant::now();
    let command = "prove --registry proxy.json --receipt 1 --output p.json --timeout-seconds 2";
    cluster
        .workspace
        .check_failure(command, 3, "the link is too slow");
    assert!(started_at.elapsed() < Duration::from_secs(40));
}

#[tokio::test]
async fn count_no_sale_of_a_receipt_that_came_back_and_was_enforced() {
    let cluster = TestCluster::start().await;
    let workspace = &cluster.workspace;
    workspace.check_write(1, "transfer --receipt 1 --to 2", 0);
    workspace.check_write(2, "bundle transfer:1:1", 0);
    workspace.check_write(1, "bundle pledge:1:7", 0);
    workspace.check_write(7, "bundle enforce:1:3", 0);
    fs::write(workspace.get_path("sales.csv"), "receipt_id,to\n1,2\n").unwrap();
    let report = workspace.check_write(1, "transfer-file sales.csv", 1);
    assert_eq!(report["existing_count"], 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn download_one_title_at_a_time_on_a_slow_link() {
    let cluster = TestCluster::start().await;
    let workspace = &cluster.workspace;
    workspace.check_write(3, "transfer --receipt 3 --to 1", 0);
    workspace.check_write(1, "bundle transfer:1:2 transfer:3:2", 0);
    workspace.check_write(2, "bundle transfer:1:4 transfer:3:4", 0);
    fs::write(workspace.get_path("sales.csv"), "receipt_id,to\n1,2\n3,2\n").unwrap();
    let title_starts = Arc::new(Mutex::new(Vec::new()));
    let (proxy_starts, title_duration) = (title_starts.clone(), Duration::from_secs(2));
    let delay_title = move |path: &str, _: &mut Vec<u8>| {
        if path.ends_with("/title") {
            proxy_starts.lock().unwrap().push(Instant::now());
            tokio::task::block_in_place(|| std::thread::sleep(title_duration));
        }
    };
    let mut registry = start_proxy(&cluster, delay_title, |_| {}).await;
    registry.operators.truncate(1);
    write_json(&workspace.get_path("proxy.json"), &registry).unwrap();
    workspace.check_command("devnet-key --directory net --account 1 --output 1.key", 0);
    let child = spawn_write(workspace, "transfer-file sales.csv --key 1.key");
    assert_eq!(wait_for_report(child, 0)["existing_count"], 2);
    let starts = title_starts.lock().unwrap();
    assert!(starts[0] + title_duration <= starts[1], "{starts:?}");
}
