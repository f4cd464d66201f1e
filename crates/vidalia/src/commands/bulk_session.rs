//! Connects a workflow that signs many requests with the terminal, the signals and `--output`.

use std::{io, path::PathBuf};

use anyhow::Result;
use futures_util::{FutureExt, future::BoxFuture};
use serde::Serialize;
use serde_json::{Value, json};
use vidalia_cli::{
    failure::ExitStatus,
    output::{Progress, print_diagnostic},
};
use vidalia_client::SignedRequest;
use vidalia_system::shutdown::listen_for_shutdown;
use vidalia_types::Acknowledgment;
use vidalia_workflows::{Context, Observer, ProblemReport, WorkflowError};

use super::registry::{Session, SignerArguments};

pub struct BulkSession {
    session: Session,
    cache_file: PathBuf,
    progress: Progress,
}

impl BulkSession {
    pub fn open(arguments: &SignerArguments) -> Result<Self> {
        Ok(Self {
            session: arguments.open_session()?,
            cache_file: arguments.key.with_added_extension("issued"),
            progress: Progress::start(),
        })
    }

    pub fn build_context(&self) -> Context<'_> {
        Context {
            client: &self.session.client,
            account: self.session.account,
            key: &self.session.key,
            cache_file: &self.cache_file,
            observer: self,
        }
    }

    /// Prints `problems`, which are those of `report`, to standard error. Returns the command's JSON
    /// and exit status.
    pub fn finish_run(
        self,
        report: &impl Serialize,
        problems: &ProblemReport,
        is_dry_run: bool,
    ) -> (Value, ExitStatus) {
        drop(self.progress);
        let mut json = json!(report);
        json["dry_run"] = is_dry_run.into();
        let mut status = ExitStatus::Success;
        if let Some(summary) = &problems.summary {
            let lines = String::from_iter(problems.errors.iter().map(|error| format!("{error}\n")));
            print_diagnostic(format_args!("{lines}error: {summary}"));
            status = ExitStatus::Rejected;
        }
        let status = self.session.proof_file.report_save_error(status, &mut json);
        (json, status)
    }
}

impl Observer for BulkSession {
    fn report_progress(&self, step: &str, done_count: u64, total_count: u64) {
        self.progress.report_step(step, done_count, total_count);
    }

    fn report_cache_error(&self, error: &WorkflowError) {
        print_diagnostic(format_args!(
            "warning: cannot cache the verified receipt numbers: {error}"
        ));
    }

    fn record_outcome(&self, request: &SignedRequest, acknowledgment: &Acknowledgment) {
        self.session
            .proof_file
            .record_proof(request, acknowledgment);
    }

    fn listen_for_interruption(&self) -> io::Result<BoxFuture<'static, ()>> {
        Ok(listen_for_shutdown()?.boxed())
    }
}
