//! Registry files whose operators differ from the committee.

use std::time::Duration;

use axum::http::{StatusCode, Uri};
use serde_json::{Value, json};
use vidalia_client::{Client, ClientOptions, ProofTarget, ReadError};
use vidalia_types::{AccountId, OperatorId, ReceiptId, RequestId, hash_parts};

use crate::{
    faulty_operator::start_server,
    harness::TestCluster,
    member_proxy::{Barrier, build_member_proxy},
};

#[tokio::test]
async fn list_holdings_of_two_operators_under_other_urls() {
    let cluster = TestCluster::start_with(|cluster| {
        for operator in (0..2).map(OperatorId) {
            let layout = cluster.get_layout();
            let mut config = layout.load_config(operator).unwrap();
            config.queries.holdings = false;
            config.save_file(&layout.get_config_file(operator)).unwrap();
        }
    })
    .await;
    let mut registry = cluster.registry.clone();
    for operator in &mut registry.operators {
        operator.api_url = operator.api_url.replace("http:", "HTTP:");
    }
    // Only the signatures identify the members.
    registry.operators[3].id = Some(OperatorId(9));
    let client = Client::from_registry(&registry).unwrap();
    let page = client.fetch_holdings(AccountId(1), None, 100).await;
    assert!(!page.unwrap().proofs.is_empty());
}

/// Returns the client of a registry file from the faulty operator 0, which has the true key and
/// `url_count` URLs of that operator. They sign what `edit_answer` makes of its true answers.
async fn create_client_of_forged_list(
    cluster: &TestCluster,
    url_count: usize,
    edit_answer: fn(&Uri, &mut StatusCode, &mut Value),
) -> Client {
    let router = build_member_proxy(cluster, OperatorId(0), Barrier::new(true), edit_answer);
    let mut urls = Vec::new();
    for _ in 0..url_count {
        urls.push(start_server(router.clone()).await);
    }
    let client = Client::new(&cluster.registry.group_public_key, urls).unwrap();
    client.with_options(ClientOptions {
        read_timeout: Duration::from_secs(8),
        ..ClientOptions::default()
    })
}

/// Makes the operator refuse every proof and acknowledgment, and deny every request.
fn deny_records(uri: &Uri, status: &mut StatusCode, json: &mut Value) {
    if uri.path().ends_with("/history") {
        *json = json!({"result": null, "first_timestamp_ms": 0, "last_timestamp_ms": u64::MAX});
    } else if uri.path().starts_with("/v1/requests/") || uri.path().starts_with("/v1/accounts/") {
        (*status, *json) = (
            StatusCode::NOT_FOUND,
            json!({"code": "not_found", "message": "none"}),
        );
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn report_no_expiry_on_the_word_of_an_operator_that_lists_only_itself() {
    let cluster = TestCluster::start().await;
    let written = cluster
        .workspace
        .check_write(1, "transfer --receipt 1 --to 2", 0);
    let id: RequestId = serde_json::from_value(written["request_id"].clone()).unwrap();
    let client = create_client_of_forged_list(&cluster, 4, deny_records).await;
    let expiry_ms = written["acknowledgment"]["result"]["expires_at_ms"].as_u64();
    let lookup = client.find_request(&id, expiry_ms).await;
    assert!(
        format!("{lookup:?}").contains("1 members have signed"),
        "{lookup:?}"
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn report_no_refusal_on_the_word_of_an_operator_that_lists_only_itself() {
    let cluster = TestCluster::start().await;
    let fetch_proof = async |url_count| {
        let client = create_client_of_forged_list(&cluster, url_count, deny_records).await;
        client
            .fetch_account_proof(AccountId(1), ProofTarget::Latest)
            .await
    };
    let result = fetch_proof(4).await;
    assert!(
        matches!(result, Err(ReadError::Unavailable { .. })),
        "{result:?}"
    );
    // With a short list, the client asks the proved members.
    fetch_proof(1).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn omit_no_holding_on_the_word_of_an_operator_that_lists_only_itself() {
    let cluster = TestCluster::start().await;
    let empty_page = |uri: &Uri, _: &mut StatusCode, json: &mut Value| {
        let page = json!({"receipts": [], "next_cursor": null});
        if uri.path() == "/v1/accounts/1/receipts" {
            *json = match json.get("digest") {
                Some(_) => json!({"digest": hash_parts(&[page.to_string().as_bytes()])}),
                None => page,
            };
        }
    };
    let page = cluster
        .create_client()
        .fetch_holdings(AccountId(1), None, 100)
        .await
        .unwrap();
    assert_eq!(page.proofs[0].receipt.id, ReceiptId(1));
    // A cursor needs no time floor, which these lists cannot give either.
    let cursor = vidalia_client::ListingCursor {
        period: page.period,
        first: ReceiptId(0),
    };
    for url_count in [1, 4] {
        let client = create_client_of_forged_list(&cluster, url_count, empty_page).await;
        let result = client.fetch_holdings(AccountId(1), Some(cursor), 100).await;
        let count = result.map(|page| page.proofs.len());
        assert!(
            matches!(count, Err(ReadError::Unavailable { .. })) || count == Ok(page.proofs.len()),
            "{count:?}"
        );
    }
}
