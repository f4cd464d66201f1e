//! Writes that name their request if SIGINT or SIGTERM interrupts them.

use std::cell::Cell;

use anyhow::Result;
use vidalia_cli::failure::UnavailableError;
use vidalia_client::{SignedRequest, SubmitResult};
use vidalia_system::shutdown::listen_for_shutdown;
use vidalia_types::Acknowledgment;
use vidalia_workflows::build_interruption_error;

use super::request_proof_file::RequestProofFile;

/// Runs `write`, which passes each request to its parameter before it sends that request, and saves
/// the proof of the last one.
pub async fn run_interruptible_write(
    proof_file: &RequestProofFile,
    write: impl AsyncFnOnce(&dyn Fn(&SignedRequest)) -> SubmitResult,
) -> Result<Acknowledgment> {
    let (interruption, last_request) = (listen_for_shutdown()?, Cell::new(None));
    let record_request = |request: &SignedRequest| last_request.set(Some(request.clone()));
    tokio::select! {
        result = write(&record_request) => {
            let acknowledgment = result?;
            let request = last_request.take().expect("an acknowledged request was sent");
            proof_file.write_proof(&request, &acknowledgment)?;
            return Ok(acknowledgment);
        }
        () = interruption => {}
    }
    let request = (last_request.take())
        .ok_or_else(|| UnavailableError("interrupted before a request was sent".to_owned()))?;
    Err(build_interruption_error(&request).into())
}
