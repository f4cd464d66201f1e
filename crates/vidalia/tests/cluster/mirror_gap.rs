//! The checkpoint stream of a mirror whose mock operator skips 400 periods.

use std::{
    fs,
    sync::{Arc, OnceLock},
    time::Duration,
};

use axum::{
    Json, Router,
    body::to_bytes,
    http::{StatusCode, Uri, header},
    response::{IntoResponse, Response},
};
use serde_json::json;
use vidalia_client::get_unix_ms;
use vidalia_crypto::{BlsSecretKey, Scalar, SigningKey};
use vidalia_types::{
    Period, RegistryId, StateRoot,
    api::{ErrorCode, ErrorResponse},
    signed_answer::{NONCE_PARAMETER, hash_call},
};

use crate::{
    faulty_operator::start_server,
    harness::{Workspace, create_http_client, wait_for_success},
    member_proxy::AnswerSigner,
    mock_committee::{prove_committee, sign_checkpoint},
};

/// The signed periods after the start of the gap: its middle, its last period and the newest.
const SIGNED_OFFSETS: [u64; 3] = [200, 399, 400];

fn create_key() -> BlsSecretKey {
    BlsSecretKey::from_scalar(Scalar::from_u64(11))
}

/// Answers `GET /v1/checkpoints/{name}`. Without a `gap_start`, each period is signed when it ends.
async fn serve_checkpoint(name: &str, gap_start: Option<u64>) -> Response {
    let last_ended = Period::from_timestamp(get_unix_ms()).0 - 1;
    let latest = gap_start.map_or(last_ended, |start| start + SIGNED_OFFSETS[2]);
    let period = name.parse().map_or(Period(latest), Period);
    if gap_start.is_none() {
        let wait_ms = period.get_end_ms().saturating_sub(get_unix_ms());
        tokio::time::sleep(Duration::from_millis(wait_ms)).await;
    }
    if gap_start.is_some_and(|start| !SIGNED_OFFSETS.contains(&period.0.saturating_sub(start))) {
        // A permanent error makes the mirror read the latest checkpoint without a timeout.
        let code = ErrorCode::PeriodExpired;
        let status = StatusCode::from_u16(code.get_http_status()).unwrap();
        return (status, Json(ErrorResponse::new(code, "mock refusal"))).into_response();
    }
    Json(sign_checkpoint(&create_key(), period, StateRoot::default())).into_response()
}

/// Returns the URL of an operator whose clock advances by the length of the gap once `gap_start` is set.
async fn start_operator(gap_start: Arc<OnceLock<u64>>) -> String {
    let signer = AnswerSigner {
        key: SigningKey::from_seed(&[1; 32]),
        registry_id: RegistryId::default(),
    };
    let answer_call = async move |uri: Uri| {
        let start = gap_start.get().copied();
        let unix_ms = get_unix_ms() + start.map_or(0, |_| Period(SIGNED_OFFSETS[2]).get_end_ms());
        let response = match uri.path().strip_prefix("/v1/checkpoints/") {
            Some(name) => serve_checkpoint(name, start).await,
            None if uri.path() == "/v1/committee/proof" => {
                let members = [(signer.key.get_public_key(), String::new())];
                let period = Period::from_timestamp(unix_ms);
                Json(prove_committee(
                    &create_key(),
                    signer.registry_id,
                    period,
                    members,
                ))
                .into_response()
            }
            None => Json(json!({"unix_ms": unix_ms})).into_response(),
        };
        let status = response.status();
        let mut body = Vec::from(to_bytes(response.into_body(), usize::MAX).await.unwrap());
        if uri.to_string().contains(NONCE_PARAMETER) {
            body = signer.sign_body(
                &hash_call("GET", &uri.to_string(), false, &[]),
                status,
                &body,
            );
        }
        // The default `Date` would contradict `unix_ms`.
        (status, [(header::DATE, "none")], body)
    };
    start_server(Router::new().fallback(answer_call)).await
}

#[tokio::test(flavor = "multi_thread")]
async fn stream_signed_period_in_the_middle_of_a_long_gap() {
    let (workspace, gap_start) = (Workspace::create(), Arc::new(OnceLock::new()));
    let url = start_operator(gap_start.clone()).await;
    let key = create_key().get_public_key();
    let registry = json!({"group_public_key": key, "operators": [{"api_url": url}]});
    fs::write(workspace.get_path("registry.json"), registry.to_string()).unwrap();
    let address = format!("127.0.0.1:{}", workspace.ports.base_port);
    let command = format!("mirror --registry registry.json --listen-address {address}");
    let _mirror = workspace.spawn_command(&command);
    wait_for_success(&format!("http://{address}/readyz")).await;
    let call = create_http_client().get(format!("http://{address}/v1/checkpoints/stream"));
    let mut stream = call.send().await.unwrap().error_for_status().unwrap();

    let start = *gap_start.get_or_init(|| Period::from_timestamp(get_unix_ms()).0);
    let mut text = String::new();
    let mut wait_for_offset = async |offset: u64| {
        while !text.contains(&format!("id: {}\n", start + offset)) {
            text += str::from_utf8(&stream.chunk().await.unwrap().unwrap()).unwrap();
        }
    };
    let [middle, last, newest] = SIGNED_OFFSETS;
    wait_for_offset(newest).await;
    wait_for_offset(last).await;
    let result = tokio::time::timeout(Duration::from_secs(3), wait_for_offset(middle)).await;
    assert!(result.is_ok(), "period {} is not in {text}", start + middle);
}
