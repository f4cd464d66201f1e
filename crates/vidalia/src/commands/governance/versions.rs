//! The approval of a protocol version.

use anyhow::{Result, ensure};
use serde::Deserialize;
use vidalia_cli::{
    failure::{ExitStatus, UnavailableError, UsageError},
    output::Output,
};
use vidalia_governance::Change;
use vidalia_replica::ProtocolStatus;
use vidalia_types::ProtocolVersion;

use super::source::Source;
use crate::commands::status::{describe_protocol, join_items};

pub async fn fetch_protocol_status(source: &Source) -> Result<ProtocolStatus> {
    #[derive(Deserialize)]
    struct Response {
        protocol: Option<ProtocolStatus>,
    }
    let response: Response = source.probe.fetch_json(&source.url, "/v1/status").await?;
    let message = format!(
        "{} reports no protocol version; it has no state yet",
        source.url
    );
    Ok(response.protocol.ok_or(UnavailableError(message))?)
}

/// Refuses a `change` of the protocol version that would stop the own operator or, unless
/// `is_forced`, a connected member.
pub async fn check_version_support(
    source: &Source,
    change: &Change,
    is_forced: bool,
) -> Result<()> {
    match change {
        Change::ProtocolVersion(version) => {
            check_members(&fetch_protocol_status(source).await?, *version, is_forced)
        }
        _ => Ok(()),
    }
}

fn check_members(status: &ProtocolStatus, version: ProtocolVersion, is_forced: bool) -> Result<()> {
    ensure!(
        version <= status.newest_version,
        UsageError(format!(
            "your operator supports protocol versions up to {}, not {version}; upgrade it first",
            status.newest_version
        ))
    );
    let outdated = status.list_members_without(version);
    ensure!(
        outdated.is_empty() || is_forced,
        UsageError(format!(
            "operators {} do not support protocol version {version} and would stop; wait for their upgrade, or pass --force",
            join_items(outdated)
        ))
    );
    Ok(())
}

pub fn report_protocol(status: &ProtocolStatus, output: Output) -> ExitStatus {
    output.print_result(status, format!("protocol {}", describe_protocol(status)));
    ExitStatus::Success
}

#[cfg(test)]
mod tests {
    use vidalia_replica::VersionSupport;
    use vidalia_types::OperatorId;

    use super::*;

    #[test]
    fn approve_version_that_connected_member_lacks_only_if_forced() {
        let status = ProtocolStatus {
            version: ProtocolVersion(2),
            newest_version: ProtocolVersion(3),
            support: Vec::from([(2, 7), (3, 8)].map(|(version, id)| VersionSupport {
                version: ProtocolVersion(version),
                operators: vec![OperatorId(id)],
            })),
            parameters: Default::default(),
            scheduled_parameters: None,
        };
        let error = check_members(&status, ProtocolVersion(3), false).unwrap_err();
        assert!(error.to_string().starts_with("operators 7 do not support"));
        check_members(&status, ProtocolVersion(3), true).unwrap();
        check_members(&status, ProtocolVersion(4), true).unwrap_err();
    }
}
