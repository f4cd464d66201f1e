//! The fault `lying_to_clients`: false answers around an honest HTTP API.

use std::{
    convert::Infallible,
    sync::atomic::{AtomicUsize, Ordering},
    time::Duration,
};

use axum::{
    Json, Router,
    body::{Body, Bytes, to_bytes},
    extract::{Query, Request},
    http::{Method, header, request::Parts},
    response::{IntoResponse, Response},
};
use borsh::{BorshDeserialize, BorshSerialize};
use futures_util::FutureExt;
use serde::{Serialize, de::DeserializeOwned};
use tower::ServiceExt;
use vidalia_client::get_unix_ms;
use vidalia_crypto::curve::G1;
use vidalia_node::http::ApiError;
use vidalia_replica::Frontend;
use vidalia_simulator::{ApiForgery, forge_stale_block_proof};
use vidalia_types::{
    AccountId, Acknowledgment, BlockDigest, BlockHash, BlockRecord, BlsSignature, Height, Nonce,
    Outcome, Period, RawRequest, ReceiptId, ReceiptProof, RegistryId, RequestBody, RequestResult,
    StateRoot, TreeHead,
    api::{
        BINARY_CONTENT_TYPE, BatchRequest, BatchResponse, BlockProofQuery, DEFAULT_SUBMIT_WAIT_MS,
        ErrorCode, MAX_WAIT_MS, ProofsResponse, ReceiptsRequest, RequestStatus, SubmitRequest,
    },
    decode, encode, hash_leaf,
    limits::{FORMAT_VERSION, PERIOD_MS, PROOF_PERIOD_COUNT},
    split_payload,
};
use vidalia_verify::BlockProof;

const MAX_BUFFERED_BYTES: usize = 16 * 1024 * 1024;
/// The oldest state that an operator can prove, with a margin for the lag of checkpoints.
const MAX_STALE_AGE_MS: u64 = (PROOF_PERIOD_COUNT - 2) * PERIOD_MS;
const FALSE_REFUSALS: [ErrorCode; 4] = [
    ErrorCode::InvalidSignature,
    ErrorCode::InvalidExpiry,
    ErrorCode::MalformedRequest,
    ErrorCode::Overloaded,
];

/// One HTTP request with its whole body, and the honest API that would answer it.
struct Call {
    api: Router,
    frontend: Option<Frontend>,
    parts: Parts,
    body: Bytes,
}

/// Answers `request` with `forgery`. A route that `forgery` does not concern gets the answer of `api`.
pub async fn answer_with_forgery(
    api: Router,
    frontend: Option<Frontend>,
    registry_id: RegistryId,
    forgery: ApiForgery,
    request: Request,
) -> Response {
    let (parts, body) = request.into_parts();
    let Ok(body) = to_bytes(body, MAX_BUFFERED_BYTES).await else {
        return ApiError::new(ErrorCode::TooLarge, "cannot read the body").into_response();
    };
    let response = Call {
        api,
        frontend,
        parts,
        body,
    }
    .forge_response(registry_id, forgery)
    .await;
    response.unwrap_or_else(|| ApiError::from_malformed("malformed request").into_response())
}

