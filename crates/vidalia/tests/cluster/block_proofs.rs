//! Block proofs from real operators and mirrors, and the hazards of their freshness.

use std::{
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use axum::{Router, body::Bytes, http::Uri};
use futures_util::future::join_all;
use reqwest::Method;
use serde_json::json;
use vidalia_client::{BlockQuery, Client, ClientOptions, ReadError, get_unix_ms};
use vidalia_crypto::derive_test_account_key;
use vidalia_types::{
    AccountId, Acknowledgment, Height, Nonce, Operation, OperatorId, Outcome, ReceiptId, Signer,
    VersionedReceipt, api::ErrorCode, decode, encode,
};
use vidalia_verify::{BlockFreshness, BlockProof, MAX_BLOCK_AGE_MS, VerifyError};

use crate::{
    faulty_operator::{replace_operator, send_binary},
    harness::{Process, RECEIPT_COUNT, TestCluster, send_request, wait_for_success, wait_until},
};

const RECEIPT: ReceiptId = ReceiptId(1);
const UNKNOWN_RECEIPT: ReceiptId = ReceiptId(RECEIPT_COUNT);

/// Transfers `RECEIPT` from account `holder` to the next one.
async fn transfer_receipt(client: &Client, holder: u32) -> Acknowledgment {
    let (account, to) = (AccountId(holder), AccountId(holder + 1));
    let key = derive_test_account_key(account);
    let write = client.write_receipt(&key, account, RECEIPT, |receipt| Operation::Transfer {
        receipt,
        to,
    });
    let acknowledgment = write.await.unwrap();
    assert_eq!(acknowledgment.result.outcome, Outcome::Committed);
    acknowledgment
}

fn get_holder(proof: &BlockProof) -> u32 {
    proof.find_holding(RECEIPT).unwrap().receipt.holder.0
}

/// Returns a client whose only server is `url`.
fn create_single_client(cluster: &TestCluster, url: &str) -> Client {
    Client::new(&cluster.registry.group_public_key, [url]).unwrap()
}

async fn start_mirror(cluster: &TestCluster) -> (Process, String) {
    let address = format!("127.0.0.1:{}", cluster.workspace.ports.base_port + 12);
    let arguments = format!("mirror --registry net/registry.json --listen-address {address}");
    let (mirror, url) = (
        cluster.workspace.spawn_command(&arguments),
        format!("http://{address}"),
    );
    wait_for_success(&format!("{url}/readyz")).await;
    (mirror, url)
}

#[tokio::test]
async fn prove_each_write_with_its_acknowledgment_by_height_and_by_nonce() {
    let cluster = TestCluster::start().await;
    let client = cluster.create_client();
    for holder in 1..9 {
        let (account, to) = (AccountId(holder), AccountId(holder + 1));
        let receipt = VersionedReceipt {
            id: RECEIPT,
            version: holder - 1,
        };
        let (key, operations) = (
            derive_test_account_key(account),
            vec![Operation::Transfer { receipt, to }],
        );
        let request = client.sign_operations(&key, Signer::Account(account), operations);
        let body = json!({"requests": [const_hex::encode(request.await.unwrap().bytes)], "receipts": [7, 1]});
        let url = cluster.get_url(OperatorId(0), "/v1/requests/block-proof?wait_ms=30000");
        let reply = send_request(Method::POST, &url, body.to_string())
            .await
            .unwrap()
            .json;
        let acknowledgment: Acknowledgment =
            serde_json::from_value(reply["results"][0]["acknowledgment"].clone()).unwrap();
        let proof: BlockProof = serde_json::from_value(reply["proof"].clone()).unwrap();
        let block = acknowledgment.block.record;
        let (ids, freshness) = (
            [RECEIPT, ReceiptId(7)],
            BlockFreshness::Height(block.height),
        );
        assert_eq!(
            client
                .get_verifier()
                .verify_block_proof(&proof, &ids, freshness),
            Ok(())
        );
        assert_eq!(get_holder(&proof), to.0);

        let other = client.with_first_operator(holder as usize);
        for query in [
            BlockQuery::After(block),
            BlockQuery::MinHeight(block.height),
            BlockQuery::Live,
        ] {
            let verified = other.prove_block(&ids, query).await.unwrap();
            assert_eq!(get_holder(&verified.proof), to.0, "{query:?}");
        }
    }
    let (account, to) = (AccountId(9), AccountId(3));
    let pledge = |receipt| Operation::Pledge { receipt, to };
    let key = derive_test_account_key(account);
    let write = client.write_proved_receipt(&key, account, RECEIPT, pledge, |_| {});
    let proof = write.await.unwrap().1.unwrap().proof;
    assert_eq!(
        proof.find_holding(RECEIPT).unwrap().check_collateral(to),
        Ok(())
    );
}

#[tokio::test]
async fn use_a_nonce_on_an_idle_registry_and_with_a_wrong_clock() {
    let cluster = TestCluster::start().await;
    let client = cluster.create_client();
    let block = transfer_receipt(&client, 1).await.block.record;
    tokio::time::sleep(Duration::from_millis(2 * MAX_BLOCK_AGE_MS)).await;

    // The newest block with results is authentic, and stale.
    let path = format!("/v1/receipts/1/block-proof?min_height={}", block.height);
    let reply = wait_for_success(&cluster.get_url(OperatorId(2), &path)).await;
    let saved: BlockProof = serde_json::from_value(reply.json).unwrap();
    let verify =
        |freshness| (client.get_verifier()).verify_block_proof(&saved, &[RECEIPT], freshness);
    assert_eq!(verify(BlockFreshness::Height(block.height)), Ok(()));
    let result = verify(BlockFreshness::from_known_block(&block, get_unix_ms()));
    assert!(
        matches!(result, Err(VerifyError::StaleBlock { .. })),
        "{result:?}"
    );

    let clocks: [fn() -> u64; 3] = [
        get_unix_ms,
        || get_unix_ms() - 86_400_000,
        || get_unix_ms() + 86_400_000,
    ];
    for get_time_ms in clocks {
        let options = ClientOptions {
            get_time_ms,
            ..ClientOptions::default()
        };
        // One URL proves no committee.
        let client = create_single_client(&cluster, &cluster.get_url(OperatorId(1), ""));
        let client = client.with_options(options);
        let verified = client
            .prove_block(&[RECEIPT], BlockQuery::After(block))
            .await
            .unwrap();
        assert!(verified.nonce.is_some() && verified.proof.state.height > block.height);
        assert_eq!(get_holder(&verified.proof), 2);
    }
}

#[tokio::test]
async fn refuse_bad_reads_and_prove_that_a_receipt_is_unknown() {
    let cluster = TestCluster::start().await;
    let (client, nonce) = (cluster.create_client(), Nonce([7; 32]));
    for (path, status) in [
        (format!("1/block-proof?nonce={nonce}&min_height=1"), 400),
        ("1/block-proof?nonce=07".to_owned(), 400),
        ("1/block-proof?period=1".to_owned(), 400),
        (
            "1/block-proof?min_height=1000000&wait_ms=50".to_owned(),
            404,
        ),
        (format!("{UNKNOWN_RECEIPT}/block-proof?nonce={nonce}"), 404),
    ] {
        let reply = cluster
            .get_path(OperatorId(0), &format!("/v1/receipts/{path}"))
            .await;
        assert_eq!(reply.status, status, "{path}: {}", reply.text);
    }
    let url = cluster.get_url(OperatorId(0), "/v1/proofs/block");
    let body = json!({"receipts": vec![1; 257]}).to_string();
    assert_eq!(
        send_request(Method::POST, &url, body).await.unwrap().status,
        413
    );

    let read = async |ids, query| match client.prove_block(ids, query).await {
        Err(ReadError::Refused(error)) => error.code,
        result => panic!("{result:?}"),
    };
    let ids = [RECEIPT, UNKNOWN_RECEIPT, ReceiptId(u64::MAX)];
    assert_eq!(read(&ids, BlockQuery::Live).await, ErrorCode::NotFound);
    assert_eq!(
        read(&ids[..1], BlockQuery::MinHeight(Height(1_000_000))).await,
        ErrorCode::NotSigned
    );
    let ids = Vec::from_iter((0..600).map(|index| ReceiptId(index % RECEIPT_COUNT)));
    let pages = client
        .prove_block_pages(&ids, BlockQuery::Live)
        .await
        .unwrap();
    let counts = pages
        .iter()
        .map(|page| page.proof.iterate_holdings().count());
    assert_eq!(Vec::from_iter(counts), [200, 200, 88]);
}

#[tokio::test]
async fn order_one_request_for_many_nonces_and_keep_it_out_of_the_feed() {
    const READ_COUNT: u64 = 1_500;
    let cluster = TestCluster::start().await;
    let client = create_single_client(&cluster, &cluster.get_url(OperatorId(0), ""));
    let count_requests = async || {
        let status = cluster.get_path(OperatorId(0), "/v1/status").await.json;
        status["executed_request_count"].as_u64().unwrap()
    };
    let (first_count, start_ms) = (count_requests().await, get_unix_ms());
    let readers = (0..READ_COUNT / 10).map(async |index| {
        for _ in 0..10 {
            client
                .prove_block(&[ReceiptId(index)], BlockQuery::Live)
                .await
                .unwrap();
        }
    });
    let writer = cluster.create_client().with_first_operator(0);
    tokio::join!(join_all(readers), transfer_receipt(&writer, 1));

    let path = "/v1/changes?limit=100";
    let changes = wait_for_success(&cluster.get_url(OperatorId(0), path))
        .await
        .json;
    assert_eq!(changes["changes"].as_array().unwrap().len(), 1, "{changes}");
    let nonce_count = count_requests().await - first_count - 1;
    let max_count = ((get_unix_ms() - start_ms) / 50 + 1).min(READ_COUNT / 4);
    assert!(
        (10..=max_count).contains(&nonce_count),
        "{nonce_count} requests, expected at most {max_count}"
    );
    // Checkpoint proofs and titles are unchanged.
    cluster.workspace.check_receipt(1, "--holder 2");
    wait_for_success(&cluster.get_url(OperatorId(1), "/v1/receipts/1/title")).await;
}

#[tokio::test]
async fn nest_the_nonces_of_a_mirror_and_share_its_calls() {
    const READ_COUNT: u64 = 200;
    let cluster = TestCluster::start().await;
    let (_mirror, url) = start_mirror(&cluster).await;
    let (writer, client) = (
        cluster.create_client(),
        create_single_client(&cluster, &url),
    );
    let mut max_sibling_count = 0;
    for holder in 1..4 {
        let block = transfer_receipt(&writer, holder).await.block.record;
        let reads = (0..READ_COUNT).map(async |index| {
            let query = [BlockQuery::Live, BlockQuery::After(block)][index as usize % 2];
            // An unknown receipt of one reader fails no other.
            let ids = [RECEIPT, ReceiptId(2 * index)];
            client
                .prove_existing_receipts(&ids, query)
                .await
                .unwrap()
                .proof
        });
        for proof in join_all(reads).await {
            assert_eq!(get_holder(&proof), holder + 1);
            let sibling_count = proof.nonce_proof.map_or(0, |proof| proof.siblings.len());
            max_sibling_count = max_sibling_count.max(sibling_count);
        }
    }
    assert!(max_sibling_count >= 3, "{max_sibling_count}");

    // A height that never comes delays no other reader.
    let path = format!("{url}/v1/receipts/1/block-proof");
    let future_url = format!("{path}?min_height=1000000&wait_ms=1000");
    let (future, current) = tokio::join!(
        send_request(Method::GET, &future_url, ""),
        wait_until("the mirror answers", async || send_request(
            Method::GET,
            &path,
            ""
        )
        .await)
    );
    assert_eq!(
        (future.unwrap().status.as_u16(), current.status.as_u16()),
        (404, 200)
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn refuse_large_reads_beyond_the_throughput_of_a_mirror() {
    let cluster = TestCluster::start().await;
    // Connections to this listener stand for a link that carries nothing.
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let registry = json!({
        "group_public_key": cluster.registry.group_public_key,
        "operators": [{"api_url": format!("http://{}", listener.local_addr().unwrap())}],
    });
    let workspace = &cluster.workspace;
    std::fs::write(workspace.get_path("silent.json"), registry.to_string()).unwrap();
    let address = format!("127.0.0.1:{}", workspace.ports.base_port + 12);
    let _mirror = workspace.spawn_command(&format!(
        "mirror --registry silent.json --listen-address {address}"
    ));
    let url = format!(
        "http://{address}/v1/proofs/block?nonce={}&wait_ms=4000",
        Nonce([1; 32])
    );
    let read_receipts = async |count: u64| {
        let body = json!({"receipts": Vec::from_iter(0..count)}).to_string();
        Some(
            send_request(Method::POST, &url, body)
                .await?
                .status
                .as_u16(),
        )
    };
    wait_until("the mirror listens", async || {
        send_request(Method::GET, &format!("http://{address}/readyz"), "").await
    })
    .await;
    let counts = [vec![256; 40], vec![16; 10]].concat();
    let statuses = join_all(counts.into_iter().map(read_receipts)).await;
    let refused_count = statuses[..40].iter().filter(|status| **status == Some(429));
    assert_eq!(refused_count.count(), 8, "{statuses:?}");
    assert_eq!(statuses[40..], [Some(200); 10]);
}

#[tokio::test(flavor = "multi_thread")]
async fn accept_no_replayed_or_spliced_answer_of_an_operator() {
    let cluster = TestCluster::start().await;
    let honest = cluster.create_client();
    let read_proof = async || {
        honest
            .prove_block(&[RECEIPT], BlockQuery::Live)
            .await
            .unwrap()
            .proof
    };
    let old = read_proof().await;
    let block = transfer_receipt(&honest, 1).await.block.record;
    let forgeries: [fn(BlockProof, BlockProof) -> BlockProof; 4] = [
        |old, _| old,
        |old, new| BlockProof {
            nonce_proof: new.nonce_proof,
            ..old
        },
        |old, new| BlockProof {
            pages: old.pages,
            ..new
        },
        |old, new| BlockProof {
            pages: old.pages,
            state: old.state,
            ..new
        },
    ];
    for forge_proof in forgeries {
        let (old, api_url) = (old.clone(), cluster.get_url(OperatorId(0), ""));
        let call_count = Arc::new(AtomicUsize::new(0));
        let counter = call_count.clone();
        let answer = async move |uri: Uri, body: Bytes| {
            let response = send_binary(Method::POST, format!("{api_url}{uri}"), body.into()).await;
            let new = decode::<Option<BlockProof>>(&response).ok().flatten();
            counter.fetch_add(1, Relaxed);
            encode(&Some(forge_proof(old.clone(), new.unwrap_or(old))))
        };
        let registry = replace_operator(&cluster, Router::new().fallback(answer)).await;
        for query in [BlockQuery::Live, BlockQuery::After(block)] {
            let client = Client::from_registry(&registry)
                .unwrap()
                .with_first_operator(0);
            let proof = client.prove_block(&[RECEIPT], query).await.unwrap().proof;
            assert_eq!(get_holder(&proof), 2, "{query:?}");
        }
        let is_called = async || (call_count.load(Relaxed) > 0).then_some(());
        wait_until("the faulty operator has answered", is_called).await;
        // Without another operator, the read fails.
        let client = create_single_client(&cluster, &registry.operators[0].api_url);
        let client = client.with_options(ClientOptions {
            read_timeout: Duration::from_millis(1_500),
            ..ClientOptions::default()
        });
        let result = client.prove_block(&[RECEIPT], BlockQuery::Live).await;
        assert!(
            matches!(result, Err(ReadError::Unavailable { .. })),
            "{result:?}"
        );
    }
}
