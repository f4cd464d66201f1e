//! Listings, history and imports through a mock of an operator that omits items or delays requests.

use std::{
    fs,
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
};

use axum::{
    Router,
    body::Bytes,
    http::{HeaderMap, Method, StatusCode, Uri},
};
use rustix::process::Signal;
use serde_json::{Value, json};
use vidalia_client::{Client, ProofTarget};
use vidalia_system::files::write_json;
use vidalia_types::{
    AccountId, OperatorId, Outcome, ReceiptId, SiteId,
    api::{BINARY_CONTENT_TYPE, BatchResponse, RegistryFile, RequestStatus},
    decode, encode, hash_parts,
    queries::SerialRange,
    signed_answer::AnswerSignature,
    split_payload,
};

use crate::{
    harness::{RECEIPT_COUNT, TIMEOUT, TestCluster, create_http_client, wait_until},
    member_proxy::{AnswerSigner, hash_received_call},
};

pub const SUBMISSION_PATH: &str = "/v1/requests/batch";
const DIGEST_PARAMETER: &str = "&digest=true";

pub async fn send_binary(method: Method, url: String, body: Vec<u8>) -> Vec<u8> {
    let request = create_http_client()
        .request(method, url)
        .header("content-type", BINARY_CONTENT_TYPE);
    request
        .body(body)
        .send()
        .await
        .unwrap()
        .bytes()
        .await
        .unwrap()
        .into()
}

/// Returns the registry with a proxy in place of operator 0. It passes the path and body of each
/// call to `edit_request`, and each JSON answer to `edit_response`, before it computes a digest and
/// signs as that operator.
pub async fn start_proxy(
    cluster: &TestCluster,
    edit_request: impl Fn(&str, &mut Vec<u8>) + Clone + Send + Sync + 'static,
    edit_response: impl Fn(&mut Value) + Clone + Send + Sync + 'static,
) -> RegistryFile {
    let api_url = cluster.get_url(OperatorId(0), "");
    let signer = AnswerSigner::load(cluster, OperatorId(0));
    let forward_call = async move |method: Method, uri: Uri, headers: HeaderMap, body: Bytes| {
        let call_hash = hash_received_call(&method, &uri, &headers, &body);
        let mut body = body.to_vec();
        edit_request(uri.path(), &mut body);
        let url = format!("{api_url}{uri}");
        let mut response = send_binary(method, url.replace(DIGEST_PARAMETER, ""), body).await;
        let signature = AnswerSignature::remove_from_body(&mut response);
        let Ok(mut json) = serde_json::from_slice(&response) else {
            return response;
        };
        edit_response(&mut json);
        if url.contains(DIGEST_PARAMETER) {
            json = json!({"digest": hash_parts(&[json.to_string().as_bytes()])});
        }
        let body = json.to_string().into_bytes();
        signature.map_or(body.clone(), |_| {
            signer.sign_body(&call_hash, StatusCode::OK, &body)
        })
    };
    replace_operator(cluster, Router::new().fallback(forward_call)).await
}

/// Returns the registry with a server of `router` in place of operator 0.
pub async fn replace_operator(cluster: &TestCluster, router: Router) -> RegistryFile {
    let mut registry = cluster.registry.clone();
    registry.operators[0].api_url = start_server(router).await;
    registry
}

/// Returns a router that forwards each call without a route to `api_url`.
pub fn build_relay(api_url: String) -> Router {
    Router::new().fallback(
        async move |method: Method, uri: Uri, headers: HeaderMap, body: Bytes| {
            let request = create_http_client().request(method, format!("{api_url}{uri}"));
            let response = request.headers(headers).body(body).send().await.unwrap();
            (
                response.status(),
                response.headers().clone(),
                response.bytes().await.unwrap(),
            )
        },
    )
}

/// Returns the URL of a new server of `router`.
pub async fn start_server(router: Router) -> String {
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(axum::serve(listener, router).into_future());
    url
}

