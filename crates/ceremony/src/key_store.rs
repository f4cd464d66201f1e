//! The key ring in memory, and the disk jobs that keep its files equal to it.
//!
//! One job runs at a time, so writes are never reordered.

use std::sync::Arc;

use serde::{Deserialize, Deserializer, Serialize};
use vidalia_governance::Governance;
use vidalia_storage::{FileSystem, StorageError, StorageResult};
use vidalia_types::{EscrowPublicKey, Job, OperatorId, OperatorIdentity, Queue};

use crate::{
    escrow_file::EscrowedSecrets,
    escrow_writer::EscrowWriter,
    identity_file::IdentityFile,
    key_files::{KeyFile, erase_file, list_foreign_files, list_quarantined_files},
    key_ring::{KeyRing, access_secrets},
    salvage::MissingSecrets,
};

/// Time between two comparisons of the files with the ring.
pub(crate) const CHECK_INTERVAL_MS: u64 = 10_000;

/// The condition of the files that hold the epoch secrets.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyFileStatus {
    /// Copies that were found damaged or outdated, and rewritten, since the process started.
    pub repaired_copy_count: usize,
    /// Why the last write to the secrets directory has failed. A restart may then lose the share.
    pub repair_error: Option<String>,
    /// Files of other operators that were found in place of a copy.
    pub foreign_files: Vec<String>,
    /// Why the last access to the escrow directory has failed.
    pub escrow_error: Option<String>,
    /// The key to which the escrow was last encrypted, if any. Release 0.3.0 omits the field.
    #[serde(default, deserialize_with = "deserialize_present_key")]
    pub escrow_public_key: Option<Option<EscrowPublicKey>>,
}

/// Tells `null` from a missing field.
fn deserialize_present_key<'de, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<Option<Option<EscrowPublicKey>>, D::Error> {
    Deserialize::deserialize(deserializer).map(Some)
}

/// The progress of the quarantined files toward their erasure.
enum Quarantine {
    Empty,
    Unsearched,
    SearchDue(Box<MissingSecrets>),
    Searching,
    /// A read has failed, so the search is repeated at the next check.
    PartlySearched,
    Searched,
    ErasureDue,
}

/// The result of a disk job.
pub(crate) struct DiskReport {
    quarantined_count: usize,
    salvaged: KeyRing,
    quarantine: Option<Quarantine>,
    foreign_files: Vec<String>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum JobKind {
    Check,
    Write,
}

pub(crate) struct KeyStore {
    directory: Arc<dyn FileSystem>,
    identity_file: IdentityFile,
    file: KeyFile,
    has_unwritten_changes: bool,
    /// Whether the last successful job has replaced a damaged or outdated copy.
    has_rewritten_copies: bool,
    running_job: Option<JobKind>,
    /// `None` before the first call of `try_start_job`.
    next_check_ms: Option<u64>,
    quarantine: Quarantine,
    status: KeyFileStatus,
    pub escrow: Option<EscrowWriter>,
}

/// Stores `file` and `identity_file`, and takes the step that `quarantine` names.
fn run_disk_job(
    directory: &dyn FileSystem,
    identity_file: &IdentityFile,
    file: &KeyFile,
    quarantine: Option<Quarantine>,
    has_rewritten_copies: bool,
) -> StorageResult<DiskReport> {
    let (quarantined_count, mut salvaged) = (
        file.repair_copies(directory, has_rewritten_copies)?,
        KeyRing::default(),
    );
    if has_rewritten_copies && quarantined_count > 0 {
        let reason = "it cannot be read back after it was rewritten; check the disk";
        return Err(StorageError::from_corruption(
            "a copy of the epoch secrets",
            reason,
        ));
    }
    identity_file.store_file(directory)?;
    let names = list_quarantined_files(directory)?;
    let quarantine = match quarantine {
        _ if quarantined_count > 0 => Some(Quarantine::Unsearched),
        _ if names.is_empty() => Some(Quarantine::Empty),
        Some(Quarantine::SearchDue(missing)) => {
            let mut next = Quarantine::Searched;
            for name in &names {
                let result = directory.open_file(name).and_then(|file| {
                    file.map_or(Ok(()), |file| missing.search_file(&*file, &mut salvaged))
                });
                if let Err(error) = result {
                    tracing::error!(%error, "cannot search a quarantined file");
                    next = Quarantine::PartlySearched;
                }
            }
            Some(next)
        }
        Some(Quarantine::ErasureDue) => {
            (names.iter()).try_for_each(|name| erase_file(directory, name))?;
            Some(Quarantine::Empty)
        }
        _ => None,
    };
    Ok(DiskReport {
        quarantined_count,
        salvaged,
        quarantine,
        foreign_files: list_foreign_files(directory)?,
    })
}

impl KeyStore {
    /// Reads the newest copy and makes the other equal to it, which completes an interrupted erasure.
    pub fn open(
        directory: Arc<dyn FileSystem>,
        identity_file: IdentityFile,
    ) -> StorageResult<Self> {
        // A killed process may have renamed a file without making the rename durable.
        directory.sync_directory()?;
        let mut store = Self {
            file: KeyFile::read_newest(&*directory, &identity_file.identity)?,
            identity_file,
            directory,
            has_unwritten_changes: false,
            has_rewritten_copies: false,
            running_job: None,
            next_check_ms: None,
            quarantine: Quarantine::Unsearched,
            status: KeyFileStatus::default(),
            escrow: None,
        };
        store.finish_job(run_disk_job(
            &*store.directory,
            &store.identity_file,
            &store.file,
            None,
            false,
        ));
        Ok(store)
    }

