//! `restart`: the commands with which administrators restart a halted registry.

use std::{
    collections::BTreeSet,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    sync::Arc,
};

use serde::de::DeserializeOwned;
use serde_json::{Value, json};
use vidalia_cli::{
    failure::{CommandResult, ExitStatus, RejectedError},
    output::Output,
};
use vidalia_client::get_unix_ms;
use vidalia_crypto::Bls;
use vidalia_ledger::LedgerContext;
use vidalia_node::{
    config::Config, confirm_operator, directories::Directories, load_secrets, prepare_storage,
    witness_file::WitnessFile,
};
use vidalia_replica::{
    OperatorReport, RestartError, RestartFile, StoppedOperator, UNKNOWN_HEIGHT, draft_restart,
};
use vidalia_system::files::{FileError, read_json, read_limited_text};
use vidalia_types::{Genesis, Height, Period, RestartDocument, limits::PERIOD_MS};

use super::{
    documents::{files::write_document, text::format_time},
    node::ConfigArguments,
};

/// A report or document holds a few blocks with their batches, in hex.
const MAX_FILE_BYTES: u64 = 512 * 1024 * 1024;

#[derive(Debug, clap::Subcommand)]
pub enum RestartCommand {
    /// Write a report of what a stopped operator holds and has signed
    Inspect {
        #[command(flatten)]
        config: ConfigArguments,
        /// The report file
        #[arg(long, value_name = "FILE")]
        output: PathBuf,
    },
    /// Write the restart document for the reports of at least a quorum
    Draft {
        /// The report files
        #[arg(required = true, value_name = "REPORT")]
        reports: Vec<PathBuf>,
        /// The document file
        #[arg(long, value_name = "FILE")]
        output: PathBuf,
    },
    /// Endorse a document. The stopped operator never votes or signs again without that restart
    Endorse {
        #[command(flatten)]
        config: ConfigArguments,
        /// The document file
        document: PathBuf,
        /// Agree that the signed blocks that the document declares lost are undone
        #[arg(long)]
        accept_loss: bool,
        /// The endorsement file
        #[arg(long, value_name = "FILE")]
        output: PathBuf,
    },
    /// Apply a document that a quorum has endorsed to a stopped operator
    Apply {
        #[command(flatten)]
        config: ConfigArguments,
        /// The document file
        document: PathBuf,
        /// The endorsement files
        #[arg(required = true, value_name = "ENDORSEMENT")]
        endorsements: Vec<PathBuf>,
    },
    /// Confirm an operator after a reboot: no disk was rolled back, and the clock is right. It may be running
    AcceptSecrets(ConfigArguments),
}

fn read_file<T: DeserializeOwned>(path: impl AsRef<Path>) -> Result<T, FileError> {
    let text = read_limited_text(path.as_ref(), MAX_FILE_BYTES)?;
    serde_json::from_str(&text).map_err(|cause| FileError::new(path.as_ref(), cause))
}

fn convert_error(error: RestartError) -> anyhow::Error {
    match error {
        RestartError::Storage(error) => error.into(),
        RestartError::Ledger(error) => error.into(),
        refusal => RejectedError(refusal.to_string()).into(),
    }
}

/// Fails if the node has written `path` as another user than `user_id`. It could not open the files
/// that this process would replace.
fn check_file_owner(path: &Path, user_id: u32) -> anyhow::Result<()> {
    match path.metadata().map(|metadata| metadata.uid()) {
        Ok(owner_id) if owner_id != user_id => Err(RejectedError(format!(
            "{} belongs to user {owner_id}; run this command as that user instead of user {user_id}",
            path.display()
        )).into()),
        _ => Ok(()),
    }
}

fn load_operator(arguments: &ConfigArguments) -> anyhow::Result<(Config, Arc<Genesis>)> {
    let config = arguments.load_config()?;
    let genesis = Arc::new(read_json(&config.genesis_file)?);
    check_file_owner(
        &config
            .secrets_directory
            .join(vidalia_ceremony::IDENTITY_FILE),
        rustix::process::geteuid().as_raw(),
    )?;
    Ok((config, genesis))
}

