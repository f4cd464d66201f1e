//! An account's feed from operators that have no index, and scan only a limited range.

use std::collections::HashMap;

use axum::{Json, Router, extract::Query, http::StatusCode, routing::get};
use serde_json::json;
use vidalia_client::Client;
use vidalia_crypto::{BlsSecretKey, Scalar};
use vidalia_types::{
    AccountId, Height,
    api::{ErrorCode, ErrorResponse},
    hash_parts,
    queries::{ChangeFilter, ChangePage, PageQuery, get_first_cursor},
};

const MAX_SCANNED_HEIGHTS: u64 = 5_000;

async fn list_changes(Query(query): Query<HashMap<String, String>>) -> (StatusCode, String) {
    let last_height = Height(query["last_height"].parse().unwrap());
    if last_height.0 > MAX_SCANNED_HEIGHTS {
        let error = ErrorResponse::new(ErrorCode::Disabled, "mock refusal");
        return (StatusCode::NOT_IMPLEMENTED, json!(error).to_string());
    }
    let page = ChangePage {
        changes: Vec::new(),
        next_cursor: get_first_cursor(last_height.get_next()),
        has_more: false,
        first_height: Height(1),
    };
    let mut body = json!(page).to_string();
    if query.contains_key("digest") {
        body = json!({"digest": hash_parts(&[body.as_bytes()])}).to_string();
    }
    (StatusCode::OK, body)
}

#[tokio::test]
async fn shorten_range_that_operators_refuse_to_scan() {
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let info = json!({
        "format_version": 1,
        "name": "mock",
        "registry_id": crate::mock::REGISTRY_ID,
        "operators": [{"api_url": url}],
    });
    let router = Router::new()
        .route("/v1/info", get(Json(info)))
        .route("/v1/changes", get(list_changes));
    tokio::spawn(axum::serve(listener, router).into_future());
    let key = BlsSecretKey::from_scalar(Scalar::from_u64(11)).get_public_key();
    let client = Client::new(&key, [&url]).unwrap();

    let filter = ChangeFilter::from_account(Some(AccountId(1)));
    let page = client.fetch_changes(PageQuery::default(), filter, Height(1_000_000));
    let page = page.await.unwrap();
    assert_eq!(
        (page.next_cursor, page.has_more),
        (get_first_cursor(Height(4_097)), true)
    );
}
