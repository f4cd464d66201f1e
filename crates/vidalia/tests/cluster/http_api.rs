//! The HTTP API of a running operator.

use reqwest::Method;
use serde_json::{Value, json};
use vidalia_client::{SignedRequest, get_unix_ms};
use vidalia_crypto::derive_test_account_key;
use vidalia_types::{
    AccountId, Acknowledgment, ByteString, Checkpoint, Operation, OperatorId, Outcome, Period,
    ReceiptId, RequestBody, Signer, VersionedReceipt, api::MAX_BODY_BYTES, limits::FORMAT_VERSION,
};

use crate::harness::{Reply, TestCluster, create_http_client, send_request, wait_until};

const OPERATOR: OperatorId = OperatorId(0);

/// Returns the first transfer of receipt `index`, which account `index` holds.
pub fn sign_transfer(cluster: &TestCluster, index: u32, expires_at_ms: u64) -> SignedRequest {
    let receipt = VersionedReceipt {
        id: ReceiptId(index.into()),
        version: 0,
    };
    let body = RequestBody {
        format_version: FORMAT_VERSION,
        signer: Signer::Account(AccountId(index)),
        expires_at_ms,
        nonce: 0,
        operations: vec![Operation::Transfer {
            receipt,
            to: AccountId(40),
        }],
    };
    SignedRequest::sign_body(
        &cluster.registry.registry_id.unwrap(),
        &derive_test_account_key(AccountId(index)),
        &body,
    )
}

pub fn encode_hex(request: &SignedRequest) -> String {
    ByteString(request.bytes.clone()).to_string()
}

pub async fn post_json(
    cluster: &TestCluster,
    operator: OperatorId,
    path: &str,
    body: Value,
) -> Reply {
    send_request(
        Method::POST,
        &cluster.get_url(operator, path),
        body.to_string(),
    )
    .await
    .unwrap()
}

#[track_caller]
fn check_error(reply: &Reply, expected_status: u16, expected_code: &str) {
    assert_eq!(
        (reply.status.as_u16(), reply.json["code"].as_str()),
        (expected_status, Some(expected_code)),
        "{reply:?}"
    );
    assert_eq!(reply.headers["access-control-allow-origin"], "*");
}

#[tokio::test]
async fn acknowledge_single_batched_and_repeated_requests() {
    let cluster = TestCluster::start().await;
    let [first, second, mut forged] =
        [1, 2, 3].map(|index| sign_transfer(&cluster, index, get_unix_ms() + 50_000));
    forged.bytes[40] ^= 1;
    let expired = sign_transfer(&cluster, 4, get_unix_ms() - 10_000);

    let reply = post_json(
        &cluster,
        OPERATOR,
        "/v1/requests?wait_ms=0",
        json!({"request": encode_hex(&first)}),
    )
    .await;
    assert_eq!(
        (reply.status.as_u16(), &reply.json["request_id"]),
        (202, &json!(first.id))
    );
    let lookup = cluster
        .get_path(
            OperatorId(1),
            &format!("/v1/requests/{}?wait_ms=30000", first.id),
        )
        .await;
    let acknowledgment: Acknowledgment =
        serde_json::from_value(lookup.json["acknowledgment"].clone()).unwrap();
    cluster
        .create_client()
        .get_verifier()
        .verify_acknowledgment(&acknowledgment, &first.id)
        .unwrap();
    assert_eq!(acknowledgment.result.outcome, Outcome::Committed);

    let requests = [&first, &forged, &second, &expired].map(encode_hex);
    let reply = post_json(
        &cluster,
        OperatorId(2),
        "/v1/requests/batch?wait_ms=30000",
        json!({"requests": requests}),
    )
    .await;
    let results = &reply.json["results"];
    assert_eq!(results[0], lookup.json);
    assert_eq!(results[1]["error"]["code"], "invalid_signature");
    assert_eq!(
        results[2]["acknowledgment"]["result"]["outcome"],
        "committed"
    );
    assert_eq!(results[3]["error"]["code"], "invalid_expiry");
    check_error(
        &cluster
            .get_path(OPERATOR, &format!("/v1/requests/{}", forged.id))
            .await,
        404,
        "not_found",
    );

    let reply = post_json(
        &cluster,
        OperatorId(2),
        "/v1/receipts",
        json!({"receipts": [2, 3, 999]}),
    )
    .await;
    let holders = [0, 1, 2].map(|index| reply.json["receipts"][index]["holder"].as_u64());
    assert_eq!(holders, [Some(40), Some(3), None]);
}