    pub fn get_identity(&self) -> &OperatorIdentity {
        &self.identity_file.identity
    }

    pub fn is_vote_key_erased(&self) -> bool {
        self.identity_file.is_vote_key_erased()
    }

    pub fn get_ring(&self) -> &KeyRing {
        &self.file.ring
    }

    pub fn edit_ring(&mut self) -> &mut KeyRing {
        self.has_unwritten_changes = true;
        &mut self.file.ring
    }

    pub fn get_status(&self) -> KeyFileStatus {
        KeyFileStatus {
            escrow_error: self.escrow.as_ref().and_then(|escrow| escrow.error.clone()),
            escrow_public_key: Some(self.escrow.as_ref().and_then(|escrow| escrow.public_key)),
            ..self.status.clone()
        }
    }

    pub fn erase_obsolete(&mut self, governance: &Governance, operator: OperatorId) {
        self.has_unwritten_changes |= self.file.ring.erase_obsolete(governance, operator);
        if governance.is_retired(operator) {
            self.has_unwritten_changes |= self.identity_file.erase_vote_key();
            self.plan_escrow_erasure(governance, operator);
            if !matches!(self.quarantine, Quarantine::Empty) {
                self.quarantine = Quarantine::ErasureDue;
            }
        }
    }

    /// Lets the escrowed ring replace all others if it has each share that `governance`, a current
    /// state, addresses to `operator`.
    pub fn plan_escrow_erasure(&mut self, governance: &Governance, operator: OperatorId) {
        let ceremonies = [
            governance.get_completed_ceremony(),
            governance.get_running_ceremony(),
        ];
        let is_complete = !(ceremonies.into_iter().flatten())
            .any(|ceremony| self.file.ring.lacks_share(ceremony, operator));
        let generation = self.file.generation + u64::from(self.has_unwritten_changes);
        if let Some(escrow) = &mut self.escrow {
            escrow.complete_generation = is_complete.then_some(generation);
        }
    }

    /// Returns the job for the escrow that is due. Its result goes to `EscrowWriter::finish_job`.
    pub fn try_start_escrow_job(
        &mut self,
        now_ms: u64,
    ) -> Option<Job<StorageResult<EscrowPublicKey>>> {
        let escrow = (self.escrow.as_mut()).filter(|_| !self.has_unwritten_changes)?;
        escrow.try_start_job(now_ms, self.file.generation, || EscrowedSecrets {
            identity_file: self.identity_file.clone(),
            ring: self.file.ring.clone(),
        })
    }

