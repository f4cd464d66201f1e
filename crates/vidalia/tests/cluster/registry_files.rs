//! Registry files whose operators differ from the committee.

use std::time::Duration;

use axum::{
    Router,
    http::{StatusCode, Uri},
    routing::get,
};
use serde_json::json;
use tokio::sync::watch;
use vidalia_ceremony::OperatorSecrets;
use vidalia_client::{Client, ClientOptions};
use vidalia_storage::DiskFileSystem;
use vidalia_types::{
    AccountId, OperatorId, RequestId, hash_parts,
    queries::RequestHistory,
    signed_history::{HISTORY_NAMESPACE, SignedHistory, build_history_message},
};

use crate::{
    faulty_operator::{build_relay, start_server},
    harness::TestCluster,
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

/// Returns the client of a registry file from the faulty operator 0, which has the true key and four
/// URLs of that operator. They answer the paths of `false_answers` with those, and all others truly.
async fn create_client_of_forged_list(cluster: &TestCluster, false_answers: Router) -> Client {
    let (info, forged_info) =
        watch::channel(cluster.get_path(OperatorId(0), "/v1/info").await.json);
    let router = build_relay(cluster.get_url(OperatorId(0), ""))
        .merge(false_answers)
        .route(
            "/v1/info",
            get(async move || forged_info.borrow().to_string()),
        );
    let mut urls = Vec::new();
    for index in 0..4 {
        urls.push(start_server(router.clone()).await);
        info.send_modify(|info| info["operators"][index]["api_url"] = json!(urls[index]));
    }
    Client::new(&cluster.registry.group_public_key, urls).unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn report_no_expiry_on_the_word_of_an_operator_that_lists_only_itself() {
    let cluster = TestCluster::start().await;
    let written = cluster
        .workspace
        .check_write(1, "transfer --receipt 1 --to 2", 0);
    let id: RequestId = serde_json::from_value(written["request_id"].clone()).unwrap();
    let history = RequestHistory {
        result: None,
        first_timestamp_ms: 0,
        last_timestamp_ms: u64::MAX,
    };
    let config = cluster
        .processes
        .get_layout()
        .load_config(OperatorId(0))
        .unwrap();
    let directory = DiskFileSystem::open_private(&config.secrets_directory).unwrap();
    let key = OperatorSecrets::load(&directory).unwrap().identity_key;
    let message = build_history_message(&cluster.registry.registry_id.unwrap(), &id, &history);
    let answer = SignedHistory {
        history,
        identity_key: key.get_public_key(),
        signature: key.sign(HISTORY_NAMESPACE, &message),
    };
    let refusal = json!({"code": "not_found", "message": "no result"});
    let false_answers = Router::new()
        .route("/v1/requests/{id}/history", get(json!(answer).to_string()))
        .route(
            "/v1/requests/{id}",
            get((StatusCode::NOT_FOUND, refusal.to_string())),
        );
    let client = create_client_of_forged_list(&cluster, false_answers).await;
    let expiry_ms = written["acknowledgment"]["result"]["expires_at_ms"].as_u64();
    let lookup = client.find_request(&id, expiry_ms).await;
    assert!(
        format!("{lookup:?}").contains("1 members have signed"),
        "{lookup:?}"
    );
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "known issue: forged list of operators")]
async fn omit_no_holding_on_the_word_of_an_operator_that_lists_only_itself() {
    let cluster = TestCluster::start().await;
    let page = json!({"receipts": [], "next_cursor": null}).to_string();
    let send_page = async move |uri: Uri| match uri.to_string().contains("digest=true") {
        true => json!({"digest": hash_parts(&[page.as_bytes()])}).to_string(),
        false => page,
    };
    let false_answers = Router::new().route("/v1/accounts/1/receipts", get(send_page));
    let count_holdings = async |false_answers| {
        let client = create_client_of_forged_list(&cluster, false_answers).await;
        let holdings = client.fetch_holdings(AccountId(1), None, 100).await;
        holdings.map(|page| page.proofs.len())
    };
    assert!(count_holdings(Router::new()).await.unwrap() > 0);
    let count = count_holdings(false_answers).await;
    assert_ne!(count, Ok(0), "known issue: forged list of operators");
}
