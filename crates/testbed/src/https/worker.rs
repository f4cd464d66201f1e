//! `cold-jobs`: the worker for the Rust client and the command line.
//!
//! A worker takes a registry file as its last argument and prints `ready`. It starts a cold job for
//! each [`JobRequest`] line of its input, and prints a [`JobOutcome`] line when that job ends.

use std::{io::BufRead, path::PathBuf, process::Command, sync::Arc};

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use tokio::task::{JoinSet, block_in_place};
use vidalia_system::files::read_json;
use vidalia_types::{AccountId, ByteString, ReceiptId};

use crate::{
    load::{DEFAULT_TIMEOUT_MS, cold_job::ColdClientSettings},
    programs::run_program,
};

pub const READY_LINE: &str = "ready";

#[derive(Serialize, Deserialize)]
pub struct JobRequest {
    pub id: usize,
    pub account: AccountId,
    /// Of the account's signing key.
    pub seed: ByteString,
    pub receipt: ReceiptId,
    pub to: AccountId,
}

#[derive(Serialize, Deserialize)]
pub struct JobOutcome {
    pub id: usize,
    pub error: Option<String>,
}

#[derive(clap::Args)]
pub struct WorkerArguments {
    /// Run `transfer --block-proof` of this executable instead of the Rust client.
    #[arg(long, value_name = "FILE")]
    vidalia: Option<PathBuf>,
    registry_file: PathBuf,
}

impl WorkerArguments {
    async fn run_job(&self, clients: &ColdClientSettings, job: &JobRequest) -> Result<()> {
        let Some(executable) = &self.vidalia else {
            let result = clients.run_job(job.account, job.receipt, job.to).await?;
            result.acknowledgment?;
            return Ok(result.proof.context("no proof was read")?.map(drop)?);
        };
        let directory = tempfile::tempdir()?;
        let key =
            serde_json::json!({"format_version": 1, "account": job.account, "seed": job.seed});
        std::fs::write(directory.path().join("key"), key.to_string())?;
        let mut command = Command::new(std::path::absolute(executable)?);
        let arguments = format!(
            "transfer --key key --block-proof proof --receipt {} --to {} --registry",
            job.receipt, job.to
        );
        command.current_dir(&directory).args(arguments.split(' '));
        command.arg(std::path::absolute(&self.registry_file)?);
        block_in_place(|| run_program(&mut command))
    }
}

pub async fn run_worker(arguments: WorkerArguments) -> Result<bool> {
    let clients =
        ColdClientSettings::new(&read_json(&arguments.registry_file)?, DEFAULT_TIMEOUT_MS);
    let (arguments, mut jobs) = (Arc::new(arguments), JoinSet::new());
    println!("{READY_LINE}");
    for line in std::io::stdin().lock().lines() {
        let job: JobRequest = serde_json::from_str(&line?)?;
        let (arguments, clients) = (arguments.clone(), clients.clone());
        jobs.spawn(async move {
            let error = arguments.run_job(&clients, &job).await.err();
            let outcome = JobOutcome {
                id: job.id,
                error: error.map(|error| format!("{error:#}")),
            };
            println!("{}", serde_json::json!(outcome));
        });
    }
    jobs.join_all().await;
    Ok(true)
}
