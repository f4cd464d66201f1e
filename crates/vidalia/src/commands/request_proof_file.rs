//! The `--output` of a write command. The file keeps every request proof that it has.

use std::{
    collections::BTreeMap,
    fs::{File, TryLockError},
    io,
    mem::take,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use parking_lot::Mutex;
use serde_json::Value;
use vidalia_cli::{
    failure::ExitStatus,
    output::{get_variant_name, print_diagnostic},
};
use vidalia_client::SignedRequest;
use vidalia_system::{
    files::{FileError, write_checked_json},
    output_file::{OutputFile, PUBLIC_MODE},
};
use vidalia_types::Acknowledgment;
use vidalia_verify::{RequestProof, parse_large_document};

use super::documents::files::{parse_replaced_file, write_compact_json};

/// Longest wait for other processes that hold the lock on the file.
const LOCK_TIMEOUT: Duration = Duration::from_secs(20);
const LOCK_POLL_INTERVAL: Duration = Duration::from_millis(5);

#[derive(Clone, Debug, Default, clap::Args)]
pub struct RequestProofFile {
    /// Add a proof of the content and the outcome of each request to this file
    #[arg(long = "output", value_name = "FILE", global = true, value_parser = parse_writable_path)]
    pub proof_path: Option<PathBuf>,
    #[arg(skip)]
    unsaved_proofs: Arc<Mutex<Vec<RequestProof>>>,
    #[arg(skip)]
    save_error: Arc<Mutex<Option<String>>>,
}

/// Refuses a path that cannot be written or locked, or holds another kind of file, before a request is sent.
fn parse_writable_path(text: &str) -> io::Result<PathBuf> {
    let path = std::path::absolute(text)?;
    OutputFile::create_file(&path, PUBLIC_MODE, &|path| {
        read_saved_proofs(path)?;
        // `lock_proof_list` needs write access.
        File::options().append(true).open(path).map(drop)
    })?;
    if path.is_file() {
        lock_proof_list(&path)?;
    }
    Ok(path)
}

/// Waits for an exclusive lock on `path`, which it creates if necessary. Returns `None` for a
/// device or a pipe.
fn lock_proof_list(path: &Path) -> io::Result<Option<File>> {
    if path.metadata().is_ok_and(|metadata| !metadata.is_file()) {
        return Ok(None);
    }
    let started_at = Instant::now();
    loop {
        let file = File::options().append(true).create(true).open(path)?;
        while let Err(error) = file.try_lock() {
            match error {
                TryLockError::WouldBlock if started_at.elapsed() < LOCK_TIMEOUT => {
                    std::thread::sleep(LOCK_POLL_INTERVAL)
                }
                TryLockError::WouldBlock => {
                    let message =
                        format!("another process holds a lock on the file after {LOCK_TIMEOUT:?}");
                    return Err(io::Error::new(io::ErrorKind::TimedOut, message));
                }
                TryLockError::Error(error) => return Err(error),
            }
        }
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
    /// Adds the proof of the command's one request to the file.
    pub fn write_proof(
        &self,
        request: &SignedRequest,
        acknowledgment: &Acknowledgment,
    ) -> Result<()> {
        self.record_proof(request, acknowledgment);
        self.write_last_proof()
    }

    /// Keeps the proof of one of several requests for `append_proofs_of`.
    pub fn record_proof(&self, request: &SignedRequest, acknowledgment: &Acknowledgment) {
        let proof = (self.proof_path.is_some()).then(|| build_proof(request, acknowledgment));
        self.unsaved_proofs.lock().extend(proof);
    }

    /// Runs `submission`, and adds the proofs that it records to the list in the file, even if it
    /// fails. The list keeps those of earlier runs. A failed save does not replace the result; see
    /// `report_save_error`.
    pub async fn append_proofs_of<T>(&self, submission: impl Future<Output = T>) -> T {
        let result = submission.await;
        let proofs = take(&mut *self.unsaved_proofs.lock());
        if let Some(path) = &self.proof_path
            && let Err(error) = save_request_proofs(path, proofs, true)
        {
            let message = format!(
                "the reported outcomes are final, but their proofs were not saved: {error}"
            );
            print_diagnostic(format_args!("error: {message}"));
            *self.save_error.lock() = Some(message);
        }
        result
    }

    /// Returns `status`, unless `append_proofs_of` could not save. Then it adds that error to `json`.
    pub fn report_save_error(&self, status: ExitStatus, json: &mut Value) -> ExitStatus {
        self.save_error.lock().take().map_or(status, |message| {
            json["error"] = message.into();
            ExitStatus::Failed
        })
    }

    /// Adds the last recorded proof to the file, if there is one.
    pub fn write_last_proof(&self) -> Result<()> {
        let (Some(path), Some(proof)) = (
            &self.proof_path,
            take(&mut *self.unsaved_proofs.lock()).pop(),
        ) else {
            return Ok(());
        };
        let result = proof.request.result;
        save_request_proof(path, proof).map_err(|error| {
            anyhow::anyhow!(
                "request {} has the outcome {}, but its proof was not saved: {error}",
                result.request_id,
                get_variant_name(&result.outcome)
            )
        })
    }
}

/// Writes `proof` to `path`, as a list if the file has a list or the proof of another request.
pub fn save_request_proof(path: &Path, proof: RequestProof) -> Result<()> {
    save_request_proofs(path, vec![proof], false)
}

/// Adds `new_proofs` to those at `path`. Unless `is_list` or the file has a list, a sole proof is
/// written as an object.
fn save_request_proofs(path: &Path, new_proofs: Vec<RequestProof>, is_list: bool) -> Result<()> {
    let build_error = |cause| FileError::new(path, cause);
    let lock = lock_proof_list(path).map_err(build_error)?;
    let (mut proofs, was_list) = match &lock {
        Some(file) if file.metadata().map_err(build_error)?.len() > 0 => {
            read_saved_proofs(path).map_err(build_error)?
        }
        _ => (Vec::new(), false),
    };
    let get_id = |proof: &RequestProof| proof.request.result.request_id;
    let mut indexes = BTreeMap::from_iter(proofs.iter().map(get_id).zip(0..));
    for proof in new_proofs {
        let id = get_id(&proof);
        let index = *indexes.entry(id).or_insert(proofs.len());
        if index == proofs.len() {
            proofs.push(proof);
            continue;
        }
        // A restart may have declared the block of the saved proof lost.
        let message =
            format!("the file proves another execution of request {id}; choose another name");
        ensure!(
            proofs[index].request == proof.request,
            FileError::new(path, message)
        );
        proofs[index] = proof;
    }
    // `proofs` has the whole content, which `lock` keeps unchanged.
    let accept_file = |_: &Path| Ok(());
    Ok(match &proofs[..] {
        [proof] if !is_list && !was_list => write_checked_json(path, proof, &accept_file),
        _ => write_compact_json(path, &proofs, &accept_file),
    }?)
}

/// Returns the proofs in the nonempty file at `path`, and whether they are a JSON list.
fn read_saved_proofs(path: &Path) -> io::Result<(Vec<RequestProof>, bool)> {
    parse_replaced_file(path, "a request proof or a list of them", |bytes| {
        (parse_large_document(bytes).map(|proofs| (proofs, true)))
            .or_else(|_| parse_large_document(bytes).map(|proof| (vec![proof], false)))
            .ok()
    })
}
