//! Exit statuses, and the errors that cause them.

use std::{io, process::ExitCode};

use serde_json::json;
use vidalia_ceremony::CeremonyError;
use vidalia_client::{ConfigurationError, ReadError, SigningError, SubmitError};
use vidalia_node::NodeError;
use vidalia_storage::StorageError;
use vidalia_system::files::FileError;
use vidalia_types::api::ErrorCode;
use vidalia_workflows::WorkflowError;

use crate::output::{Output, has_output_failed, print_diagnostic};

/// The exit status of a command.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ExitStatus {
    Success = 0,
    /// A rejected request, an invalid proof or a failed check.
    Rejected = 1,
    /// An invalid argument, or an invalid file that an argument names.
    Usage = 2,
    /// No verified answer arrived. A submitted request may or may not have applied.
    Unavailable = 3,
    /// Any other cause, such as a failed write or a port in use.
    Failed = 4,
}

impl From<ExitStatus> for ExitCode {
    fn from(status: ExitStatus) -> Self {
        Self::from(match status {
            ExitStatus::Success if has_output_failed() => ExitStatus::Failed,
            status => status,
        } as u8)
    }
}

/// The result of a command that has printed its own output.
pub type CommandResult = anyhow::Result<ExitStatus>;

/// Arguments that parse but cannot be used.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct UsageError(pub String);

/// A request that proofs show the registry would reject.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct RejectedError(pub String);

/// A server that gave no usable answer.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct UnavailableError(pub String);

/// Joins `error` and its causes, without those that an earlier message already ends with.
pub fn format_error(error: &anyhow::Error) -> String {
    let mut message = error.to_string();
    for cause in error.chain().skip(1).map(ToString::to_string) {
        if !message.ends_with(&cause) {
            message = format!("{message}: {cause}");
        }
    }
    message
}

/// Prints `error`, in JSON mode also as the command's result, and returns its exit status.
pub fn report_failure(error: &anyhow::Error, output: Output) -> ExitStatus {
    let message = format_error(error);
    print_diagnostic(format_args!("error: {message}"));
    if output == Output::Json {
        let mut json = json!({"error": message});
        if let Some(SubmitError::Unknown {
            request_id,
            expires_at_ms,
            ..
        }) = (error.downcast_ref())
            .or_else(|| error.downcast_ref::<WorkflowError>()?.find_submit_error())
        {
            json["outcome"] = json!("unknown");
            json["request_id"] = json!(request_id);
            json["expires_at_ms"] = json!(expires_at_ms);
        }
        output.print_result(&json, "");
    }
    classify_error(error)
}

fn classify_error(error: &anyhow::Error) -> ExitStatus {
    if let Some(error) = error.downcast_ref() {
        return classify_file_error(error);
    }
    if let Some(error) = error.downcast_ref() {
        return classify_workflow_error(error);
    }
    match (error.downcast_ref(), error.downcast_ref()) {
        (Some(error), _) => classify_submit_error(error),
        (_, Some(error)) => classify_read_error(error),
        _ if error.is::<RejectedError>() => ExitStatus::Rejected,
        _ if error.is::<UnavailableError>() => ExitStatus::Unavailable,
        _ if error.is::<UsageError>() || error.is::<ConfigurationError>() => ExitStatus::Usage,
        _ => match error.downcast_ref() {
            Some(NodeError::File(error)) => classify_file_error(error),
            Some(NodeError::Preflight(error)) if error.is_configuration_error() => {
                ExitStatus::Usage
            }
            _ => ExitStatus::Failed,
        },
    }
}

fn classify_submit_error(error: &SubmitError) -> ExitStatus {
    match error {
        SubmitError::Refused(_) | SubmitError::Signing(SigningError::Refused(_)) => {
            ExitStatus::Rejected
        }
        SubmitError::Signing(SigningError::Failed(_)) => ExitStatus::Failed,
        _ => ExitStatus::Unavailable,
    }
}

