//! Reads of block proofs while no operator has a recent block.

use std::time::Duration;

use vidalia_client::{BlockQuery, ProofTarget};
use vidalia_types::{Height, Period, ReceiptId};

use crate::mock::{Behavior, Cluster};

#[tokio::test]
async fn prefer_first_operator_only_until_it_shows_no_recent_block() {
    let cluster = Cluster::start(32, 0, Behavior::Honest).await;
    for index in 0..32 {
        let client = cluster.client.with_first_operator(index);
        let proof = client.fetch_proof(ReceiptId(0), ProofTarget::Period(Period(1)));
        proof.await.unwrap();
    }
    let previous_count = cluster.get_call_count(0);
    let read = (cluster.client).prove_block(&[ReceiptId(0)], BlockQuery::MinHeight(Height(1)));
    _ = tokio::time::timeout(Duration::from_millis(3_400), read).await;
    // A nonce and six further reads by height follow the first call, which counts as slow for 2 s.
    let call_count = cluster.get_call_count(0) - previous_count;
    assert!((1..=5).contains(&call_count), "{call_count} calls");
}
