//! Batches between real processes omit the keys that the ledger has.

use vidalia_client::{SignedRequest, get_unix_ms};
use vidalia_crypto::derive_test_account_key;
use vidalia_types::{
    AccountId, ByteString, Operation, OperatorId, ReceiptId, RequestBody, Signer, VersionedReceipt,
    limits::FORMAT_VERSION,
};

use crate::harness::{TestCluster, create_http_client, send_request, wait_until};

const TRANSFER_COUNT: u32 = 1_000;
const LANE_BYTES: &str = r#"vidalia_received_bytes_total{channel="lane"}"#;

async fn read_metric(cluster: &TestCluster, name: &str) -> u32 {
    let admin = cluster.edit_config(OperatorId(1), |_| {}).admin;
    let url = format!("http://{}/metrics", admin.listen_address);
    let response = create_http_client().get(url).send().await.unwrap();
    let text = response.text().await.unwrap();
    let value = text.lines().find_map(|line| line.strip_prefix(name));
    value.unwrap().trim().parse().unwrap()
}

#[tokio::test]
async fn receive_fewer_bytes_than_the_requests_have() {
    let cluster = TestCluster::start().await;
    let requests = Vec::from_iter((0..TRANSFER_COUNT).map(|nonce| {
        let account = AccountId(nonce % 20);
        let body = RequestBody {
            format_version: FORMAT_VERSION,
            signer: Signer::Account(account),
            expires_at_ms: get_unix_ms() + 50_000,
            nonce,
            operations: vec![Operation::Transfer {
                receipt: VersionedReceipt {
                    id: ReceiptId(account.0.into()),
                    version: nonce / 20,
                },
                to: account,
            }],
        };
        let (registry_id, key) = (
            cluster.registry.registry_id.unwrap(),
            derive_test_account_key(account),
        );
        ByteString(SignedRequest::sign_body(&registry_id, &key, &body).bytes)
    }));
    let executed = "vidalia_executed_requests_total";
    let start_count = read_metric(&cluster, executed).await;
    let start_bytes = read_metric(&cluster, LANE_BYTES).await;
    let url = cluster.get_url(OperatorId(0), "/v1/requests/batch");
    for page in requests.chunks(200) {
        let body = serde_json::json!({"requests": page}).to_string();
        send_request(reqwest::Method::POST, &url, body)
            .await
            .unwrap();
    }
    let is_executed = async || {
        (read_metric(&cluster, executed).await >= start_count + TRANSFER_COUNT).then_some(())
    };
    wait_until("operator 1 executes all transfers", is_executed).await;
    let byte_count = read_metric(&cluster, LANE_BYTES).await - start_bytes;
    assert_eq!(
        read_metric(&cluster, "vidalia_unpacking_failures_total").await,
        0
    );
    assert!(byte_count < 139 * TRANSFER_COUNT, "{byte_count} bytes");
}