#[tokio::test]
async fn serve_checkpoints_by_poll_long_poll_and_stream() {
    let cluster = TestCluster::start().await;
    let mut stream = create_http_client()
        .get(cluster.get_url(OPERATOR, "/v1/checkpoints/stream"))
        .send()
        .await
        .unwrap();
    let period = Period::from_timestamp(get_unix_ms()).get_next();
    check_error(
        &cluster
            .get_path(OPERATOR, &format!("/v1/checkpoints/{}", period.0 + 100))
            .await,
        404,
        "not_signed",
    );
    let reply = cluster
        .get_path(OPERATOR, &format!("/v1/checkpoints/{period}?wait_ms=30000"))
        .await;
    let checkpoint: Checkpoint = serde_json::from_value(reply.json.clone()).unwrap();
    cluster
        .create_client()
        .get_verifier()
        .verify_checkpoint(&checkpoint)
        .unwrap();
    assert_eq!(checkpoint.period, period);
    assert!(
        reply.headers["cache-control"]
            .to_str()
            .unwrap()
            .contains("immutable")
    );

    let mut events = String::new();
    while !events.contains(&format!("data: {}", reply.text)) {
        events += str::from_utf8(&stream.chunk().await.unwrap().unwrap()).unwrap();
    }
    let path = format!(
        "/v1/receipts/5/proof?min_period={}&wait_ms=30000",
        period.get_next()
    );
    assert!(
        cluster.get_path(OPERATOR, &path).await.json["checkpoint"]["period"].as_u64()
            > Some(period.0)
    );
    let proof = cluster
        .get_path(OPERATOR, &format!("/v1/receipts/5/proof?period={period}"))
        .await;
    assert_eq!(proof.json["checkpoint"], reply.json);
    assert_eq!(
        cluster
            .get_path(OPERATOR, &format!("/v1/checkpoints/{period}"))
            .await
            .json,
        reply.json
    );
    let latest = cluster.get_path(OPERATOR, "/v1/checkpoints/latest").await;
    assert_eq!(latest.headers["cache-control"], "public, max-age=1");
}

#[tokio::test]
async fn forbid_caching_of_the_description_the_stream_and_signed_answers() {
    let cluster = TestCluster::start().await;
    let period = &cluster
        .get_path(OPERATOR, "/v1/checkpoints/latest")
        .await
        .json["period"];
    let signed = format!("/v1/checkpoints/{period}?answer_nonce={}", "00".repeat(16));
    let mut actual = Vec::new();
    for path in ["/v1/openapi.json", "/v1/checkpoints/stream", &signed] {
        let call = create_http_client().get(cluster.get_url(OPERATOR, path));
        let response = call.send().await.unwrap().error_for_status().unwrap();
        let values = response.headers().get_all("cache-control").iter();
        actual.push(Vec::from_iter(values.cloned()));
    }
    assert_eq!(actual, [["no-store"]; 3]);
}

#[tokio::test]
async fn return_no_proof_beside_a_pending_result() {
    let cluster = TestCluster::start().await;
    let (http, path) = (create_http_client(), "/v1/requests/block-proof?wait_ms=0");
    let submit_transfer = async |index| {
        let request = encode_hex(&sign_transfer(&cluster, index, get_unix_ms() + 50_000));
        let body = json!({"requests": [request], "receipts": [index]}).to_string();
        let deadline = std::time::Instant::now() + crate::harness::TIMEOUT;
        loop {
            let call = http
                .post(cluster.get_url(OPERATOR, path))
                .body(body.clone());
            let text = call.send().await.unwrap().text().await.unwrap();
            let answer: Value = serde_json::from_str(&text).unwrap();
            if answer["results"][0]["status"] == "acknowledged" {
                break;
            }
            assert!(answer["proof"].is_null(), "{}", answer["results"]);
            assert!(std::time::Instant::now() < deadline, "{text}");
        }
    };
    for first in (0..48).step_by(4) {
        futures_util::future::join_all((first..first + 4).map(&submit_transfer)).await;
    }
}

