//! One client address cannot take a server's memory, time or queues from the others.

use std::{fs, num::NonZero, time::Duration};

use reqwest::Method;
use rustix::process::Signal;
use serde_json::json;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
    task::JoinSet,
    time::{Instant, sleep},
};
use vidalia_client::{SignedRequest, get_unix_ms};
use vidalia_crypto::derive_test_account_key;
use vidalia_node::config::Config;
use vidalia_types::{
    AccountId, ByteString, Operation, OperatorId, RequestBody, Signer, api::MAX_SUBMITTED_REQUESTS,
    limits::FORMAT_VERSION,
};

use crate::{
    harness::{TestCluster, create_http_client, send_request, wait_for_success, wait_until},
    http_api::{encode_hex, sign_transfer},
};

const TARGET: OperatorId = OperatorId(0);
const FLOOD_ADDRESS: &str = "192.0.2.1";

async fn start_with_config(edit_config: impl FnOnce(&mut Config)) -> TestCluster {
    TestCluster::start_with(|processes| {
        let layout = processes.get_layout();
        let mut config = layout.load_config(TARGET).unwrap();
        edit_config(&mut config);
        config.save_file(&layout.get_config_file(TARGET)).unwrap();
    })
    .await
}

/// Starts a `GET` of each of `urls` as a client of `FLOOD_ADDRESS` behind a local proxy.
fn start_flood(urls: impl Iterator<Item = String>) -> JoinSet<()> {
    let http = create_http_client();
    JoinSet::from_iter(urls.map(|url| {
        let response = http
            .get(url)
            .header("x-forwarded-for", FLOOD_ADDRESS)
            .send();
        async { drop(response.await) }
    }))
}

/// Sends the header of a `POST` to `path` that announces `body`.
async fn send_header(cluster: &TestCluster, path: &str, body: &str) -> TcpStream {
    let address = cluster.get_url(TARGET, "").replace("http://", "");
    let mut socket = TcpStream::connect(address).await.unwrap();
    let header = format!(
        "POST {path} HTTP/1.1\r\nx-forwarded-for: {FLOOD_ADDRESS}\r\ncontent-length: {}\r\n\r\n",
        body.len()
    );
    socket.write_all(header.as_bytes()).await.unwrap();
    socket
}

fn signal_operators(cluster: &TestCluster, ids: std::ops::Range<u16>, signal: Signal) {
    for id in ids.map(OperatorId) {
        cluster.processes.signal_operator(id, signal).unwrap();
    }
}

fn read_resident_mib(cluster: &TestCluster) -> u64 {
    let pid = cluster.processes.get_pid(TARGET).unwrap();
    let status = fs::read_to_string(format!("/proc/{pid}/status")).unwrap();
    let (_, rest) = status.split_once("VmRSS:").unwrap();
    let kib: u64 = rest.split_whitespace().next().unwrap().parse().unwrap();
    kib >> 10
}

#[tokio::test]
async fn release_the_body_of_a_submission_before_its_wait() {
    let cluster = start_with_config(|config| config.cpu_count = NonZero::new(1)).await;
    let body = RequestBody {
        format_version: FORMAT_VERSION,
        signer: Signer::Account(AccountId(1)),
        expires_at_ms: get_unix_ms() + 50_000,
        nonce: 0,
        operations: vec![Operation::Governance(ByteString(vec![0; 190 << 10]))],
    };
    let key = derive_test_account_key(AccountId(1));
    let request = SignedRequest::sign_body(&cluster.registry.registry_id.unwrap(), &key, &body);
    let body = json!({"request": encode_hex(&request)}).to_string();
    signal_operators(&cluster, 1..4, Signal::STOP);
    let http = create_http_client();
    let (start_mib, mut sockets) = (read_resident_mib(&cluster), Vec::new());
    for _ in 0..500 {
        let mut socket = send_header(&cluster, "/v1/requests?wait_ms=30000", &body).await;
        socket.write_all(body.as_bytes()).await.unwrap();
        sockets.push(socket);
        // With one HTTP thread, this keeps bodies in transit from adding up.
        let status = http.get(cluster.get_url(TARGET, "/v1/status")).send();
        status.await.unwrap();
    }
    let added_mib = read_resident_mib(&cluster).saturating_sub(start_mib);
    signal_operators(&cluster, 1..4, Signal::CONT);
    assert!(added_mib < 64, "{added_mib} MiB");
}