fn accept_secrets(arguments: &ConfigArguments, output: Output) -> CommandResult {
    let (config, genesis) = load_operator(arguments)?;
    let (block, is_new) = confirm_operator(&config, &genesis)?;
    let (operator, height) = (config.operator, block.height);
    let period_start_ms = block.period.0.saturating_mul(PERIOD_MS);
    let age_seconds =
        (height > Height(0)).then(|| (get_unix_ms() as i64 - period_start_ms as i64) / 1_000);
    let conclusion = match is_new {
        true => format!("confirmed operator {operator}"),
        false => format!("operator {operator} has its witness, and needs no confirmation"),
    };
    let description = age_seconds.map_or("it has recorded no signed block".to_owned(), |age_seconds| {
        format!(
            "its last signed block, at height {height}, is {age_seconds} s old ({}); if the operator was signing after that time, its disk was rolled back or the clock is wrong: stop it and delete its witness_file",
            format_time(period_start_ms)
        )
    });
    output.print_result(
        &json!({"operator": operator, "signed_height": height, "signed_block_age_seconds": age_seconds, "was_confirmed": !is_new}),
        format!("{conclusion}\n{description}"),
    );
    Ok(ExitStatus::Success)
}

/// Calls `run_step` while the directories of the operator are locked.
fn run_on_operator<T>(
    arguments: &ConfigArguments,
    run_step: impl FnOnce(StoppedOperator) -> Result<T, RestartError>,
) -> anyhow::Result<T> {
    let (config, genesis) = load_operator(arguments)?;
    let locked = Directories::open_locked(&config)?;
    let identity = load_secrets(&config, &genesis, &*locked.secrets)?
        .identity
        .clone();
    let archive = prepare_storage(&config, genesis.clone(), &locked)?;
    let witness = WitnessFile::open_for_operator(
        &config,
        &identity,
        &locked.secrets,
        genesis.compute_registry_id(),
    )?;
    let context = LedgerContext {
        genesis,
        data: locked.data.clone(),
        bulk: locked.bulk.clone(),
    };
    let archive = archive.map(|store| store as _);
    StoppedOperator::open(
        &context,
        Arc::new(Bls),
        locked.secrets.clone(),
        witness,
        archive,
    )
    .and_then(run_step)
    .map_err(convert_error)
}

fn format_height(height: Height) -> String {
    match height {
        UNKNOWN_HEIGHT => "unknown (an operator has no witness; if no disk was rolled back, run `restart accept-secrets` there and inspect it again)".to_owned(),
        height => height.to_string(),
    }
}

fn describe_report(report: &OperatorReport) -> String {
    format!(
        "operator {}: epoch {}, committed height {} at {}, certified height {}, signed height {}, vote log {}",
        report.operator,
        report.epoch,
        report.committed.height,
        format_time(report.committed.timestamp_ms),
        report.certified.height,
        format_height(report.signed_height),
        if report.is_vote_log_incomplete {
            "lost"
        } else {
            "present"
        },
    )
}