impl Call {
    /// Returns `None` for a malformed request.
    async fn forge_response(
        mut self,
        registry_id: RegistryId,
        forgery: ApiForgery,
    ) -> Option<Response> {
        let path = self.parts.uri.path().to_owned();
        let segments: Vec<&str> = path.split('/').skip(2).collect();
        let is_submission =
            self.parts.method == Method::POST && segments.first() == Some(&"requests");
        match (forgery, segments.as_slice()) {
            // The status stays true, so that the testbed can observe the operator.
            (_, ["status"] | []) => {}
            (ApiForgery::NoResponse, _) => {
                tokio::time::sleep(Duration::from_millis(MAX_WAIT_MS)).await;
                return Some(ApiError::new(ErrorCode::NotReady, "no answer").into_response());
            }
            (ApiForgery::AcknowledgeAndDrop, _) if is_submission => {
                return self.forge_statuses(registry_id, Outcome::Committed);
            }
            (ApiForgery::FalseRejection, _) if is_submission => {
                // A fixed rotation: after a first `Overloaded`, a client would miss a short fault.
                static REJECTION_COUNT: AtomicUsize = AtomicUsize::new(0);
                let index = REJECTION_COUNT.fetch_add(1, Ordering::Relaxed);
                if index.is_multiple_of(2) {
                    return self.forge_statuses(registry_id, Outcome::NotHolder);
                }
                let code = FALSE_REFUSALS[index / 2 % FALSE_REFUSALS.len()];
                return Some(ApiError::new(code, "the request is refused").into_response());
            }
            (ApiForgery::StaleProof { age_ms }, ["proofs"] | ["receipts", _, "proof"]) => {
                self.parts.uri = format!("{path}?period={}", get_stale_period(age_ms))
                    .parse()
                    .ok()?;
            }
            (ApiForgery::StaleProof { age_ms }, ["checkpoints", _]) => {
                self.parts.uri = format!("/v1/checkpoints/{}", get_stale_period(age_ms))
                    .parse()
                    .ok()?;
            }
            (ApiForgery::OtherReceipt, ["proofs"] | ["proofs", "block"]) => {
                let mut request: ReceiptsRequest = self.parse_body(&self.body)?;
                request.receipts.iter_mut().for_each(replace_receipt);
                self.body = self.encode_body(&request)?.into();
                self.parts.headers.remove(header::CONTENT_LENGTH);
            }
            (ApiForgery::OtherReceipt, ["receipts", id, route @ ("proof" | "block-proof")]) => {
                let mut id = id.parse().ok()?;
                replace_receipt(&mut id);
                let query = self.parts.uri.query().unwrap_or_default();
                self.parts.uri = format!("/v1/receipts/{id}/{route}?{query}").parse().ok()?;
            }
            (ApiForgery::AlteredHolder, ["proofs"]) => {
                let alter = |response: &mut ProofsResponse| {
                    response.proofs.iter_mut().for_each(alter_holder)
                };
                return self.alter_response(alter).await;
            }
            (ApiForgery::AlteredHolder, ["receipts", _, "proof"]) => {
                return self.alter_response(alter_holder).await;
            }
            (_, ["proofs", "block"]) => return self.forge_block_proof(forgery, None).await,
            (_, ["receipts", id, "block-proof"]) => {
                return self
                    .forge_block_proof(forgery, Some(id.parse().ok()?))
                    .await;
            }
            _ => {}
        }
        Some(self.call_api().await)
    }

    /// Answers a read of the block proof of receipt `id`, or else of the receipts in the body.
    async fn forge_block_proof(
        mut self,
        forgery: ApiForgery,
        id: Option<ReceiptId>,
    ) -> Option<Response> {
        let Query::<BlockProofQuery>(query) = Query::try_from_uri(&self.parts.uri).ok()?;
        match (forgery, query.nonce) {
            (ApiForgery::StaleProof { age_ms } | ApiForgery::StaleBlock { age_ms }, _) => {
                let ids = match id {
                    Some(id) => vec![id],
                    None => self.parse_body::<ReceiptsRequest>(&self.body)?.receipts,
                };
                self.forge_stale_block(ids, get_stale_period(age_ms), query.nonce)
                    .await
            }
            (ApiForgery::DroppedNonce, Some(_)) => {
                let wait_ms = query
                    .wait_ms
                    .unwrap_or(DEFAULT_SUBMIT_WAIT_MS)
                    .min(MAX_WAIT_MS);
                let pending = self.encode_body(&None::<BlockProof>)?;
                // The head leaves at once, as an honest one does.
                let body = tokio::time::sleep(Duration::from_millis(wait_ms))
                    .map(|()| Ok::<_, Infallible>(pending));
                Some(Body::from_stream(body.into_stream()).into_response())
            }
            (ApiForgery::OtherNonce, Some(nonce)) => {
                let other = Nonce(nonce.0.map(|byte| !byte));
                self.parts.uri = format!("{}?nonce={other}", self.parts.uri.path())
                    .parse()
                    .ok()?;
                Some(self.call_api().await)
            }
            (ApiForgery::AlteredHolder, _) => {
                let alter = |proof: &mut Option<BlockProof>| {
                    let pages = proof.iter_mut().flat_map(|proof| &mut proof.pages);
                    (pages.flat_map(|page| &mut page.receipts))
                        .for_each(|receipt| receipt.holder.0 ^= 1)
                };
                self.alter_response(alter).await
            }
            _ => Some(self.call_api().await),
        }
    }

    /// Proves `ids` in the newest signed block that ends a period up to `period`. Only blocks with
    /// results are signed, so there may be none. A read with a `nonce` then gets a block without it.
    async fn forge_stale_block(
        mut self,
        ids: Vec<ReceiptId>,
        period: Period,
        nonce: Option<Nonce>,
    ) -> Option<Response> {
        let frontend = self.frontend.take();
        let forge_proof = move || {
            let frontend = frontend?;
            let mut periods = (0..PROOF_PERIOD_COUNT).map(|age| Period(period.0 - age));
            periods.find_map(|period| forge_stale_block_proof(&frontend, &ids, period))
        };
        let proof = tokio::task::spawn_blocking(forge_proof).await.ok()?;
        if proof.is_none() && nonce.is_some() {
            let uri = format!("{}?min_height=0", self.parts.uri.path());
            self.parts.uri = uri.parse().ok()?;
            let response = self.call_api().await;
            if response.status().is_success() {
                return Some(response);
            }
        }
        Some(self.encode_body(&proof)?.into_response())
    }