#[tokio::test]
async fn limit_signatures_whose_headers_were_sent_ahead() {
    let rate = 100;
    let cluster =
        start_with_config(|config| config.api.requests_per_second_per_address = rate).await;
    let mut forged = sign_transfer(&cluster, 1, get_unix_ms() + 50_000);
    forged.bytes[40] ^= 1;
    let body = json!({"requests": vec![encode_hex(&forged); MAX_SUBMITTED_REQUESTS]}).to_string();
    let (start, mut sockets) = (Instant::now(), Vec::new());
    for _ in 0..8 {
        sockets.push(send_header(&cluster, "/v1/requests/batch", &body).await);
    }
    sleep(Duration::from_millis(300)).await;
    let calls = JoinSet::from_iter(sockets.into_iter().map(|mut socket| {
        let body = body.clone();
        async move {
            socket.write_all(body.as_bytes()).await.unwrap();
            let mut status_line = [0; 12];
            socket.read_exact(&mut status_line).await.unwrap();
            status_line.ends_with(b"200")
        }
    }));
    let verified_count = calls
        .join_all()
        .await
        .into_iter()
        .filter(|is_ok| *is_ok)
        .count();
    let earned_cost = (start.elapsed().as_secs() as usize + 2) * rate as usize;
    let max_count = 1 + earned_cost / (3 * MAX_SUBMITTED_REQUESTS);
    assert!(
        (1..=max_count).contains(&verified_count),
        "{verified_count}"
    );
}

#[tokio::test]
async fn answer_history_queries_beside_calls_for_a_future_height() {
    let cluster = TestCluster::start().await;
    let url = cluster.get_url(TARGET, "/v1/changes?last_height=1000000000");
    let _flood = start_flood(std::iter::repeat_n(url, 80));
    sleep(Duration::from_millis(500)).await;
    let reply = cluster.get_path(TARGET, "/v1/changes?last_height=1").await;
    assert_eq!(reply.status, 200, "{}", reply.text);
}

#[tokio::test]
async fn answer_at_a_mirror_beside_many_misses_of_one_address() {
    let cluster = TestCluster::start().await;
    let [address, admin_address] =
        [20, 21].map(|offset| format!("127.0.0.1:{}", cluster.workspace.ports.base_port + offset));
    let _mirror = cluster.workspace.spawn_command(&format!(
        "mirror --registry net/registry.json --listen-address {address} --admin-listen-address {admin_address}"
    ));
    let latest = wait_for_success(&format!("http://{address}/v1/checkpoints/latest")).await;
    let period = &latest.json["period"];
    let build_url = |id: u32| format!("http://{address}/v1/receipts/{id}/proof?period={period}");
    let wait_for_misses = async |count: u32| {
        let expected = format!("mirror_upstream_reads_total {count}\n");
        wait_until("the mirror has the calls", async || {
            let metrics = wait_for_success(&format!("http://{admin_address}/metrics")).await;
            metrics.text.contains(&expected).then_some(())
        })
        .await;
    };
    signal_operators(&cluster, 0..4, Signal::STOP);
    let _flood = start_flood((1..=520).map(build_url));
    wait_for_misses(520).await;
    let url = build_url(0);
    let (reply, ()) = tokio::join!(send_request(Method::GET, &url, ""), async {
        wait_for_misses(521).await;
        signal_operators(&cluster, 0..4, Signal::CONT);
    });
    let reply = reply.unwrap();
    assert_eq!(reply.status, 200, "{}", reply.text);
}