#[tokio::test(flavor = "multi_thread")]
async fn ask_another_operator_after_omission() {
    let cluster = TestCluster::start().await;
    for holder in [7, 8, 9] {
        (cluster.workspace).check_write(
            holder,
            &format!("transfer --receipt 7 --to {}", holder + 1),
            0,
        );
    }
    let skip_serial = |path: &str, body: &mut Vec<u8>| {
        if path == "/v1/sites/0/proofs" {
            let range: SerialRange = decode(body).unwrap();
            *body = encode(&SerialRange {
                first_serial: range.first_serial + 1,
                ..range
            });
        }
    };
    let omission_count = Arc::new(AtomicUsize::new(0));
    let counter = omission_count.clone();
    let omit_item = move |json: &mut Value| {
        for name in ["receipts", "requests"] {
            if let Some(items) = json.get_mut(name).and_then(Value::as_array_mut) {
                items.remove(1);
                counter.fetch_add(1, Relaxed);
            }
        }
    };
    let registry = start_proxy(&cluster, skip_serial, omit_item).await;
    // Each client is new, so that none knows the mock to be faulty.
    let create_client = || {
        Client::from_registry(&registry)
            .unwrap()
            .with_first_operator(0)
    };

    let site = cluster
        .create_client()
        .fetch_site_proof(SiteId(0), ProofTarget::get_current())
        .await
        .unwrap();
    let serials = SerialRange {
        first_serial: 5,
        count: 2,
    };
    let proofs = create_client()
        .fetch_issued_proofs(SiteId(0), serials, ProofTarget::Latest)
        .await
        .unwrap();
    assert!(proofs.iter().map(|proof| proof.terms.serial).eq(5..7));
    let ids = create_client().fetch_site_receipt_ids(&site).await.unwrap();
    assert!(ids.into_iter().eq((0..RECEIPT_COUNT).map(ReceiptId)));
    let chain = create_client()
        .fetch_title(ReceiptId(7), ProofTarget::Current)
        .await
        .unwrap();
    assert!(
        chain
            .changes
            .iter()
            .map(|change| change.signer)
            .eq([7, 8, 9].map(AccountId))
    );
    assert!(omission_count.load(Relaxed) > 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn accept_no_listing_from_one_operator() {
    let cluster = TestCluster::start().await;
    let workspace = &cluster.workspace;
    workspace.check_write(7, "pledge --receipt 7 --to 9", 0);
    let clear_lists = |json: &mut Value| {
        for name in ["receipts", "changes"] {
            if let Some(items) = json.get_mut(name).and_then(Value::as_array_mut) {
                items.clear();
            }
        }
    };
    let mut registry = start_proxy(&cluster, |_, _| {}, clear_lists).await;
    write_json(&workspace.get_path("mixed.json"), &registry).unwrap();
    for operator in &mut registry.operators[1..] {
        operator.api_url = start_server(Router::new()).await;
    }
    write_json(&workspace.get_path("alone.json"), &registry).unwrap();

    for (command, field, expected_count) in [
        ("holdings --account 9", "receipts", 5),
        ("changes", "changes", 1),
        ("changes --account 9", "changes", 1),
    ] {
        let json = workspace.check_command(&format!("{command} --registry mixed.json"), 0);
        assert_eq!(json[field].as_array().unwrap().len(), expected_count);
        let command = format!("{command} --registry alone.json --timeout-seconds 4");
        workspace.check_failure(&command, 3, "no valid answer");
    }
}

/// The registry file names only the Byzantine operator, so that agreement does not hide a check.
#[tokio::test(flavor = "multi_thread")]
async fn refuse_title_that_contradicts_proofs() {
    let cluster = TestCluster::start().await;
    let (workspace, id) = (&cluster.workspace, RECEIPT_COUNT);
    let issue = "issue --receipt-number A-1 --holder 7 --commodity corn --grade 2 --quantity 9t";
    workspace.check_write(0, issue, 0);
    workspace.check_write(7, &format!("transfer --receipt {id} --to 8"), 0);
    workspace.check_write(7, "transfer --receipt 7 --to 8", 0);
    let replace = |pointer, value| (pointer, Some(value));
    let forgeries = [
        (
            id,
            replace("/0/request/body/operations/0/issue/holder", 6),
            "expected request",
        ),
        (
            id,
            replace("/0/request/body/signer/account", 6),
            "expected request",
        ),
        (
            id,
            replace("/1/request/body/signer/account", 6),
            "expected request",
        ),
        (
            7,
            replace("/0/request/body/signer/account", 6),
            "expected request",
        ),
        (id, ("/0", None), "produced version 0"),
        (7, ("/0", None), "produced version 1"),
        (
            id,
            replace("/1/request/block/timestamp_ms", 1u64 << 50),
            "blocks tree",
        ),
    ];
    let checks = forgeries.map(async |(receipt, (pointer, value), expected_text)| {
        let edit_response = move |json: &mut Value| {
            if let Some(requests) = json.get_mut("requests") {
                *requests.pointer_mut(pointer).unwrap() = json!(value);
                (requests.as_array_mut().unwrap()).retain(|entry| !entry.is_null());
            }
        };
        let mut registry = start_proxy(&cluster, |_, _| {}, edit_response).await;
        registry.operators.truncate(1);
        let client = Client::from_registry(&registry).unwrap();
        let result = client.fetch_title(ReceiptId(receipt), ProofTarget::Current);
        let error = result.await.unwrap_err().to_string();
        assert!(error.contains(expected_text), "{pointer}: {error}");
    });
    futures_util::future::join_all(checks).await;
}

/// A part of a split has the terms, and so the serial, of the issued receipt.
#[tokio::test(flavor = "multi_thread")]
async fn find_issued_receipt_although_one_operator_proves_its_part() {
    let cluster = TestCluster::start().await;
    let workspace = &cluster.workspace;
    workspace.check_write(5, "split --receipt 5 --parts 1t", 0);
    let issue = "issue --receipt-number A-1 --holder 7 --commodity corn --grade 2 --quantity 9t";
    workspace.check_write(0, issue, 0);
    let (issued, part) = (RECEIPT_COUNT + 2, RECEIPT_COUNT + 3);
    workspace.check_write(7, &format!("split --receipt {issued} --parts 1t"), 0);

    let api_url = cluster.get_url(OperatorId(0), "");
    let prove_part = async move |uri: Uri| {
        let url = format!("{api_url}/v1/proofs?{}", uri.query().unwrap_or_default());
        send_binary(Method::POST, url, encode(&vec![ReceiptId(part)])).await
    };
    let signer = AnswerSigner::load(&cluster, OperatorId(0));
    let list_part = async move |uri: Uri, headers: HeaderMap| {
        let call_hash = hash_received_call(&Method::GET, &uri, &headers, &[]);
        signer.sign_body(
            &call_hash,
            StatusCode::OK,
            json!({"receipts": [part]}).to_string().as_bytes(),
        )
    };
    let router = Router::new()
        .route("/v1/sites/0/serials", axum::routing::get(list_part))
        .fallback(prove_part);
    let client = Client::from_registry(&replace_operator(&cluster, router).await).unwrap();
    let serials = SerialRange {
        first_serial: RECEIPT_COUNT,
        count: 1,
    };
    let client = client.with_first_operator(0);
    let proofs = client.fetch_issued_proofs(SiteId(0), serials, ProofTarget::get_current());
    assert_eq!(proofs.await.unwrap()[0].receipt.id, ReceiptId(issued));
}

/// The second request of a chain of a killed import has the rows and the serials that follow the 254 of
/// the first. It arrives after another import has issued its rows under the first request's serials.
#[tokio::test(flavor = "multi_thread")]
async fn reject_delayed_request_of_killed_import() {
    let cluster = TestCluster::start().await;
    let workspace = &cluster.workspace;
    let write_book = |indexes: Range<u64>| {
        let rows: String = indexes
            .map(|index| format!("N-{index},1,rye,2,1,t,2026-10-14\n"))
            .collect();
        fs::write(
            workspace.get_path("book.csv"),
            format!("receipt_number,holder,commodity,grade,quantity,unit,issue_date\n{rows}"),
        )
        .unwrap();
    };
    let (sender, mut receiver) = tokio::sync::mpsc::unbounded_channel();
    let withhold_requests = move |path: &str, body: &mut Vec<u8>| {
        if path == SUBMISSION_PATH && split_payload(body).count() > 1 {
            sender.send(std::mem::take(body)).ok();
        }
    };
    let mut registry = start_proxy(&cluster, withhold_requests, |_| {}).await;
    registry.operators.truncate(1);
    write_json(&workspace.get_path("proxy.json"), &registry).unwrap();
    workspace.check_command("devnet-key --directory net --account 0 --output key", 0);
    write_book(0..5_000);
    let mut process = workspace
        .spawn_command("import book.csv --registry proxy.json --key key --timeout-seconds 55");
    let withheld = tokio::time::timeout(TIMEOUT, receiver.recv())
        .await
        .unwrap()
        .unwrap();
    process.stop_process(Signal::KILL);

    // The first batches were too small for two requests, and have committed.
    let site = cluster
        .create_client()
        .fetch_site_proof(SiteId(0), ProofTarget::Current)
        .await;
    let start = site.unwrap().leaf.next_serial - RECEIPT_COUNT;
    write_book(start + 254..start + 508);
    assert_eq!(
        workspace.check_write(0, "import book.csv", 0)["issued_count"],
        254
    );
    let url = cluster.get_url(OperatorId(0), &format!("{SUBMISSION_PATH}?wait_ms=30000"));
    let BatchResponse { results } =
        decode(&send_binary(Method::POST, url, withheld).await).unwrap();
    let outcomes = results.into_iter().map(|status| match status {
        RequestStatus::Acknowledged { acknowledgment } => acknowledgment.result.outcome,
        other => panic!("expected an acknowledgment, got {other:?}"),
    });
    let outcomes = Vec::from_iter(outcomes);
    let mut expected = vec![Outcome::VersionConflict; outcomes.len().max(2)];
    expected[0] = Outcome::WrongSerial;
    assert_eq!(outcomes, expected);
    write_book(0..start + 508);
    let report = workspace.check_write(0, "import book.csv", 0);
    assert_eq!(
        json!([report["existing_count"], report["issued_count"]]),
        json!([start + 254, 254])
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn report_result_of_request_whose_acknowledgment_no_operator_has() {
    let cluster = TestCluster::start().await;
    let workspace = &cluster.workspace;
    let written = workspace.check_write(9, "split --receipt 9 --parts 100kg", 0);
    let id = written["request_id"].as_str().unwrap();
    let mut registry = cluster.registry.clone();
    for operator in &mut registry.operators {
        let history_path = format!("/v1/requests/{id}/history");
        wait_until("the request is indexed", async || {
            let json = cluster
                .get_path(operator.id.unwrap(), &history_path)
                .await
                .json;
            json["result"].is_object().then_some(())
        })
        .await;
        let refusal = json!({"code": "not_found", "message": "no acknowledgment"}).to_string();
        let refusal = axum::routing::get((StatusCode::NOT_FOUND, refusal));
        let router = build_relay(operator.api_url.clone());
        operator.api_url = start_server(router.route(&format!("/v1/requests/{id}"), refusal)).await;
    }
    write_json(&workspace.get_path("mock.json"), &registry).unwrap();

    let found = workspace.check_command(&format!("request --registry mock.json --id {id}"), 0);
    assert!(found["acknowledgment"].is_null());
    assert_eq!(
        (&found["height"], &found["first_receipt"]),
        (&written["height"], &json!(RECEIPT_COUNT))
    );
}