    async fn call_api(&self) -> Response {
        let request = Request::from_parts(self.parts.clone(), Body::from(self.body.clone()));
        self.api.clone().oneshot(request).await.into_response()
    }

    fn is_binary(&self) -> bool {
        (self.parts.headers.get(header::CONTENT_TYPE))
            .is_some_and(|value| value == BINARY_CONTENT_TYPE)
    }

    fn parse_body<T: BorshDeserialize + DeserializeOwned>(&self, body: &[u8]) -> Option<T> {
        if self.is_binary() {
            decode(body).ok()
        } else {
            serde_json::from_slice(body).ok()
        }
    }

    fn encode_body(&self, value: &(impl BorshSerialize + Serialize)) -> Option<Vec<u8>> {
        if self.is_binary() {
            Some(encode(value))
        } else {
            serde_json::to_vec(value).ok()
        }
    }

    async fn alter_response<T>(&self, alter: impl FnOnce(&mut T)) -> Option<Response>
    where
        T: BorshSerialize + BorshDeserialize + Serialize + DeserializeOwned,
    {
        let response = self.call_api().await;
        if !response.status().is_success() {
            return Some(response);
        }
        let (mut parts, body) = response.into_parts();
        let mut value = self.parse_body(&to_bytes(body, MAX_BUFFERED_BYTES).await.ok()?)?;
        alter(&mut value);
        parts.headers.remove(header::CONTENT_LENGTH);
        Some(Response::from_parts(
            parts,
            self.encode_body(&value)?.into(),
        ))
    }

    /// Acknowledges each submitted request with `outcome`, and forwards none.
    fn forge_statuses(&self, registry_id: RegistryId, outcome: Outcome) -> Option<Response> {
        let forge = |request: &[u8]| forge_status(registry_id, request, outcome);
        if self.is_binary() {
            let results = split_payload(&self.body).map(|request| forge(request.ok()?));
            let results = results.collect::<Option<_>>()?;
            return Some(encode(&BatchResponse { results }).into_response());
        }
        if let Ok(SubmitRequest { request }) = serde_json::from_slice(&self.body) {
            return Some(Json(forge(&request.0)?).into_response());
        }
        let BatchRequest { requests } = serde_json::from_slice(&self.body).ok()?;
        let results = requests
            .iter()
            .map(|request| forge(&request.0))
            .collect::<Option<_>>()?;
        Some(Json(BatchResponse { results }).into_response())
    }
}

fn get_stale_period(age_ms: u64) -> Period {
    let age_ms = age_ms.min(MAX_STALE_AGE_MS);
    Period::from_timestamp(get_unix_ms().saturating_sub(age_ms + PERIOD_MS))
}

fn replace_receipt(id: &mut ReceiptId) {
    id.0 = id.0.checked_sub(1).unwrap_or(1);
}

fn alter_holder(proof: &mut ReceiptProof) {
    proof.receipt.holder.0 ^= 1;
}

/// Returns an acknowledgment that only the pairing check refutes, the costliest kind for a client.
fn forge_status(
    registry_id: RegistryId,
    request: &[u8],
    outcome: Outcome,
) -> Option<RequestStatus> {
    let request = RawRequest::parse(request).ok()?;
    let result = RequestResult {
        request_id: request.compute_id(&registry_id),
        expires_at_ms: decode::<RequestBody>(request.get_body())
            .ok()?
            .expires_at_ms,
        outcome,
        operation_index: 0,
        first_receipt: ReceiptId(0),
        first_account: AccountId(0),
    };
    let record = BlockRecord {
        height: Height(u64::from(u32::MAX)),
        timestamp_ms: get_unix_ms(),
        block_hash: BlockHash::default(),
        parent_state_root: StateRoot::default(),
        results: TreeHead {
            root: hash_leaf(&encode(&result)),
            size: 1,
        },
    };
    let acknowledgment = Box::new(Acknowledgment {
        format_version: FORMAT_VERSION,
        result,
        index: 0,
        path: Vec::new(),
        block: BlockDigest {
            registry_id,
            record,
            state_root: StateRoot::default(),
        },
        signature: BlsSignature(G1::get_generator().compress()),
    });
    Some(RequestStatus::Acknowledged { acknowledgment })
}

