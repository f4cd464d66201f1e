//! Extractors whose rejections are `ApiError`s.

use std::time::Duration;

use axum::{
    body::{BodyDataStream, Bytes, HttpBody},
    extract::{FromRequest, FromRequestParts, Request},
    http::{HeaderName, HeaderValue, header},
    response::{IntoResponse, Response},
};
use borsh::{BorshDeserialize, BorshSerialize};
use futures_util::TryStreamExt;
use serde::{Serialize, de::DeserializeOwned};
use vidalia_types::{
    api::{BINARY_CONTENT_TYPE, ErrorCode, MAX_BODY_BYTES},
    decode, encode,
};

use super::{
    ApiError, ApiResult,
    memory::{MemoryBudget, Reservation},
};

const BODY_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_DISCARDED_BYTES: usize = 16 * MAX_BODY_BYTES;

/// A parameter of the path.
#[derive(FromRequestParts)]
#[from_request(via(axum::extract::Path), rejection(ApiError))]
pub struct Path<T>(pub T);

/// The parameters of the query.
#[derive(FromRequestParts)]
#[from_request(via(axum::extract::Query), rejection(ApiError))]
pub struct Query<T>(pub T);

/// The encoding of a request body and of its response.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Format {
    Json,
    Binary,
}

pub fn encode_json(value: impl Serialize) -> Bytes {
    let bytes = serde_json::to_vec(&value).expect("every response has a JSON form");
    // A cache is charged for the length, so no spare capacity is kept.
    bytes.into_boxed_slice().into()
}

impl Format {
    pub fn encode_value(self, value: &(impl Serialize + BorshSerialize)) -> Bytes {
        match self {
            Self::Json => encode_json(value),
            Self::Binary => encode(value).into_boxed_slice().into(),
        }
    }

    pub fn get_header(self) -> [(HeaderName, HeaderValue); 1] {
        let content_type = match self {
            Self::Json => "application/json",
            Self::Binary => BINARY_CONTENT_TYPE,
        };
        [(header::CONTENT_TYPE, HeaderValue::from_static(content_type))]
    }

    pub fn build_response(self, value: &(impl Serialize + BorshSerialize)) -> Response {
        (self.get_header(), self.encode_value(value)).into_response()
    }
}

/// A complete body of at most `MAX_BODY_BYTES`. Any content type but the binary one means JSON.
pub struct Body {
    pub format: Format,
    pub bytes: Vec<u8>,
    /// Covers `bytes`, which are charged as they arrive.
    pub reservation: Reservation,
}

impl Body {
    pub fn parse_json<T: DeserializeOwned>(&self) -> ApiResult<T> {
        serde_json::from_slice(&self.bytes).map_err(ApiError::from_malformed)
    }

    pub fn parse_value<T: DeserializeOwned + BorshDeserialize>(&self) -> ApiResult<T> {
        match self.format {
            Format::Json => self.parse_json(),
            Format::Binary => decode(&self.bytes).map_err(ApiError::from_malformed),
        }
    }
}

impl<S: Send + Sync> FromRequest<S> for Body {
    type Rejection = ApiError;

    async fn from_request(request: Request, _: &S) -> ApiResult<Self> {
        let format = match request.headers().get(header::CONTENT_TYPE) {
            Some(value) if value == BINARY_CONTENT_TYPE => Format::Binary,
            _ => Format::Json,
        };
        let announced_bytes = usize::try_from(request.body().size_hint().lower());
        let budget = request
            .extensions()
            .get::<MemoryBudget>()
            .ok_or_else(|| ApiError::from_internal("the request has no MemoryBudget"))?;
        let mut body = Self {
            format,
            bytes: Vec::new(),
            reservation: budget.create_reservation(),
        };
        let mut chunks = request.into_body().into_data_stream();
        let read_chunks = async {
            check_count(
                "body bytes",
                announced_bytes.unwrap_or(usize::MAX),
                MAX_BODY_BYTES,
            )?;
            while let Some(chunk) = chunks.try_next().await.map_err(ApiError::from_malformed)? {
                check_count("body bytes", body.bytes.len() + chunk.len(), MAX_BODY_BYTES)?;
                body.reservation.add_bytes(chunk.len())?;
                body.bytes.extend_from_slice(&chunk);
            }
            Ok(body)
        };
        let result = tokio::time::timeout(BODY_TIMEOUT, read_chunks).await;
        if matches!(result, Ok(Err(_))) {
            discard_body(chunks);
        }
        result.map_err(|_| {
            let message = format!("the body is incomplete after {BODY_TIMEOUT:?}");
            ApiError::new(ErrorCode::Overloaded, message)
        })?
    }
}

/// Reads the rest of a refused body. Closing a socket with unread data resets the connection, and a
/// client that is still sending would lose the response.
pub fn discard_body(chunks: BodyDataStream) {
    tokio::spawn(tokio::time::timeout(BODY_TIMEOUT, discard_chunks(chunks)));
}

async fn discard_chunks(mut chunks: BodyDataStream) {
    let mut byte_count = 0;
    while byte_count < MAX_DISCARDED_BYTES
        && let Ok(Some(chunk)) = chunks.try_next().await
    {
        byte_count += chunk.len();
    }
}

/// Refuses a list `name` of more than `limit` items.
pub fn check_count(name: &str, actual: usize, limit: usize) -> ApiResult<()> {
    if actual > limit {
        return Err(ApiError::new(
            ErrorCode::TooLarge,
            format!("expected at most {limit} {name}, got {actual}"),
        ));
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Another operator may have received the same requests, so the error must not look final.
    #[tokio::test(start_paused = true)]
    async fn answer_a_body_timeout_with_a_transient_code() {
        let chunks = futures_util::stream::pending::<Result<Bytes, std::io::Error>>();
        let mut request = Request::new(axum::body::Body::from_stream(chunks));
        request.extensions_mut().insert(MemoryBudget::default());
        let ApiError(error) = Body::from_request(request, &()).await.err().unwrap();
        assert!(error.code.is_transient(), "{error:?}");
    }
}
