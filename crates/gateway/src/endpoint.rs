//! The inputs and outputs of handlers. Each both converts a call and describes it, so the OpenAPI
//! description follows from the handlers' signatures.

use std::{
    io::{self, BufWriter, Write},
    time::Duration,
};

use axum::{
    Json,
    body::Body as HttpBody,
    extract::{FromRequestParts, Path, Request},
    http::{StatusCode, header},
    response::{IntoResponse, Response},
};
use bytes::Bytes;
use futures_util::{StreamExt, stream};
use schemars::JsonSchema;
use serde::{Serialize, de::DeserializeOwned};
use serde_json::Value;
use tokio::{
    sync::{OwnedSemaphorePermit, mpsc},
    time::timeout,
};
use vidalia_openapi::Route;

use crate::error::{ApiError, ApiResult, ErrorCode};

/// The largest integer that every JSON library reads exactly.
pub const MAX_INTEGER: u64 = (1 << 53) - 1;
const BODY_TIMEOUT: Duration = Duration::from_secs(10);
const DISCARD_TIMEOUT: Duration = Duration::from_secs(2);
const CHUNK_BYTES: usize = 64 << 10;
const QUEUED_CHUNK_COUNT: usize = 4;

pub trait Input: Sized + Send + 'static {
    fn describe_input(route: Route) -> Route;
    fn parse_input(
        request: Request,
        max_body_bytes: usize,
    ) -> impl Future<Output = ApiResult<Self>> + Send;
}

pub trait Output: IntoResponse {
    fn describe_output(route: Route) -> Route;
}

/// The JSON body of a call.
pub struct Body<T>(pub T);

/// Refuses numbers that the caller's JSON library may have rounded, or would round in a response.
fn check_integers(value: &Value) -> Result<(), String> {
    match value {
        Value::Number(number) if number.as_u64().is_none_or(|integer| integer > MAX_INTEGER) => {
            Err(format!(
                "expected integers from 0 to {MAX_INTEGER}, got {number}"
            ))
        }
        Value::Array(items) => items.iter().try_for_each(check_integers),
        Value::Object(fields) => fields.values().try_for_each(check_integers),
        _ => Ok(()),
    }
}

/// Parses the object `bytes`. An error names the field.
pub fn parse_json<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, String> {
    let value: Value =
        serde_json::from_slice(bytes).map_err(|error| format!("invalid JSON: {error}"))?;
    if !value.is_object() {
        return Err("expected a JSON object".to_owned());
    }
    check_integers(&value)?;
    // Unlike `value`, the text still has any duplicate field.
    let mut source = serde_json::Deserializer::from_slice(bytes);
    serde_path_to_error::deserialize(&mut source).map_err(|error| error.to_string())
}

/// An incomplete upload says nothing about the call, which may repeat a committed submission.
fn build_upload_error(cause: impl std::fmt::Display) -> ApiError {
    let message = format!("the body did not arrive, so repeat the call: {cause}");
    ApiError::new(ErrorCode::Unavailable, message)
}

async fn read_body(request: Request, max_bytes: usize) -> ApiResult<Vec<u8>> {
    let (mut chunks, mut bytes) = (request.into_body().into_data_stream(), Vec::new());
    while let Some(chunk) = chunks.next().await {
        bytes.extend_from_slice(&chunk.map_err(build_upload_error)?);
        if bytes.len() > max_bytes {
            // A caller whose upload is cut off would miss the error, and repeat the call.
            let discard_rest = async { while let Some(Ok(_)) = chunks.next().await {} };
            timeout(DISCARD_TIMEOUT, discard_rest).await.ok();
            let message = format!("expected a body of at most {max_bytes} bytes");
            return Err(ApiError::new(ErrorCode::TooLarge, message));
        }
    }
    Ok(bytes)
}

impl Input for () {
    fn describe_input(route: Route) -> Route {
        route
    }

    async fn parse_input(_: Request, _: usize) -> ApiResult<Self> {
        Ok(())
    }
}

impl<T: DeserializeOwned + JsonSchema + Send + 'static> Input for Body<T> {
    fn describe_input(route: Route) -> Route {
        route.with_input_body::<T>()
    }

    async fn parse_input(request: Request, max_body_bytes: usize) -> ApiResult<Self> {
        let bytes = timeout(BODY_TIMEOUT, read_body(request, max_body_bytes))
            .await
            .map_err(|_| build_upload_error(format!("the timeout of {BODY_TIMEOUT:?} passed")))??;
        parse_json(&bytes)
            .map(Body)
            .map_err(ApiError::from_malformed)
    }
}