    /// Has the quarantined files searched for what `governance`, a current state, requires, and
    /// erased once the operator `has_share`. Returns false while a search may still find a secret,
    /// unless that search waits for a writable directory.
    pub fn plan_salvage(
        &mut self,
        governance: &Governance,
        operator: OperatorId,
        has_share: bool,
    ) -> bool {
        match self.quarantine {
            Quarantine::Unsearched => {
                let missing = MissingSecrets::new(governance, operator, self.get_ring());
                self.quarantine = Quarantine::SearchDue(Box::new(missing));
            }
            Quarantine::Searched | Quarantine::PartlySearched if has_share => {
                self.quarantine = Quarantine::ErasureDue
            }
            _ => {}
        }
        self.status.repair_error.is_some()
            || !matches!(
                self.quarantine,
                Quarantine::SearchDue(_) | Quarantine::Searching
            )
    }

    /// Returns whether both copies of everything in the ring, and its escrow, survive a power loss.
    pub fn is_durable(&self) -> bool {
        !self.has_unwritten_changes
            && self.running_job != Some(JobKind::Write)
            && self.status.repair_error.is_none()
            && (self.escrow.as_ref()).is_none_or(|escrow| escrow.has_stored(self.file.generation))
    }

    /// Returns the job that is due. Its result goes to `finish_job`.
    pub fn try_start_job(&mut self, now_ms: u64) -> Option<Job<StorageResult<DiskReport>>> {
        let is_check_due = now_ms >= *self.next_check_ms.get_or_insert(now_ms + CHECK_INTERVAL_MS);
        if is_check_due && matches!(self.quarantine, Quarantine::PartlySearched) {
            self.quarantine = Quarantine::Unsearched;
        }
        let next_quarantine = match self.quarantine {
            Quarantine::SearchDue(_) => Some(Quarantine::Searching),
            Quarantine::ErasureDue => Some(Quarantine::Searched),
            _ => None,
        };
        let is_step_due = next_quarantine.is_some() && self.status.repair_error.is_none();
        if self.running_job.is_some()
            || !(self.has_unwritten_changes || is_check_due || is_step_due)
        {
            return None;
        }
        let (kind, name) = if std::mem::take(&mut self.has_unwritten_changes) {
            self.file.generation += 1;
            (JobKind::Write, "write_secrets")
        } else {
            (JobKind::Check, "check_secrets")
        };
        (self.running_job, self.next_check_ms) = (Some(kind), Some(now_ms + CHECK_INTERVAL_MS));
        let step = next_quarantine.map(|next| std::mem::replace(&mut self.quarantine, next));
        let (identity_file, has_rewritten_copies) =
            (self.identity_file.clone(), self.has_rewritten_copies);
        let (directory, file) = (self.directory.clone(), self.file.clone());
        Some(Job::new(Queue::Secrets, name, move || {
            access_secrets(|| {
                run_disk_job(
                    &*directory,
                    &identity_file,
                    &file,
                    step,
                    has_rewritten_copies,
                )
            })
        }))
    }

    /// The next check repeats a failed job. The process continues, because its memory may hold the
    /// only intact copy, and `is_durable` withholds whatever needs a stored secret.
    pub fn finish_job(&mut self, result: StorageResult<DiskReport>) {
        self.running_job = None;
        match result {
            Ok(report) => self.apply_report(report),
            Err(error) => {
                tracing::error!(%error, "cannot store the epoch secrets; keep this process running until secrets_directory is writable");
                self.status.repair_error = Some(error.to_string());
                self.quarantine = Quarantine::Unsearched;
            }
        }
    }

    fn apply_report(&mut self, report: DiskReport) {
        self.has_rewritten_copies = report.quarantined_count > 0;
        if report.salvaged != KeyRing::default() {
            tracing::warn!("recovered epoch secrets from a quarantined file");
            self.edit_ring().add_secrets(report.salvaged);
        }
        if let Some(quarantine) = report.quarantine {
            self.quarantine = quarantine;
        }
        if report.foreign_files.len() > self.status.foreign_files.len() {
            tracing::error!(files = ?report.foreign_files, "secrets_directory holds another operator's epoch secrets; return them to their owner");
        }
        self.status = KeyFileStatus {
            repaired_copy_count: self.status.repaired_copy_count + report.quarantined_count,
            foreign_files: report.foreign_files,
            ..KeyFileStatus::default()
        };
    }
}