fn classify_read_error(error: &ReadError) -> ExitStatus {
    match error {
        // An expired period means that the operators lack the data, which says nothing about the
        // subject of the command.
        ReadError::Refused(refusal) if refusal.code != ErrorCode::PeriodExpired => {
            ExitStatus::Rejected
        }
        _ => ExitStatus::Unavailable,
    }
}

fn classify_workflow_error(error: &WorkflowError) -> ExitStatus {
    use WorkflowError::*;

    match error {
        Read(error) => classify_read_error(error),
        Submit(error) => classify_submit_error(error),
        Stopped { cause, .. } => classify_workflow_error(cause),
        File(error) => classify_file_error(error),
        WrongKey { .. }
        | ForeignKeys { .. }
        | NotDelegate { .. }
        | InheritedLocks(_)
        | RefusedDeal(_)
        | NoRegistrar
        | NotWarehouse(_)
        | CancelledNumber(_)
        | RefusedEntry(_) => ExitStatus::Rejected,
        InvalidEntry(_) | InvalidInput(_) | InvalidParts(_) | ExistingFile(_) | BoundKey(_) => {
            ExitStatus::Usage
        }
        IncompleteExport(_) | ForeignReceipt { .. } | ExportExpired { .. } => {
            ExitStatus::Unavailable
        }
        Io(_) | Storage(_) | PeriodOutOfRange(_) | ChangedReceipt(_) => ExitStatus::Failed,
    }
}

/// Separates a wrong path or content from a failure of the disk, which a repetition may not have.
/// A service manager does not restart a node after `ExitStatus::Usage`.
fn classify_file_error(error: &FileError) -> ExitStatus {
    use io::ErrorKind::*;

    let io_error = match error.get_cause().downcast_ref() {
        Some(CeremonyError::Storage(StorageError::Io { cause, .. })) => Some(cause),
        // An unreadable sector is reported as corruption.
        Some(CeremonyError::Storage(StorageError::Corrupt { .. })) => return ExitStatus::Failed,
        // Their volume may be mounted later.
        Some(CeremonyError::MissingSecrets(_)) => return ExitStatus::Failed,
        _ => error.get_cause().downcast_ref(),
    };
    match io_error.map(io::Error::kind) {
        None
        | Some(
            NotFound | PermissionDenied | AlreadyExists | IsADirectory | NotADirectory
            | InvalidFilename | InvalidInput | InvalidData | Other,
        ) => ExitStatus::Usage,
        Some(_) => ExitStatus::Failed,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn report_missing_history_as_unavailable() {
        use ErrorCode::*;
        let classify_code = |code| {
            let refusal = vidalia_types::api::ErrorResponse::new(code, "");
            classify_error(&ReadError::Refused(refusal).into()) as u8
        };
        assert_eq!(
            [PeriodExpired, Disabled, NotFound].map(classify_code),
            [3, 1, 1]
        );
    }

    #[test]
    fn report_stopped_workflow_like_its_cause() {
        let refusal = vidalia_types::api::ErrorResponse::new(ErrorCode::NotFound, "no receipt");
        let cause = ReadError::Refused(refusal);
        let expected =
            format!("stopped after 3 receipts; run the same command again to continue: {cause}");
        let error = anyhow::Error::new(WorkflowError::Stopped {
            done_count: 3,
            items: "receipts",
            cause: Box::new(cause.into()),
        });
        assert_eq!(
            (format_error(&error), classify_error(&error)),
            (expected, ExitStatus::Rejected)
        );
    }

    #[test]
    fn print_each_cause_once() {
        let cause = vidalia_types::DecodeError::from(std::io::Error::other("too short"));
        assert_eq!(
            format_error(&anyhow::Error::new(cause).context("cannot read the cache")),
            "cannot read the cache: malformed encoding: too short"
        );
    }
}
