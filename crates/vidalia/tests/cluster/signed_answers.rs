//! The signatures that operators add to their responses, and the ages of versions.

use std::time::{Duration, Instant};

use reqwest::{Method, header};
use serde_json::{Value, json};
use vidalia_crypto::verify_signature;
use vidalia_types::{
    OperatorId,
    api::BINARY_CONTENT_TYPE,
    encode, hash_parts,
    signed_answer::{ANSWER_NAMESPACE, AnswerSignature, build_answer_message, hash_call},
    signed_history::CommitteeProof,
};

use crate::harness::{TestCluster, wait_until};

const NONCE: &str = "answer_nonce=000102030405060708090a0b0c0d0e0f";

/// Calls operator 0. Returns the status, the original body, and whether that operator has signed both
/// for this call.
async fn send_call(
    cluster: &TestCluster,
    method: Method,
    target: &str,
    (is_binary, request_body): (bool, Vec<u8>),
) -> (u16, Value, bool) {
    let call_hash = hash_call(method.as_str(), target, is_binary, &request_body);
    let content_type = if is_binary {
        BINARY_CONTENT_TYPE
    } else {
        "application/json"
    };
    let request = reqwest::Client::new()
        .request(method, cluster.get_url(OperatorId(0), target))
        .header(header::CONTENT_TYPE, content_type)
        .header(header::ACCEPT_ENCODING, "gzip");
    let response = request.body(request_body).send().await.unwrap();
    let status = response.status().as_u16();
    let mut body = response.bytes().await.unwrap().to_vec();
    let proof = cluster.get_path(OperatorId(0), "/v1/committee/proof").await;
    let proof: CommitteeProof = serde_json::from_value(proof.json).unwrap();
    let key = proof.decode_committee().unwrap().members[0].identity_key;
    let is_signed = AnswerSignature::remove_from_body(&mut body).is_some_and(|answer| {
        let (registry_id, body_hash) = (proof.governance.state.registry_id, hash_parts(&[&body]));
        let message = build_answer_message(&registry_id, &call_hash, status, &body_hash);
        assert_eq!(answer.identity_key, key);
        assert!(verify_signature(
            &key,
            ANSWER_NAMESPACE,
            &message,
            &answer.signature
        ));
        true
    });
    (status, serde_json::from_slice(&body).unwrap(), is_signed)
}

#[tokio::test]
async fn sign_answers_and_errors_only_for_a_complete_call_with_a_nonce() {
    let cluster = TestCluster::start().await;
    let empty = || (false, Vec::new());
    let submission = json!({"requests": vec!["00"; 4]}).to_string().into_bytes();
    for (method, path, body, expected) in [
        (Method::GET, "/v1/status?", empty(), (200, true)),
        (Method::GET, "/v1/sites/suspended?", empty(), (200, true)),
        (Method::GET, "/v1/receipts/99999999?", empty(), (404, true)),
        (Method::GET, "/v1/changes?unknown=1&", empty(), (400, true)),
        (Method::POST, "/v1/status?", empty(), (405, true)),
        (
            Method::POST,
            "/v1/proofs?",
            (true, encode(&vec![u64::MAX])),
            (404, true),
        ),
        (
            Method::POST,
            "/v1/requests/batch?",
            (false, submission),
            (200, true),
        ),
        (
            Method::POST,
            "/v1/proofs?",
            (true, vec![0; 2 << 20]),
            (413, false),
        ),
        (
            Method::GET,
            "/v1/status?answer_nonce=00&x",
            empty(),
            (400, false),
        ),
        (Method::GET, "/v1/status?x", empty(), (200, false)),
    ] {
        let target = format!("{path}{NONCE}");
        let (status, json, is_signed) = send_call(&cluster, method, &target, body).await;
        assert_eq!((status, is_signed), expected, "{target}: {json}");
    }
}

#[tokio::test]
async fn report_age_of_a_version_between_its_submission_and_the_read() {
    let cluster = TestCluster::start().await;
    let fetch_ages = async || {
        let body = json!({"receipts": [1, 2, u64::MAX]})
            .to_string()
            .into_bytes();
        let call = send_call(&cluster, Method::POST, "/v1/receipts/ages", (false, body));
        call.await.1["ages"].clone()
    };
    let submitted_at = Instant::now();
    (cluster.workspace).check_write(1, "pledge --receipt 1 --to 7", 0);
    let has_pledge = async || {
        (fetch_ages().await[0]["age_ms"].as_u64()? > 0 && fetch_ages().await[0]["version"] == 1)
            .then_some(())
    };
    wait_until("the pledge", has_pledge).await;
    tokio::time::sleep(Duration::from_millis(500)).await;
    let ages = fetch_ages().await;
    let [changed_ms, unchanged_ms] = [0, 1].map(|index| ages[index]["age_ms"].as_u64().unwrap());
    assert!(
        (498..=submitted_at.elapsed().as_millis() as u64).contains(&changed_ms),
        "{ages}"
    );
    assert!(unchanged_ms > changed_ms, "{ages}");
    let expected = json!([
        {"version": 1, "age_ms": changed_ms, "is_exact": true},
        {"version": 0, "age_ms": unchanged_ms, "is_exact": false},
        null,
    ]);
    assert_eq!(ages, expected);
}
