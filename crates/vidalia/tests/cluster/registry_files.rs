//! Registry files whose operators differ from the committee.

use std::time::Duration;

use axum::{Router, http::StatusCode, routing::get};
use serde_json::json;
use tokio::sync::watch;
use vidalia_client::{Client, ClientOptions, RequestLookup};
use vidalia_types::{AccountId, OperatorId, RequestId};

use crate::{faulty_operator::start_server, harness::TestCluster};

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
    let client = Client::from_registry(&registry).unwrap();
    client
        .fetch_holdings(AccountId(1), None, 100)
        .await
        .unwrap();

    // The ids alone distinguish these URLs from those of removed operators.
    registry.operators[0].id = Some(OperatorId(9));
    let client = Client::from_registry(&registry)
        .unwrap()
        .with_options(ClientOptions {
            read_timeout: Duration::from_secs(10),
            ..ClientOptions::default()
        });
    let error = client
        .fetch_holdings(AccountId(1), None, 100)
        .await
        .unwrap_err();
    assert!(error.to_string().contains("registry file"), "{error}");
}

/// The operator is faulty, and has supplied a registry file with the true key and only its own URLs.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "known issue: forged list of operators")]
async fn report_no_expiry_on_the_word_of_an_operator_that_lists_only_itself() {
    let cluster = TestCluster::start().await;
    let written = cluster
        .workspace
        .check_write(1, "transfer --receipt 1 --to 2", 0);
    let id: RequestId = serde_json::from_value(written["request_id"].clone()).unwrap();
    let history = json!({"result": null, "first_timestamp_ms": 0, "last_timestamp_ms": u64::MAX});
    let refusal = json!({"code": "not_found", "message": "no result"});
    let (info, forged_info) =
        watch::channel(cluster.get_path(OperatorId(0), "/v1/info").await.json);
    let router = Router::new()
        .route(
            "/v1/info",
            get(async move || forged_info.borrow().to_string()),
        )
        .route(
            &format!("/v1/requests/{id}/history"),
            get(history.to_string()),
        )
        .fallback((StatusCode::NOT_FOUND, refusal.to_string()));
    let mut urls = Vec::new();
    for index in 0..4 {
        urls.push(start_server(router.clone()).await);
        info.send_modify(|info| info["operators"][index]["api_url"] = json!(urls[index]));
    }
    let client = Client::new(&cluster.registry.group_public_key, urls);
    let expiry_ms = written["acknowledgment"]["result"]["expires_at_ms"].as_u64();
    let lookup = client.unwrap().find_request(&id, expiry_ms).await;
    assert_ne!(
        lookup,
        Ok(RequestLookup::Expired),
        "known issue: forged list of operators"
    );
}