/// Returns what `document` undoes. Only its draft has `reports`, and only its endorser a `signed_height`.
fn describe_loss(
    document: &RestartDocument,
    reports: &[OperatorReport],
    signed_height: Option<Height>,
) -> Option<String> {
    let (base_height, lost_height) = (document.base_height, document.lost_height);
    let confirmed = Vec::from_iter(
        reports
            .iter()
            .filter(|report| report.signed_height != UNKNOWN_HEIGHT),
    );
    let has_lost_block = (confirmed.iter().map(|report| report.signed_height))
        .chain(reports.iter().map(|report| report.recorded_height))
        .chain(signed_height)
        .any(|height| height > base_height);
    if lost_height.0 == 0 {
        return None;
    } else if lost_height != UNKNOWN_HEIGHT || has_lost_block {
        return Some(format!(
            "LOST: heights {} to {}; their requests are undone, even if acknowledged",
            base_height.get_next(),
            format_height(lost_height)
        ));
    }
    let mut text = format!(
        "POSSIBLE LOSS: any block above height {base_height} is undone, and the last signed height is {}",
        format_height(lost_height)
    );
    let members = confirmed
        .iter()
        .filter(|report| report.epoch == document.epoch && !report.is_nonmember);
    let operators = BTreeSet::from_iter(members.map(|report| report.operator));
    if !operators.is_empty() {
        // A quorum signs each acknowledged block, and any set of over a third intersects it.
        text += &format!(
            "\nno report shows a lost block: operators {} have their witness and signed nothing above height {base_height}; if they are honest and over a third of the members, every acknowledged request is kept",
            Vec::from_iter(operators.iter().map(ToString::to_string)).join(", ")
        );
    }
    Some(text)
}

fn describe_document(
    document: &RestartDocument,
    reports: &[OperatorReport],
    signed_height: Option<Height>,
) -> String {
    let mut text = format!(
        "document {}\n{} continues after height {}, at block time {}",
        document.compute_hash(),
        document.get_id(),
        document.base_height,
        format_time(document.timestamp_ms)
    );
    if document.is_base_final {
        text += "\nthat block is final; the document only completes the switch to the next epoch";
    }
    text.extend(describe_loss(document, reports, signed_height).map(|loss| format!("\n{loss}")));
    let periods = &document.excluded_periods;
    if !periods.is_empty() {
        let format_start = |period: Period| format_time(period.0.saturating_mul(PERIOD_MS));
        text += &format!(
            "\nnever signed again: the periods from {} to {}",
            format_start(periods.start),
            format_start(periods.end)
        );
    }
    let resumption_ms = document.get_resumption_ms();
    if resumption_ms > get_unix_ms() {
        text += &format!("\nsigning resumes only at {}", format_time(resumption_ms));
    }
    text
}

fn build_result(
    document: &RestartDocument,
    reports: &[OperatorReport],
    signed_height: Option<Height>,
    conclusion: &str,
) -> (Value, String) {
    let json = json!({"document_hash": document.compute_hash(), "document": document});
    (
        json,
        format!(
            "{}\n{conclusion}",
            describe_document(document, reports, signed_height)
        ),
    )
}

pub fn run_restart(command: RestartCommand, format: Output) -> CommandResult {
    let (json, text) = match command {
        RestartCommand::AcceptSecrets(config) => return accept_secrets(&config, format),
        RestartCommand::Inspect { config, output } => {
            let mut report =
                run_on_operator(&config, |operator| operator.build_report(get_unix_ms()))?;
            write_document(&output, &report, "a restart report")?;
            report.uncommitted_blocks.0.clear();
            (json!(report), describe_report(&report))
        }
        RestartCommand::Draft { reports, output } => {
            let reports = reports
                .iter()
                .map(read_file)
                .collect::<Result<Vec<_>, _>>()?;
            let file = draft_restart(&reports, get_unix_ms()).map_err(convert_error)?;
            write_document(&output, &file, "a restart document")?;
            build_result(
                &file.document,
                &reports,
                None,
                &Vec::from_iter(reports.iter().map(describe_report)).join("\n"),
            )
        }
        RestartCommand::Endorse {
            config,
            document,
            accept_loss,
            output,
        } => {
            let file: RestartFile = read_file(document)?;
            let may_endorse = file.document.lost_height.0 == 0 || accept_loss;
            let (signed_height, endorsement) = run_on_operator(&config, |operator| {
                let signed_height = Some(operator.get_signed_height());
                let endorsement =
                    may_endorse.then(|| operator.endorse_document(&file, get_unix_ms()));
                Ok((signed_height, endorsement.transpose()?))
            })?;
            let Some(endorsement) = endorsement else {
                let description = describe_document(&file.document, &[], signed_height);
                return Err(RejectedError(format!("{description}\nif no operator and no backup has these blocks, pass --accept-loss")).into());
            };
            write_document(&output, &endorsement, "an endorsement")?;
            build_result(&file.document, &[], signed_height, "endorsed")
        }
        RestartCommand::Apply {
            config,
            document,
            endorsements,
        } => {
            let file: RestartFile = read_file(document)?;
            let endorsements = endorsements
                .iter()
                .map(read_file)
                .collect::<Result<Vec<_>, _>>()?;
            let conclusion = match run_on_operator(&config, |operator| {
                operator.apply_document(&file, &endorsements)
            })? {
                true => "applied; start the operator",
                false => "applied; start the operator, which fetches the blocks that it lacks",
            };
            build_result(&file.document, &[], None, conclusion)
        }
    };
    format.print_result(&json, text);
    Ok(ExitStatus::Success)
}

