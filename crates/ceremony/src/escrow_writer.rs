//! Keeps an encrypted copy of the key ring outside the secrets directory.
//!
//! An earlier file is erased only while a current state shows that the ring lacks no share. An
//! operator that starts with an empty or old directory therefore keeps the file that restores it.

use std::{fmt, sync::Arc};

use vidalia_crypto::{EntropySource, run_and_zeroize_stack};
use vidalia_storage::{FileSystem, StorageResult};
use vidalia_types::{EscrowPublicKey, Job, Queue};

use crate::{
    escrow_file::{EscrowedSecrets, format_prefix},
    key_files::{erase_file, list_files_with_prefix},
};

/// Exceeds the stack use of a job.
const JOB_STACK_BYTES: usize = 256 * 1024;
/// Time between two checks that the file is intact.
const CHECK_INTERVAL_MS: u64 = 10_000;
/// Duration of a job after which the status reports an error.
const STALL_TIMEOUT_MS: u64 = 30_000;

/// An escrow directory, and the key to which its next file is encrypted.
pub type EscrowTarget = (Arc<dyn FileSystem>, EscrowPublicKey);

/// Where an operator escrows its secrets.
#[derive(Clone)]
pub struct EscrowSettings {
    /// Only jobs call this, because the directory is remote and may fail or hang. Each calls it
    /// again, because the administrator may have replaced the key.
    pub open_target: Arc<dyn Fn() -> StorageResult<EscrowTarget> + Send + Sync>,
}

impl fmt::Debug for EscrowSettings {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("EscrowSettings")
    }
}

/// The content that the directory has, or should have.
#[derive(Clone, Copy, PartialEq, Eq)]
struct EscrowContent {
    /// `KeyFile::generation` of the ring.
    generation: u64,
    /// Whether the files of other rings are erased.
    is_exclusive: bool,
}

pub(crate) struct EscrowWriter {
    settings: EscrowSettings,
    entropy: EntropySource,
    /// The generation of a ring that replaces every other one.
    pub complete_generation: Option<u64>,
    /// What the last job was to store, and its start.
    last_job: Option<(EscrowContent, u64)>,
    is_running: bool,
    stored_generation: Option<u64>,
    /// The key to which the last successful job has encrypted.
    pub public_key: Option<EscrowPublicKey>,
    pub error: Option<String>,
}

impl EscrowWriter {
    pub fn new(settings: EscrowSettings, entropy: EntropySource) -> Self {
        Self {
            settings,
            entropy,
            complete_generation: None,
            last_job: None,
            is_running: false,
            stored_generation: None,
            public_key: None,
            error: None,
        }
    }

    pub fn has_stored(&self, generation: u64) -> bool {
        self.stored_generation == Some(generation)
    }

    /// Returns the job that is due for the ring of `generation`. Its result goes to `finish_job`.
    pub fn try_start_job(
        &mut self,
        now_ms: u64,
        generation: u64,
        get_secrets: impl FnOnce() -> EscrowedSecrets,
    ) -> Option<Job<StorageResult<EscrowPublicKey>>> {
        let is_exclusive = self.complete_generation == Some(generation);
        let content = EscrowContent {
            generation,
            is_exclusive,
        };
        if let Some((last_content, start_ms)) = self.last_job {
            if self.is_running && now_ms > start_ms + STALL_TIMEOUT_MS {
                self.error.get_or_insert_with(|| {
                    format!("escrow_directory has not answered for {STALL_TIMEOUT_MS} ms")
                });
            }
            if self.is_running || (last_content == content && now_ms < start_ms + CHECK_INTERVAL_MS)
            {
                return None;
            }
        }
        (self.last_job, self.is_running) = (Some((content, now_ms)), true);
        let (settings, secrets) = (self.settings.clone(), get_secrets());
        let mut entropy = self.entropy.split_source();
        Some(Job::new(Queue::Escrow, "escrow_secrets", move || {
            run_and_zeroize_stack::<JOB_STACK_BYTES, _>(|| {
                store_secrets(&settings, &secrets, is_exclusive, &mut entropy)
            })
        }))
    }

    pub fn finish_job(&mut self, result: StorageResult<EscrowPublicKey>) {
        self.is_running = false;
        if let Err(error) = &result {
            tracing::error!(%error, "cannot escrow the epoch secrets; this operator registers no key and reports no readiness");
        }
        let content = self.last_job.filter(|_| result.is_ok());
        self.stored_generation = content.map(|(content, _)| content.generation);
        self.public_key = result.as_ref().ok().copied().or(self.public_key);
        self.error = result.err().map(|error| error.to_string());
    }
}

fn store_secrets(
    settings: &EscrowSettings,
    secrets: &EscrowedSecrets,
    should_erase_others: bool,
    entropy: &mut EntropySource,
) -> StorageResult<EscrowPublicKey> {
    let (directory, public_key) = (settings.open_target)()?;
    // An operator that has left keeps nothing.
    let own_name = (!secrets.identity_file.is_vote_key_erased())
        .then(|| secrets.store_file(&*directory, public_key, &mut entropy.create_rng()))
        .transpose()?;
    list_files_with_prefix(&*directory, &format_prefix(secrets.get_identity()))?
        .iter()
        .filter(|name| should_erase_others && Some(*name) != own_name.as_ref())
        .try_for_each(|name| erase_file(&*directory, name))?;
    Ok(public_key)
}