impl<P: DeserializeOwned + JsonSchema + Send + 'static, I: Input> Input for (Path<P>, I) {
    fn describe_input(route: Route) -> Route {
        I::describe_input(route.with_path::<P>())
    }

    async fn parse_input(request: Request, max_body_bytes: usize) -> ApiResult<Self> {
        let (mut head, body) = request.into_parts();
        let path = Path::from_request_parts(&mut head, &()).await;
        let path = path.map_err(|rejection| ApiError::from_malformed(rejection.body_text()))?;
        Ok((
            path,
            I::parse_input(Request::from_parts(head, body), max_body_bytes).await?,
        ))
    }
}

/// The one parameter of the path of a call without a body.
pub type Id<P> = (Path<P>, ());

impl<T: Serialize + JsonSchema> Output for Json<T> {
    fn describe_output(route: Route) -> Route {
        route.with_response::<T>(200, "The result")
    }
}

/// The answer to a write or a check. Only a success has status 200, so that a caller which reads
/// nothing else is safe.
pub struct Verdict<T> {
    pub is_success: bool,
    pub body: T,
}

impl<T: Serialize> IntoResponse for Verdict<T> {
    fn into_response(self) -> Response {
        let status = if self.is_success {
            StatusCode::OK
        } else {
            StatusCode::CONFLICT
        };
        (status, Json(self.body)).into_response()
    }
}

impl<T: Serialize + JsonSchema> Output for Verdict<T> {
    fn describe_output(route: Route) -> Route {
        (route.with_response::<T>(200, "The write has committed, or the check has passed"))
            .with_response::<T>(409, "It has not; the body says why")
    }
}

/// A JSON body that is never in memory as a whole. The permit lasts until it is written.
pub struct Streamed<T>(pub T, pub OwnedSemaphorePermit);

struct ChunkWriter(mpsc::Sender<io::Result<Bytes>>);

impl Write for ChunkWriter {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let result = self.0.blocking_send(Ok(Bytes::copy_from_slice(bytes)));
        result.map(|()| bytes.len()).map_err(io::Error::other)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl<T: Serialize + Send + 'static> IntoResponse for Streamed<T> {
    fn into_response(self) -> Response {
        let (sender, mut chunks) = mpsc::channel(QUEUED_CHUNK_COUNT);
        tokio::task::spawn_blocking(move || {
            let Self(value, _permit) = self;
            let mut writer = BufWriter::with_capacity(CHUNK_BYTES, ChunkWriter(sender.clone()));
            let result = serde_json::to_writer(&mut writer, &value).map_err(io::Error::from);
            if let Err(error) = result.and_then(|()| writer.flush()) {
                // This ends the connection, so that no caller takes the body for complete.
                sender.blocking_send(Err(error)).ok();
            }
        });
        let body = HttpBody::from_stream(stream::poll_fn(move |context| chunks.poll_recv(context)));
        ([(header::CONTENT_TYPE, "application/json")], body).into_response()
    }
}

impl<T: Serialize + JsonSchema + Send + 'static> Output for Streamed<T> {
    fn describe_output(route: Route) -> Route {
        route.with_response::<T>(
            200,
            "The result, which is verified as a whole before its first byte is sent",
        )
    }
}

/// Returns the text of a proof or deal file. As a string, no JSON library rounds its numbers.
pub fn format_file(document: &impl Serialize) -> String {
    serde_json::to_string(document).expect("every document has a JSON form")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[derive(Debug, PartialEq, serde::Deserialize)]
    struct Example {
        ids: Vec<u64>,
    }

    #[tokio::test(start_paused = true)]
    async fn ask_for_repetition_after_an_incomplete_upload() {
        let failure = std::io::Result::<Vec<u8>>::Err(std::io::ErrorKind::ConnectionReset.into());
        let stalled = futures_util::stream::pending::<std::io::Result<Vec<u8>>>();
        for chunks in [
            stalled.boxed(),
            futures_util::stream::iter([failure]).boxed(),
        ] {
            let request = Request::new(axum::body::Body::from_stream(chunks));
            let result = Body::<Value>::parse_input(request, 100).await;
            assert_eq!(result.err().unwrap().code, ErrorCode::Unavailable);
        }
    }

    #[test]
    fn parse_only_objects_with_exact_integers_and_distinct_fields() {
        let parse = |text: &str| parse_json::<Example>(text.as_bytes());
        assert_eq!(
            parse(r#"{"ids":[9007199254740991]}"#).unwrap().ids,
            [MAX_INTEGER]
        );
        for (text, expected) in [
            (r#"{"ids":[9007199254740992]}"#, "got 9007199254740992"),
            (r#"{"ids":[1.5]}"#, "got 1.5"),
            (r#"{"ids":[1,"2"]}"#, "ids[1]"),
            (r#"{"ids":[1],"ids":[2]}"#, "duplicate field"),
            ("[[1]]", "expected a JSON object"),
            (r#"{"ids":[1]}}"#, "invalid JSON"),
        ] {
            let error = parse(text).unwrap_err();
            assert!(error.contains(expected), "{text}: {error}");
        }
    }
}
