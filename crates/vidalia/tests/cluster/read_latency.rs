//! The read budget of a real operator.

use std::num::NonZero;

use serde_json::json;
use tokio::task::JoinSet;
use vidalia_crypto::derive_test_account_key;
use vidalia_types::{AccountId, Operation, OperatorId, Period, ReceiptId};

use crate::harness::{TestCluster, create_http_client};

/// At most 400 of these are refused early, and the rest wait.
const FLOOD_CALL_COUNT: usize = 700;

#[tokio::test(flavor = "multi_thread")]
async fn prove_recent_write_before_queued_proofs_of_another_recent_write() {
    let operator = OperatorId(0);
    let cluster = TestCluster::start_with(|processes| {
        let layout = processes.get_layout();
        let mut config = layout.load_config(operator).unwrap();
        config.cpu_count = NonZero::new(1);
        config.save_file(&layout.get_config_file(operator)).unwrap();
    })
    .await;
    let (client, http) = (cluster.create_client(), create_http_client());
    let transfer_receipt = async |id: u32| {
        let (account, to) = (AccountId(id), AccountId(1));
        let key = derive_test_account_key(account);
        let write = client.write_receipt(&key, account, ReceiptId(id.into()), |receipt| {
            Operation::Transfer { receipt, to }
        });
        Period::from_timestamp(write.await.unwrap().block.record.timestamp_ms)
    };
    let (first, second) = tokio::join!(transfer_receipt(7), transfer_receipt(8));
    let path = format!("/v1/proofs?min_period={}&wait_ms=30000", first.max(second));
    let fetch_proofs = |receipts: &[u64]| {
        let request = http.post(cluster.get_url(operator, &path));
        let response = request
            .body(json!({"receipts": receipts}).to_string())
            .send();
        async { response.await.unwrap().status() }
    };
    let mut flood = JoinSet::from_iter((0..FLOOD_CALL_COUNT).map(|_| fetch_proofs(&[7; 256])));
    // These exceed the burst of the budget.
    for _ in 0..8 {
        while flood.join_next().await.unwrap().unwrap() != 200 {}
    }
    assert_eq!(fetch_proofs(&[8]).await, 200);
    while flood.try_join_next().is_some() {}
    assert!(flood.len() > 150, "{} calls remain", flood.len());
}