#[tokio::test]
async fn answer_bad_paths_with_stable_codes() {
    let cluster = TestCluster::start().await;
    for (path, status, code) in [
        ("/v1/absent", 404, "not_found"),
        ("/metrics", 404, "not_found"),
        ("/v1/proofs", 405, "method_not_allowed"),
        ("/v1/receipts/-1/proof", 400, "malformed_request"),
        ("/v1/receipts/18446744073709551615/proof", 404, "not_found"),
        ("/v1/receipts/1/proof?period=soon", 400, "malformed_request"),
        (
            "/v1/receipts/1/proof?period=1&min_period=1",
            400,
            "malformed_request",
        ),
        ("/v1/receipts/1/proof?period=1", 410, "period_expired"),
        ("/v1/receipts/999", 404, "not_found"),
        ("/v1/accounts/999", 404, "not_found"),
        ("/v1/blocks/18446744073709551615", 404, "not_found"),
        (
            "/v1/checkpoints/18446744073709551615?wait_ms=1",
            404,
            "not_signed",
        ),
        ("/v1/requests/xyz", 400, "malformed_request"),
    ] {
        check_error(&cluster.get_path(OPERATOR, path).await, status, code);
    }
}

#[tokio::test]
async fn answer_bad_bodies_with_stable_codes() {
    let cluster = TestCluster::start().await;
    for (path, body, status, code) in [
        ("/v1/requests", json!([1, 2]), 400, "malformed_request"),
        (
            "/v1/requests",
            json!({"request": "0g"}),
            400,
            "malformed_request",
        ),
        (
            "/v1/requests",
            json!({"request": "00"}),
            400,
            "malformed_request",
        ),
        (
            "/v1/requests",
            json!("0".repeat(MAX_BODY_BYTES - 1)),
            413,
            "too_large",
        ),
        (
            "/v1/requests/batch",
            json!({"requests": vec![""; 1_025]}),
            413,
            "too_large",
        ),
        (
            "/v1/proofs",
            json!({"receipts": vec![1; 257]}),
            413,
            "too_large",
        ),
    ] {
        check_error(
            &post_json(&cluster, OPERATOR, path, body).await,
            status,
            code,
        );
    }
    let preflight = send_request(
        Method::OPTIONS,
        &cluster.get_url(OPERATOR, "/v1/requests"),
        "",
    )
    .await
    .unwrap();
    assert_eq!(
        preflight.headers["access-control-allow-headers"],
        "content-type"
    );
}

#[tokio::test]
async fn serve_every_operation_of_openapi_description() {
    let cluster = TestCluster::start().await;
    let specification = cluster.get_path(OPERATOR, "/v1/openapi.json").await.json;
    for (template, item) in specification["paths"].as_object().unwrap() {
        let path = ["{id}", "{period}", "{height}"]
            .iter()
            .fold(template.clone(), |path, name| path.replace(name, "1"));
        for method in item.as_object().unwrap().keys() {
            let request = create_http_client().request(
                method.to_uppercase().parse().unwrap(),
                cluster.get_url(OPERATOR, &path),
            );
            let response = request.send().await.unwrap();
            if !response.status().is_success() {
                let text = response.text().await.unwrap();
                assert!(!text.contains("route"), "{method} {template}: {text}");
            }
        }
    }
}

/// Asserts that generators get a 64-bit type for each integer, and the required fields of each object.
fn assert_complete_schemas(value: &Value) {
    let types = value["type"]
        .as_array()
        .cloned()
        .unwrap_or(vec![value["type"].clone()]);
    assert!(
        !types.contains(&json!("integer")) || value["format"] == "int64",
        "{value}"
    );
    assert!(
        value["properties"].is_null() || value["required"].is_array(),
        "{value}"
    );
    match value {
        Value::Object(fields) => fields.values().for_each(assert_complete_schemas),
        Value::Array(items) => items.iter().for_each(assert_complete_schemas),
        _ => {}
    }
}