#[cfg(test)]
mod tests {
    use vidalia_replica::BlockSummary;
    use vidalia_types::{FileVersion, OperatorId};

    use super::*;

    /// Returns a report with the committed height 9 for each of `signed_heights`.
    fn build_reports(signed_heights: [Height; 4]) -> Vec<OperatorReport> {
        let block = BlockSummary {
            height: Height(9),
            ..BlockSummary::default()
        };
        let build_report = |(id, signed_height)| OperatorReport {
            format_version: FileVersion,
            registry_id: Default::default(),
            operator: OperatorId(id),
            epoch: block.epoch,
            restart_number: 0,
            is_vote_log_incomplete: true,
            signed_height,
            signed_period: Period(0),
            recorded_height: Height(0),
            recorded_hash: Default::default(),
            is_nonmember: false,
            committed: block,
            certified: block,
            time_reset: None,
            uncommitted_blocks: Default::default(),
        };
        (0..).zip(signed_heights).map(build_report).collect()
    }

    fn describe_reports(reports: &[OperatorReport]) -> Option<String> {
        describe_loss(&draft_restart(reports, 0).unwrap().document, reports, None)
    }

    #[test]
    fn cite_no_newcomer_as_evidence_that_nothing_is_lost() {
        let mut reports = build_reports([UNKNOWN_HEIGHT, UNKNOWN_HEIGHT, Height(0), Height(0)]);
        (reports[2].is_nonmember, reports[3].is_nonmember) = (true, true);
        let text = describe_reports(&reports).unwrap();
        assert!(
            text.starts_with("POSSIBLE LOSS") && !text.contains("is kept"),
            "{text}"
        );
        reports[0].recorded_height = Height(10);
        assert!(describe_reports(&reports).unwrap().starts_with("LOST"));
    }

    #[test]
    fn state_loss_as_certain_only_if_a_report_has_signed_a_missing_block() {
        let describe_draft = |signed_heights| describe_reports(&build_reports(signed_heights));
        let (base, unknown) = (Height(9), UNKNOWN_HEIGHT);
        assert_eq!(describe_draft([base; 4]), None);
        let intact = describe_draft([unknown, unknown, base, Height(8)]).unwrap();
        assert!(intact.starts_with("POSSIBLE LOSS") && intact.contains("operators 2, 3 have"));
        assert!(!describe_draft([unknown; 4]).unwrap().contains("is kept"));
        for other in [base, unknown] {
            let text = describe_draft([other, base, base, Height(10)]).unwrap();
            assert!(text.starts_with("LOST: heights 10 to"), "{text}");
        }
    }

    #[test]
    fn refuse_to_run_as_another_user_than_the_node() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let owner_id = rustix::process::geteuid().as_raw();
        check_file_owner(file.path(), owner_id).unwrap();
        let error = check_file_owner(file.path(), owner_id + 1).unwrap_err();
        assert!(error.to_string().contains("run this command as that user"));
    }
}
