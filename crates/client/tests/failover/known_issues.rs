//! Refusals that the client misreads (`docs/known-issues.md`).

use std::time::Duration;

use axum::{
    Json, Router,
    body::Bytes,
    http::{StatusCode, header},
    routing::post,
};
use tokio::{net::TcpListener, sync::watch, time::Instant};
use vidalia_client::{RequestLookup, SignedRequest};
use vidalia_crypto::SigningKey;
use vidalia_types::{
    api::{ErrorCode, ErrorResponse},
    *,
};

use crate::{
    clock::start_stepped_clock,
    create_request,
    mock::{Behavior, Cluster, REGISTRY_ID, create_client},
};

#[tokio::test(start_paused = true)]
#[should_panic(expected = "known issue: the refusal of one sender pauses all writes")]
async fn send_write_at_once_after_refusals_of_another_sender() {
    start_stepped_clock();
    let (write, other_key) = (create_request(0), SigningKey::from_seed(&[9; 32]));
    let other_body = RequestBody {
        format_version: limits::FORMAT_VERSION,
        signer: Signer::Account(AccountId(1)),
        expires_at_ms: write.expires_at_ms,
        nonce: 0,
        operations: vec![Extension::Reference(String::new()).to_operation()],
    };
    let other = SignedRequest::sign_body(&REGISTRY_ID, &other_key, &other_body);
    let (sender, mut calls) = watch::channel(Vec::new());
    let refuse_batch = async move |body: Bytes| {
        sender.send_modify(|calls| calls.push(body));
        let error = ErrorResponse::new(ErrorCode::Overloaded, "too many requests of unknown keys");
        let headers = [(header::RETRY_AFTER, "1")];
        (StatusCode::TOO_MANY_REQUESTS, headers, Json(error))
    };
    let (router, mut urls) = (
        Router::new().route("/v1/requests/batch", post(refuse_batch)),
        Vec::new(),
    );
    for _ in 0..4 {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        urls.push(format!("http://{}", listener.local_addr().unwrap()));
        tokio::spawn(axum::serve(listener, router.clone()).into_future());
    }
    let client = create_client(&urls, &[]);
    let other_client = client.clone();
    tokio::spawn(async move { other_client.submit_request(&other).await });
    calls.wait_for(|calls| calls.len() >= 4).await.unwrap();
    tokio::time::sleep(Duration::from_millis(50)).await;
    let (start, bytes) = (Instant::now(), write.bytes.clone());
    tokio::spawn(async move { client.submit_request(&write).await });
    let has_write = |body: &Bytes| {
        split_payload(body)
            .flatten()
            .any(|request| request == bytes)
    };
    (calls.wait_for(|calls| calls.iter().any(has_write)).await).unwrap();
    let delay = start.elapsed();
    assert!(
        delay < Duration::from_millis(200),
        "known issue: the refusal of one sender pauses all writes: {delay:?}"
    );
}

/// `NotFound` tells the caller to ask again.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "known issue: a pruned request stays unknown")]
async fn report_that_every_operator_has_pruned_a_request() {
    start_stepped_clock();
    let cluster = Cluster::start(4, 4, Behavior::Refusing(ErrorCode::PeriodExpired)).await;
    let request = create_request(0);
    let expires_at_ms = Some(request.expires_at_ms - 3_600_000);
    let lookup = cluster
        .client
        .find_request(&request.id, expires_at_ms)
        .await;
    assert!(
        !matches!(lookup, Ok(RequestLookup::NotFound)),
        "known issue: a pruned request stays unknown"
    );
}
