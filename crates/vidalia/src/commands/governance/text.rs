//! The governance state as text.

use serde_json::json;
use vidalia_cli::output::get_variant_name;
use vidalia_client::get_unix_ms;
use vidalia_governance::{
    CeremonySummary, Change, GovernanceSummary, ProposalStatus, ProposalSummary,
    compute_fingerprint,
};
use vidalia_types::{OperatorId, OperatorIdentity, Parameters, SiteLimits};

fn format_ids(operators: &[OperatorId]) -> String {
    if operators.is_empty() {
        return "none".to_owned();
    }
    Vec::from_iter(operators.iter().map(OperatorId::to_string)).join(", ")
}

/// The fingerprint precedes all text that an operator chooses, which could imitate one.
pub fn format_identity(identity: &OperatorIdentity) -> String {
    let OperatorIdentity {
        id,
        name,
        peer_address,
        api_url,
        ..
    } = identity;
    let fingerprint = compute_fingerprint(identity);
    format!("operator {id} fingerprint {fingerprint} {name:?} {peer_address:?} {api_url:?}")
}

fn format_limits(limits: &SiteLimits) -> String {
    let state = if limits.is_active {
        "active"
    } else {
        "inactive"
    };
    format!(
        "{state}, {} receipts, {} accounts, {} tonnes",
        limits.receipt_quota, limits.account_quota, limits.capacity_tonnes
    )
}

fn format_change(change: &Change) -> Vec<String> {
    match change {
        Change::Membership { added, removed } => {
            let additions = added
                .iter()
                .map(|identity| format!("add {}", format_identity(identity)));
            additions
                .chain(removed.iter().map(|id| format!("remove operator {id}")))
                .collect()
        }
        Change::Address {
            operator,
            peer_address,
            api_url,
        } => vec![format!(
            "move operator {operator} to {peer_address:?} {api_url:?}"
        )],
        Change::AddSite(site) => vec![format!(
            "add site {:?} with key {}{}: {}",
            site.name,
            site.warehouse_key,
            (site.recovery_key).map_or(String::new(), |key| format!(" and recovery key {key}")),
            format_limits(&site.limits)
        )],
        Change::SiteLimits { site, limits } => {
            vec![format!("set site {site}: {}", format_limits(limits))]
        }
        Change::SiteKeys {
            site,
            key,
            recovery_key,
        } => vec![format!(
            "give the warehouse of site {site} the key {key} and {}",
            recovery_key.map_or("no recovery key".to_owned(), |key| format!(
                "the recovery key {key}"
            ))
        )],
        Change::Registrar(Some(appointment)) => {
            let keys = appointment.keys.iter().map(|key| format!("  key {key}"));
            let text = crate::commands::deals::registrar::describe_appointment(appointment);
            Vec::from_iter([format!("appoint {text}")].into_iter().chain(keys))
        }
        Change::Registrar(None) => vec!["dismiss the registrar and lift its holds".to_owned()],
        Change::Refresh => vec!["reshare the group key".to_owned()],
        Change::Parameter(change) => vec![format!("set {}={}", change.name, change.value)],
        Change::ProtocolVersion(version) => vec![format!("activate protocol version {version}")],
    }
}

pub fn format_proposal(listed: &ProposalSummary, quorum: usize) -> String {
    let status = match listed.status {
        ProposalStatus::Open => {
            let remaining_hours =
                listed.proposal.expires_at_ms.saturating_sub(get_unix_ms()) / 3_600_000;
            format!(
                "open with {} of {quorum} approvals, expires in {remaining_hours} h",
                listed.approvers.len()
            )
        }
        ProposalStatus::Lapsed => {
            "lapsed, because the roster, the protocol version or the same value changed".to_owned()
        }
        ProposalStatus::Applied => "applied".to_owned(),
        ProposalStatus::Failed(outcome) => format!("failed ({})", get_variant_name(&outcome)),
    };
    let mut lines = vec![format!("proposal {}: {status}", listed.id)];
    lines.extend(format_change(&listed.proposal.change));
    lines.push(format!(
        "proposed by {}, approved by {}",
        listed.proposer,
        format_ids(&listed.approvers)
    ));
    lines.join("\n  ")
}