#[tokio::test]
async fn match_openapi_schema_in_response_of_every_get_route() {
    let cluster = TestCluster::start().await;
    let written = cluster
        .workspace
        .check_write(1, "pledge --receipt 1 --to 2", 0);
    let specification = cluster.get_path(OPERATOR, "/v1/openapi.json").await.json;
    assert_complete_schemas(&specification);
    let outcomes = (0..=u8::MAX).filter_map(|byte| vidalia_types::decode::<Outcome>(&[byte]).ok());
    assert_eq!(
        specification["components"]["schemas"]["Outcome"]["enum"],
        json!(Vec::from_iter(outcomes))
    );
    for (template, item) in specification["paths"].as_object().unwrap() {
        let schema = &item["get"]["responses"]["200"]["content"]["application/json"]["schema"];
        if schema.is_null() {
            continue;
        }
        let id = match template.split('/').nth(2) {
            Some("requests" | "deals") => written["request_id"].as_str().unwrap(),
            Some("sites") => "0",
            _ => "1",
        };
        let path = (template.replace("{id}", id))
            .replace("{period}", &written["period"].to_string())
            .replace("{height}", &written["height"].to_string())
            .replace("/numbers", "/numbers?fingerprint=1&terms_count=200")
            .replace("/locks", &format!("/locks?height={}", written["height"]))
            .replace("/validity", "/validity?valid_from_ms=1&deadline_ms=2")
            .replace("/serials", "/serials?first_serial=0&count=2");
        let reply = crate::harness::wait_for_success(&cluster.get_url(OPERATOR, &path)).await;
        assert_matches_schema(&specification, schema, &path, &reply.json);
    }
}

/// Makes each object of `schema` refuse the fields that it does not describe.
fn forbid_undescribed_fields(schema: &mut Value) {
    if schema["properties"].is_object() {
        schema["additionalProperties"] = json!(false);
    }
    match schema {
        Value::Object(fields) => fields.values_mut().for_each(forbid_undescribed_fields),
        Value::Array(items) => items.iter_mut().for_each(forbid_undescribed_fields),
        _ => {}
    }
}

fn assert_matches_schema(specification: &Value, schema: &Value, path: &str, value: &Value) {
    let mut document = json!({"allOf": [schema], "components": specification["components"]});
    // The diagnostic fields of the status are not described.
    if path != "/v1/status" {
        forbid_undescribed_fields(&mut document);
    }
    let (mut compiler, mut schemas) = (boon::Compiler::new(), boon::Schemas::new());
    compiler.add_resource("urn:response", document).unwrap();
    let index = compiler.compile("urn:response", &mut schemas).unwrap();
    if let Err(error) = schemas.validate(value, index) {
        panic!("{path}: {error:#}");
    }
}

#[tokio::test]
async fn match_openapi_schema_in_body_and_response_of_every_post_route() {
    let cluster = TestCluster::start().await;
    let specification = cluster.get_path(OPERATOR, "/v1/openapi.json").await.json;
    let request = encode_hex(&sign_transfer(&cluster, 1, get_unix_ms() + 50_000));
    for (template, item) in specification["paths"].as_object().unwrap() {
        let path = (template.split('/'))
            .map(|part| if part.starts_with('{') { "0" } else { part })
            .collect::<Vec<_>>()
            .join("/");
        for method in [Method::GET, Method::POST] {
            if item[method.as_str().to_lowercase()].is_null() {
                let reply = send_request(method, &cluster.get_url(OPERATOR, &path), "").await;
                check_error(&reply.unwrap(), 405, "method_not_allowed");
            }
        }
        let body = match template.as_str() {
            _ if item["post"].is_null() => continue,
            "/v1/requests" => json!({"request": request}),
            "/v1/requests/batch" => json!({"requests": [request, "00"]}),
            "/v1/requests/block-proof" => json!({"requests": [request], "receipts": [1, 2]}),
            "/v1/receipts" | "/v1/receipts/ages" => json!({"receipts": [1, 1u64 << 40]}),
            "/v1/sites/{id}/proofs" => json!({"first_serial": 0, "count": 2}),
            "/v1/governance/check" => json!({"change": "refresh", "expires_at_ms": 1}),
            _ => json!({"receipts": [1, 2]}),
        };
        let url = format!("{path}?wait_ms=30000");
        let post_body = async || {
            let reply = post_json(&cluster, OPERATOR, &url, body.clone()).await;
            (!reply.headers.contains_key("retry-after")).then_some(reply)
        };
        let reply = wait_until("the operator is ready", post_body).await;
        assert_eq!(reply.status, 200, "{path}: {reply:?}");
        for (part, value) in [
            (&item["post"]["requestBody"], &body),
            (&item["post"]["responses"]["200"], &reply.json),
        ] {
            let schema = &part["content"]["application/json"]["schema"];
            assert_matches_schema(&specification, schema, &path, value);
        }
    }
}

