//! The approval of a protocol version.

use anyhow::{Result, ensure};
use serde::Deserialize;
use vidalia_cli::{
    failure::{CommandResult, ExitStatus, UnavailableError, UsageError},
    output::Output,
};
use vidalia_governance::{ActivationStatement, Change, GovernanceSummary};
use vidalia_replica::{ProtocolStatus, VersionApproval};
use vidalia_types::ProtocolVersion;

use super::{
    identities::load_member_secrets,
    source::{Source, poll_node},
};
use crate::commands::status::{describe_protocol, join_items};

pub async fn fetch_protocol_status(source: &Source) -> Result<ProtocolStatus> {
    #[derive(Deserialize)]
    struct Response {
        protocol: Option<ProtocolStatus>,
    }
    let response: Response = source.probe.fetch_json(&source.url, "/v1/status").await?;
    let message = format!(
        "{} reports no protocol version; it has no state yet, or runs release 0.1.0",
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

/// Approves version 2 of a registry that has version 1, and prints the approvals afterwards.
pub async fn approve_activation(
    source: &Source,
    summary: &GovernanceSummary,
    output: Output,
) -> CommandResult {
    let config = source.get_config()?;
    let statement = ActivationStatement {
        registry_id: summary.registry_id,
        epoch: summary.epoch,
        version: ProtocolVersion::V2,
    };
    let approval = VersionApproval {
        operator: config.operator,
        signature: statement.sign_with(&load_member_secrets(config, summary)?.identity_key),
    };
    let (probe, url) = (&source.probe, &source.url);
    let result: Result<VersionApproval, _> = probe
        .post_json(url, "/v1/governance/activation", &approval)
        .await;
    // The node also refuses an approval once the version is active, which its status shows later.
    let status = poll_node(async || {
        let status = fetch_protocol_status(source).await?;
        let is_pending = result.is_ok()
            && status.approvers.contains(&config.operator)
            && status.approvers.len() < summary.quorum;
        Ok((is_pending || status.version >= statement.version).then_some(status))
    });
    let message = format!("the approval has not taken effect at {url}; repeat the command");
    let Some(status) = status.await? else {
        result?;
        return Err(UnavailableError(message).into());
    };
    Ok(report_protocol(&status, output))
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
            approvers: Vec::new(),
            parameters: Default::default(),
            scheduled_parameters: None,
        };
        let error = check_members(&status, ProtocolVersion(3), false).unwrap_err();
        assert!(error.to_string().starts_with("operators 7 do not support"));
        check_members(&status, ProtocolVersion(3), true).unwrap();
        check_members(&status, ProtocolVersion(4), true).unwrap_err();
    }
}
