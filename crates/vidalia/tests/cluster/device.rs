//! A client's own environment: a wrong clock, an interrupted write and a proxy.

use std::{
    io::{BufRead, BufReader},
    net::TcpListener,
    process::Stdio,
};

use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};
use vidalia_client::{Client, ClientOptions, ProofTarget, ReadError, get_unix_ms};
use vidalia_crypto::{BlsSecretKey, Scalar, derive_test_account_key};
use vidalia_system::files::write_json;
use vidalia_types::{AccountId, Operation, Outcome, ReceiptId};

use crate::{
    faulty_operator::{SUBMISSION_PATH, start_proxy},
    harness::{EXECUTABLE, TIMEOUT, TestCluster, Workspace, wait_until},
};

fn get_wrong_time<const ERROR_MS: i64>() -> u64 {
    get_unix_ms().saturating_add_signed(ERROR_MS)
}

fn create_client(cluster: &TestCluster, get_time_ms: fn() -> u64) -> Client {
    cluster.create_client().with_options(ClientOptions {
        get_time_ms,
        ..ClientOptions::default()
    })
}

async fn transfer_receipt(client: &Client, id: ReceiptId, holder: AccountId, to: AccountId) {
    let key = derive_test_account_key(holder);
    let write = client.write_receipt(&key, holder, id, |receipt| Operation::Transfer {
        receipt,
        to,
    });
    assert_eq!(write.await.unwrap().result.outcome, Outcome::Committed);
}

#[tokio::test]
async fn write_and_prove_with_slow_clock() {
    let (cluster, id) = (TestCluster::start().await, ReceiptId(1));
    let clocks = [
        get_wrong_time::<-300_000>,
        get_wrong_time::<-25_000>,
        get_wrong_time::<-1_000>,
    ];
    for (clock, holder) in clocks.into_iter().zip((1..).map(AccountId)) {
        transfer_receipt(
            &create_client(&cluster, clock),
            id,
            holder,
            holder.get_next(),
        )
        .await;
        let bank = create_client(&cluster, clock);
        let proof = bank.fetch_proof(id, ProofTarget::Current).await.unwrap();
        assert_eq!(proof.receipt.holder, holder.get_next());
    }
}

#[tokio::test]
async fn write_with_fast_clock_and_name_its_offset_in_reads() {
    let cluster = TestCluster::start().await;
    let client = create_client(&cluster, get_wrong_time::<45_000>);
    transfer_receipt(&client, ReceiptId(1), AccountId(1), AccountId(2)).await;
    let bank = create_client(&cluster, get_wrong_time::<45_000>);
    let proof = bank.fetch_proof(ReceiptId(1), ProofTarget::Current).await;
    assert_eq!(proof.unwrap().receipt.holder, AccountId(2));
    let result = bank.fetch_proof(ReceiptId(1), ProofTarget::Latest).await;
    let Err(ReadError::WrongClock { offset, .. }) = result else {
        panic!("expected WrongClock, got {result:?}");
    };
    assert!((-48_000..=-45_000).contains(&offset.0), "{offset}");
}

#[tokio::test]
async fn prove_with_clock_that_is_fast_by_more_than_the_timeout() {
    let cluster = TestCluster::start().await;
    let bank = create_client(&cluster, get_wrong_time::<45_000>);
    let result = bank.fetch_proof(ReceiptId(1), ProofTarget::Current).await;
    assert_eq!(result.unwrap().receipt.holder, AccountId(1));
}

/// Runs the command that `build_arguments` returns for the URL of an operator, with `HTTPS_PROXY`.
fn check_proxy_use(build_arguments: impl FnOnce(&str) -> String) {
    let workspace = Workspace::create();
    let listeners = [(); 2].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
    let [proxy, operator] = listeners
        .each_ref()
        .map(|listener| listener.local_addr().unwrap());
    let registry = json!({
        "group_public_key": BlsSecretKey::from_scalar(Scalar::from_u64(1)).get_public_key(),
        "operators": [{"api_url": format!("https://{operator}")}],
    });
    write_json(&workspace.get_path("registry.json"), &registry).unwrap();
    let arguments = build_arguments(&format!("https://{operator}"));
    let certificate = concat!(
        env!("CARGO_MANIFEST_DIR"),
        "/tests/fixtures/root-certificate.pem"
    );
    let output = std::process::Command::new(EXECUTABLE)
        .args(arguments.split(' '))
        .current_dir(workspace.get_path(""))
        .env_clear()
        .env("SSL_CERT_FILE", certificate)
        .env("HTTPS_PROXY", format!("http://{proxy}"))
        .output()
        .unwrap();
    assert_eq!(output.status.code(), Some(3), "{output:?}");
    listeners[0].set_nonblocking(true).unwrap();
    let (socket, _) = listeners[0].accept().expect("the proxy has a connection");
    let request_line = BufReader::new(socket).lines().next().unwrap().unwrap();
    assert_eq!(request_line, format!("CONNECT {operator} HTTP/1.1"));
}