/// Describes each deadline for which `ceremony`, or a requested resharing, waits.
pub fn format_waits(
    ceremony: Option<&CeremonySummary>,
    recovery_due_ms: Option<u64>,
) -> impl Iterator<Item = String> + use<> {
    let waits = [
        (
            ceremony.and_then(|ceremony| ceremony.switch_due_ms),
            "the committee switches without the missing operators",
        ),
        (
            ceremony.and_then(|ceremony| ceremony.restart_due_ms),
            "unless a quorum approves `refresh`, the ceremony restarts for a replaced key or a lost share",
        ),
        (
            recovery_due_ms,
            "unless a quorum approves `refresh`, the resharing for a lost share starts",
        ),
    ];
    waits.into_iter().filter_map(|(due_ms, event)| {
        let remaining_seconds = due_ms?.saturating_sub(get_unix_ms()).div_ceil(1_000);
        Some(format!("{event} in {remaining_seconds} s"))
    })
}

fn format_ceremony(ceremony: &CeremonySummary) -> String {
    format!(
        "ceremony for epoch {}, attempt {}: {}, {} of {} dealings accepted\n  missing operators: {}",
        ceremony.id.epoch,
        ceremony.id.attempt,
        get_variant_name(&ceremony.phase),
        ceremony.accepted_dealing_count,
        ceremony.required_dealing_count,
        format_ids(&ceremony.missing_operators),
    )
}

/// Returns one line for each of the `current` parameters, with its `scheduled` value if that differs.
pub fn format_parameters(current: Parameters, scheduled: Option<Parameters>) -> String {
    let (current, scheduled) = (json!(current), json!(scheduled.unwrap_or(current)));
    let lines = current
        .as_object()
        .into_iter()
        .flatten()
        .map(|(name, value)| match &scheduled[name] {
            next if next == value => format!("  {name}={value}"),
            next => format!("  {name}={value}, from the next epoch {next}"),
        });
    Vec::from_iter(lines).join("\n")
}

pub fn format_summary(summary: &GovernanceSummary) -> String {
    let group_key = summary
        .group_key
        .map_or("not generated yet".to_owned(), |key| key.to_string());
    let mut lines = vec![
        format!("registry id {}\ngroup key {group_key}", summary.registry_id),
        format!(
            "epoch {}: {} operators, quorum {}",
            summary.epoch,
            summary.members.len(),
            summary.quorum
        ),
    ];
    lines.extend(
        summary
            .members
            .iter()
            .map(|member| format!("  {}", format_identity(member))),
    );
    lines.extend(
        summary
            .incoming
            .iter()
            .map(|operator| format!("  incoming {}", format_identity(operator))),
    );
    if !summary.leaving.is_empty() {
        lines.push(format!(
            "operators that leave at a switch: {}",
            format_ids(&summary.leaving)
        ));
    }
    if !summary.operators_without_share.is_empty() {
        lines.push(format!(
            "operators without a share: {}",
            format_ids(&summary.operators_without_share)
        ));
    }
    lines.extend(summary.ceremony.as_ref().map(format_ceremony));
    lines.extend(format_waits(
        summary.ceremony.as_ref(),
        summary.recovery_due_ms,
    ));
    lines.extend(
        summary
            .proposals
            .iter()
            .map(|listed| format_proposal(listed, summary.quorum)),
    );
    lines.extend(summary.omitted_proposals.iter().map(|omitted| {
        format!(
            "proposal {}: omitted for its size, see `--proposal`\n  proposed by {}, approved by {}",
            omitted.id,
            omitted.proposer,
            format_ids(&omitted.approvers)
        )
    }));
    lines.join("\n")
}