#[tokio::test]
async fn refuse_client_above_rate_limit_with_retry_after() {
    let cluster = TestCluster::start_with(|cluster| {
        let mut config = cluster.get_layout().load_config(OPERATOR).unwrap();
        config.api.requests_per_second_per_address = 20;
        config
            .save_file(&cluster.get_layout().get_config_file(OPERATOR))
            .unwrap();
    })
    .await;
    let send_burst = async || {
        let replies =
            futures_util::future::join_all((0..60).map(|_| cluster.get_path(OPERATOR, "/readyz")))
                .await;
        replies.into_iter().find(|reply| !reply.status.is_success())
    };
    let reply = wait_until("a request is refused", send_burst).await;
    check_error(&reply, 429, "rate_limited");
    assert_eq!(reply.headers["retry-after"], "1");
    crate::harness::wait_for_success(&cluster.get_url(OPERATOR, "/readyz")).await;
}

#[tokio::test]
async fn compress_batch_response_only_for_client_that_accepts_gzip() {
    let cluster = TestCluster::start().await;
    let mut payload = Vec::new();
    for index in 0..32 {
        let request = sign_transfer(&cluster, index, get_unix_ms() + 50_000);
        vidalia_types::append_request(&mut payload, &request.bytes);
    }
    let url = cluster.get_url(OPERATOR, "/v1/requests/batch?wait_ms=30000");
    let fetch_body = async |accepted: &str, should_decode| {
        let client = reqwest::Client::builder().no_proxy().gzip(should_decode);
        let request = client
            .build()
            .unwrap()
            .post(&url)
            .header("accept-encoding", accepted)
            .header("content-type", vidalia_types::api::BINARY_CONTENT_TYPE);
        request
            .body(payload.clone())
            .send()
            .await
            .unwrap()
            .bytes()
            .await
            .unwrap()
    };
    let plain = fetch_body("identity, gzip;q=0", false).await;
    assert_eq!(fetch_body("br, gzip", true).await, plain);
    let compressed = fetch_body("gzip", false).await;
    println!("{} bytes, {} compressed", plain.len(), compressed.len());
    assert!(3 * compressed.len() < plain.len());
}

#[tokio::test]
async fn count_invalid_signatures_and_repeated_requests_toward_the_rate_of_an_address() {
    let cluster = TestCluster::start_with(|cluster| {
        let mut config = cluster.get_layout().load_config(OPERATOR).unwrap();
        config.api.requests_per_second_per_address = 20;
        let file = cluster.get_layout().get_config_file(OPERATOR);
        config.save_file(&file).unwrap();
    })
    .await;
    let expires_at_ms = get_unix_ms() + 50_000;
    let valid = Vec::from_iter((0..40).map(|index| sign_transfer(&cluster, index, expires_at_ms)));
    let mut forged = sign_transfer(&cluster, 0, expires_at_ms + 1);
    forged.bytes[40] ^= 1;
    let url = cluster.get_url(OPERATOR, "/v1/requests/batch?wait_ms=0");
    // Returns the status of the call that follows a call with `requests`.
    let submit_twice = async |client_address: &str, requests: &[SignedRequest]| {
        let send_call = async |requests: &[SignedRequest]| {
            let body = json!({"requests": Vec::from_iter(requests.iter().map(encode_hex))});
            let call = create_http_client().post(&url).body(body.to_string());
            call.header("x-forwarded-for", client_address)
                .send()
                .await
                .unwrap()
                .status()
        };
        assert_eq!(send_call(requests).await, 200);
        send_call(&valid[..1]).await
    };
    assert_eq!(submit_twice("192.0.2.1", &valid).await, 200);
    let path = format!("/v1/requests/{}?wait_ms=30000", valid[0].id);
    assert_eq!(cluster.get_path(OPERATOR, &path).await.status, 200);
    let statuses = [
        submit_twice("192.0.2.2", &vec![forged; 200]).await,
        submit_twice("192.0.2.3", &vec![valid[0].clone(); 600]).await,
    ];
    assert_eq!(statuses, [429, 429]);
}