#[test]
fn reach_https_operator_through_proxy_of_environment() {
    check_proxy_use(|_| {
        "prove --registry registry.json --receipt 1 --period 1 --output proof.json --timeout-seconds 1".to_owned()
    });
}

#[test]
fn read_governance_through_proxy_of_environment() {
    check_proxy_use(|url| format!("governance list --url {url}"));
}

#[tokio::test(flavor = "multi_thread")]
async fn print_request_of_interrupted_write() {
    let cluster = TestCluster::start().await;
    let workspace = &cluster.workspace;
    let (sender, mut receiver) = tokio::sync::mpsc::unbounded_channel();
    let withhold_requests = move |path: &str, body: &mut Vec<u8>| {
        if path == SUBMISSION_PATH {
            sender.send(std::mem::take(body)).ok();
        }
    };
    let mut registry = start_proxy(&cluster, withhold_requests, |_| {}).await;
    registry.operators.truncate(1);
    write_json(&workspace.get_path("proxy.json"), &registry).unwrap();
    workspace.check_command("devnet-key --directory net --account 1 --output key", 0);
    let arguments =
        "transfer --registry proxy.json --key key --receipt 1 --to 2 --json --timeout-seconds 5";
    let child = std::process::Command::new(EXECUTABLE)
        .args(arguments.split(' '))
        .current_dir(workspace.get_path(""))
        .stdout(Stdio::piped())
        .spawn()
        .unwrap();
    tokio::time::timeout(TIMEOUT, receiver.recv())
        .await
        .unwrap();
    kill_process(Pid::from_child(&child), Signal::INT).unwrap();
    let output = child.wait_with_output().unwrap();
    assert_eq!(output.status.code(), Some(3));
    let json: Value = serde_json::from_slice(&output.stdout).unwrap();
    assert!(json["error"].as_str().unwrap().ends_with("interrupted"));

    let id = serde_json::from_value(json["request_id"].clone()).unwrap();
    let client = cluster.create_client();
    wait_until("the request has expired", async || {
        let lookup = client
            .find_request(&id, json["expires_at_ms"].as_u64())
            .await;
        (lookup == Ok(vidalia_client::RequestLookup::Expired)).then_some(())
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn save_proof_only_of_a_committed_transfer() {
    let cluster = TestCluster::start().await;
    let (workspace, key) = (&cluster.workspace, cluster.registry.group_public_key);
    workspace.check_write(2, "transfer --receipt 1 --to 3 --proof sale.json", 1);
    assert!(!workspace.get_path("sale.json").exists());
    workspace.check_write(1, "transfer --receipt 1 --to 2 --proof sale.json", 0);
    workspace.check_command(
        &format!("verify sale.json --receipt 1 --holder 2 --group-key {key}"),
        0,
    );
    let pledge = "pledge --receipt 1 --to 3 --proof";
    let unwritable = format!("{pledge} sale.json/child --registry net/registry.json --key key");
    assert_eq!(workspace.run_command(&unwritable).status.code(), Some(2));
    let report = workspace.check_write(2, &format!("{pledge} /dev/full"), 3);
    assert_eq!(report["outcome"], "committed");
}

#[tokio::test(flavor = "multi_thread")]
async fn verify_pledgee_with_the_proof_of_a_pledge() {
    let cluster = TestCluster::start().await;
    let (workspace, key) = (&cluster.workspace, cluster.registry.group_public_key);
    workspace.check_write(1, "pledge --receipt 1 --to 3 --proof pledge.json", 0);
    workspace.check_command(
        &format!("verify pledge.json --receipt 1 --pledgee 3 --group-key {key}"),
        0,
    );
}
