//! Signs the response to a call that has a nonce (`docs/protocol/clients.md`).

use axum::{
    body::to_bytes,
    extract::{FromRequest, Request, State},
    http::{HeaderMap, header},
    middleware::Next,
    response::{IntoResponse, Response},
};
use serde::Deserialize;
use vidalia_types::{
    ByteString, Hash,
    api::ErrorCode,
    hash_parts,
    signed_answer::{
        ANSWER_NAMESPACE, AnswerSignature, NONCE_PARAMETER, build_answer_message, hash_call,
    },
};

use super::state::Api;
use crate::http::{ApiError, ApiResult, Body, Format, NO_STORE, charge_read, reserve_call_memory};

/// A signature costs about as much as this many proofs.
const SIGNATURE_COST: usize = 4;
const NONCE_BYTES: usize = 16;

#[derive(Deserialize)]
struct NonceQuery {
    answer_nonce: Option<ByteString>,
}

/// An error before the whole call is hashed has no signature. Otherwise a server that relays a
/// client's call could obtain a signed refusal of it by damaging it.
pub async fn sign_answer(
    State(api): State<Api>,
    request: Request,
    next: Next,
) -> ApiResult<Response> {
    if !has_nonce(&request)? {
        return Ok(next.run(request).await);
    }
    let (request, call_hash) = read_call(request).await?;
    charge_read(SIGNATURE_COST).await?;
    let response = next.run(request).await;
    let status = response.status().as_u16();
    if !is_final_json(status, response.headers()) {
        return Ok(response);
    }
    let (mut head, body) = response.into_parts();
    let body = (to_bytes(body, usize::MAX).await).map_err(ApiError::from_internal)?;
    let message = build_answer_message(&api.registry_id, &call_hash, status, &hash_parts(&[&body]));
    let signature = AnswerSignature {
        identity_key: api.identity_key.get_public_key(),
        signature: api.identity_key.sign(ANSWER_NAMESPACE, &message),
    };
    let body = (signature.append_to_body(&body)).map_or(body, Into::into);
    head.headers.remove(header::CONTENT_LENGTH);
    head.headers.remove(header::CACHE_CONTROL);
    Ok((head, NO_STORE, body).into_response())
}

fn has_nonce(request: &Request) -> ApiResult<bool> {
    // Most calls have none, and need not be parsed.
    if !(request.uri().query()).is_some_and(|query| query.contains(NONCE_PARAMETER)) {
        return Ok(false);
    }
    let query = axum::extract::Query::<NonceQuery>::try_from_uri(request.uri())?;
    match query.0.answer_nonce.map(|nonce| nonce.0.len()) {
        None => Ok(false),
        Some(NONCE_BYTES) => Ok(true),
        Some(length) => Err(ApiError::from_malformed(format!(
            "expected {NONCE_BYTES} bytes in {NONCE_PARAMETER}, got {length}"
        ))),
    }
}

/// Returns `request` with its body in memory, and the hash of the call.
async fn read_call(request: Request) -> ApiResult<(Request, Hash)> {
    let (mut head, body) = request.into_parts();
    // A compressed body cannot take the signature.
    head.headers.remove(header::ACCEPT_ENCODING);
    let Body { format, bytes, .. } =
        Body::from_request(Request::from_parts(head.clone(), body), &()).await?;
    reserve_call_memory(bytes.len())?;
    let target = head.uri.path_and_query().map_or("", |path| path.as_str());
    let is_binary = format == Format::Binary;
    let call_hash = hash_call(head.method.as_str(), target, is_binary, &bytes);
    Ok((Request::from_parts(head, bytes.into()), call_hash))
}

/// Returns whether a response is JSON, and no error that a client retries.
fn is_final_json(status: u16, headers: &HeaderMap) -> bool {
    let [(name, json)] = Format::Json.get_header();
    headers.get(name) == Some(&json)
        && !headers.contains_key(header::RETRY_AFTER)
        && status != ErrorCode::Internal.get_http_status()
}
