//! The `--output` of a write command.

use std::{
    cell::RefCell,
    collections::BTreeSet,
    fs::File,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    rc::Rc,
};

use anyhow::{Context, Result};
use vidalia_cli::output::get_variant_name;
use vidalia_client::SignedRequest;
use vidalia_node::files::{FileError, check_replaceable, write_json};
use vidalia_types::Acknowledgment;
use vidalia_verify::{RequestProof, parse_large_document};

use super::documents::files::{read_document, write_compact_json};

#[derive(Clone, Debug, Default, clap::Args)]
pub struct RequestProofFile {
    /// Write a proof of the content and the outcome of each request to this file
    #[arg(long = "output", value_name = "FILE", global = true, value_parser = parse_writable_path)]
    proof_path: Option<PathBuf>,
    #[arg(skip)]
    unsaved_proofs: Rc<RefCell<Vec<RequestProof>>>,
}

/// Refuses a path that cannot be written or holds a key, before a request is sent.
fn parse_writable_path(text: &str) -> std::io::Result<PathBuf> {
    let path = std::path::absolute(text)?;
    check_replaceable(&path)?;
    match path.parent() {
        _ if path.is_dir() => return Err(std::io::ErrorKind::IsADirectory.into()),
        Some(directory) if path.is_file() || !path.exists() => {
            drop(tempfile::tempfile_in(directory)?)
        }
        _ => {}
    }
    Ok(path)
}

/// Waits for an exclusive lock on `path`, which it creates if necessary. Returns `None` for a
/// device or a pipe.
fn lock_proof_list(path: &Path) -> std::io::Result<Option<File>> {
    if path.metadata().is_ok_and(|metadata| !metadata.is_file()) {
        return Ok(None);
    }
    loop {
        let file = File::options().append(true).create(true).open(path)?;
        file.lock()?;
        // The previous holder of the lock may have renamed another file to `path`.
        if file.metadata()?.ino() == path.metadata()?.ino() {
            return Ok(Some(file));
        }
    }
}

fn build_proof(request: &SignedRequest, acknowledgment: &Acknowledgment) -> RequestProof {
    RequestProof::from_acknowledgment(&request.bytes, acknowledgment)
        .expect("a request with a result decodes")
}

impl RequestProofFile {
    /// Replaces the file with the proof of the command's one request.
    pub fn write_proof(
        &self,
        request: &SignedRequest,
        acknowledgment: &Acknowledgment,
    ) -> Result<()> {
        let Some(path) = &self.proof_path else {
            return Ok(());
        };
        write_json(path, &build_proof(request, acknowledgment)).map_err(|error| {
            let outcome = get_variant_name(&acknowledgment.result.outcome);
            anyhow::anyhow!(
                "request {} has the outcome {outcome}, but its proof was not saved: {error}",
                request.id
            )
        })
    }

    /// Keeps the proof of one of several requests for `append_proofs_of`.
    pub fn record_proof(&self, request: &SignedRequest, acknowledgment: &Acknowledgment) {
        let proof = (self.proof_path.is_some()).then(|| build_proof(request, acknowledgment));
        self.unsaved_proofs.borrow_mut().extend(proof);
    }

    /// Runs `submission`, and adds the proofs that it records to the list in the file, even if it
    /// fails. The list keeps those of earlier runs.
    pub async fn append_proofs_of<T>(
        &self,
        submission: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        // A file with other content is refused before a request is sent.
        self.append_proofs()?;
        let result = submission.await;
        self.append_proofs().and(result)
    }

    fn append_proofs(&self) -> Result<()> {
        let Some(path) = &self.proof_path else {
            return Ok(());
        };
        let _lock = lock_proof_list(path).map_err(|cause| FileError::new(path, cause))?;
        let mut proofs = read_proof_list(path)
            .context("--output must be a new file or a list of request proofs")?;
        proofs.append(&mut self.unsaved_proofs.borrow_mut());
        let mut ids = BTreeSet::new();
        proofs.retain(|proof| ids.insert(proof.request.result.request_id));
        Ok(write_compact_json(path, &proofs)?)
    }

    /// Replaces the file with the last recorded proof, if there is one.
    pub fn write_last_proof(&self) -> Result<()> {
        let last = self
            .proof_path
            .as_ref()
            .zip(self.unsaved_proofs.take().pop());
        Ok(last.map_or(Ok(()), |(path, proof)| write_json(path, &proof))?)
    }
}

fn read_proof_list(path: &Path) -> Result<Vec<RequestProof>, FileError> {
    if !path
        .metadata()
        .is_ok_and(|metadata| metadata.is_file() && metadata.len() > 0)
    {
        return Ok(Vec::new());
    }
    parse_large_document(&read_document(path)?).map_err(|cause| FileError::new(path, cause))
}