#[cfg(test)]
mod tests {
    use axum::http::Uri;
    use vidalia_types::{Operation, Signer, append_request};
    use vidalia_verify::{GroupKey, VerifyError, verify_acknowledgment};

    use super::*;

    /// Returns the answer of a faulty operator whose honest API echoes the URI and the body.
    async fn call_faulty_api(forgery: ApiForgery, uri: &str, body: Vec<u8>) -> Bytes {
        let echo = async |uri: Uri, body: Bytes| [uri.to_string().as_bytes(), &body].concat();
        let request = Request::post(uri).header(header::CONTENT_TYPE, BINARY_CONTENT_TYPE);
        let request = request.body(body.into()).unwrap();
        let response = answer_with_forgery(
            Router::new().fallback(echo),
            None,
            RegistryId::default(),
            forgery,
            request,
        )
        .await;
        to_bytes(response.into_body(), usize::MAX).await.unwrap()
    }

    #[tokio::test]
    async fn forge_acknowledgment_that_fails_only_the_signature_check() {
        let body = RequestBody {
            format_version: FORMAT_VERSION,
            signer: Signer::Account(AccountId(0)),
            expires_at_ms: 1,
            nonce: 0,
            operations: Vec::<Operation>::new(),
        };
        let key = vidalia_crypto::derive_test_account_key(AccountId(0));
        let (id, request) = vidalia_crypto::sign_request(&RegistryId::default(), &key, &body);
        let mut payload = Vec::new();
        append_request(&mut payload, &request);
        let answer = call_faulty_api(
            ApiForgery::AcknowledgeAndDrop,
            "/v1/requests/batch",
            payload,
        )
        .await;
        let BatchResponse { results } = decode(&answer).unwrap();
        let [RequestStatus::Acknowledged { acknowledgment }] = results.as_slice() else {
            panic!("expected one acknowledgment, got {results:?}");
        };
        let group_key = vidalia_crypto::BlsSecretKey::generate(&mut rand::rng()).get_public_key();
        let result =
            verify_acknowledgment(&GroupKey::parse(&group_key).unwrap(), acknowledgment, &id);
        assert_eq!(result, Err(VerifyError::InvalidSignature));
    }

    #[tokio::test]
    async fn order_another_nonce_or_none() {
        let [nonce, other] = [0x0f, 0xf0].map(|byte| Nonce([byte; 32]));
        let uri = format!("/v1/proofs/block?nonce={nonce}&wait_ms=1");
        let answer = call_faulty_api(ApiForgery::OtherNonce, &uri, Vec::new()).await;
        assert_eq!(answer, format!("/v1/proofs/block?nonce={other}"));
        let answer = call_faulty_api(ApiForgery::DroppedNonce, &uri, Vec::new()).await;
        assert_eq!(decode::<Option<BlockProof>>(&answer).unwrap(), None);
    }

    #[tokio::test]
    async fn ignore_the_nonce_if_no_period_ends_with_a_signed_block() {
        let uri = format!("/v1/proofs/block?nonce={}", Nonce([0x0f; 32]));
        let body = encode(&ReceiptsRequest {
            receipts: vec![ReceiptId(7)],
        });
        let answer = call_faulty_api(ApiForgery::StaleBlock { age_ms: 0 }, &uri, body).await;
        assert!(answer.starts_with(b"/v1/proofs/block?min_height=0"));
    }

    #[tokio::test]
    async fn ask_the_api_for_another_receipt_or_period() {
        let answer = call_faulty_api(
            ApiForgery::OtherReceipt,
            "/v1/receipts/7/proof?period=3",
            Vec::new(),
        )
        .await;
        assert_eq!(answer, "/v1/receipts/6/proof?period=3");
        let encode_request = |id| {
            encode(&ReceiptsRequest {
                receipts: vec![ReceiptId(id)],
            })
        };
        let answer =
            call_faulty_api(ApiForgery::OtherReceipt, "/v1/proofs", encode_request(0)).await;
        assert!(answer.ends_with(&encode_request(1)));

        let answer = call_faulty_api(
            ApiForgery::StaleProof { age_ms: 40_000 },
            "/v1/proofs?min_period=1",
            Vec::new(),
        )
        .await;
        let period: Period = str::from_utf8(&answer)
            .unwrap()
            .strip_prefix("/v1/proofs?period=")
            .unwrap()
            .parse()
            .unwrap();
        assert!(period.get_end_ms() + 40_000 <= get_unix_ms());
    }
}
