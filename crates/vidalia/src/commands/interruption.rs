//! Writes that name their request if SIGINT or SIGTERM interrupts them.

use std::cell::Cell;

use anyhow::Result;
use vidalia_cli::failure::UnavailableError;
use vidalia_client::{SignedRequest, SubmitError, SubmitResult};
use vidalia_node::shutdown::listen_for_shutdown;
use vidalia_types::Acknowledgment;

/// Runs `write`, which passes each request to its parameter before it sends that request.
pub async fn run_interruptible_write(
    write: impl AsyncFnOnce(&dyn Fn(&SignedRequest)) -> SubmitResult,
) -> Result<Acknowledgment> {
    let (interruption, last_request) = (listen_for_shutdown()?, Cell::new(None));
    let record_request =
        |request: &SignedRequest| last_request.set(Some((request.id, request.expires_at_ms)));
    tokio::select! {
        result = write(&record_request) => return Ok(result?),
        () = interruption => {}
    }
    let (request_id, expires_at_ms) = (last_request.get())
        .ok_or_else(|| UnavailableError("interrupted before a request was sent".to_owned()))?;
    Err(SubmitError::Unknown {
        request_id,
        expires_at_ms,
        last_error: "interrupted".to_owned(),
    }
    .into())
}
