//! The fault `replace`, through the governance operations that real operators use.

use std::time::Duration;

use anyhow::{Result, ensure};
use vidalia_ceremony::OperatorSecrets;
use vidalia_cli::founding::IDENTITY_FILE;
use vidalia_client::{Client, SignedRequest, SubmitError, get_unix_ms};
use vidalia_devnet::ClusterLayout;
use vidalia_governance::{Change, GovernanceOperation, GovernanceSummary, Proposal};
use vidalia_storage::DiskFileSystem;
use vidalia_types::{BlsPublicKey, OperatorId, OperatorIdentity, Outcome, get_quorum};

use crate::load::MAX_LIFETIME_MS;

const PROPOSAL_LIFETIME_MS: u64 = 3_600_000;
const POLL_INTERVAL: Duration = Duration::from_millis(500);

/// Puts `group_key` and the identity of every operator that joined after genesis into the
/// configuration of each of `newcomers`.
pub fn introduce_committee(
    layout: &ClusterLayout,
    newcomers: &[OperatorIdentity],
    group_key: BlsPublicKey,
) -> Result<()> {
    let operators = layout.list_operators()?;
    let later_operators = &operators[layout.get_genesis().operators.len()..];
    for OperatorIdentity { id: operator, .. } in newcomers {
        let mut config = layout.load_config(*operator)?;
        config.group_public_key = Some(group_key);
        config.peers.identity_files = (later_operators.iter().filter(|other| *other != operator))
            .map(|other| layout.get_operator_directory(*other).join(IDENTITY_FILE))
            .collect();
        config.save_file(&layout.get_config_file(*operator))?;
    }
    Ok(())
}

fn load_secrets(layout: &ClusterLayout, operator: OperatorId) -> Result<OperatorSecrets> {
    let directory = DiskFileSystem::open_private(&layout.load_config(operator)?.secrets_directory)?;
    Ok(OperatorSecrets::load(&directory)?)
}

/// Has each of `approvers` approve a proposal of `change`.
pub async fn approve_change(
    client: &Client,
    layout: &ClusterLayout,
    approvers: &[OperatorId],
    change: Change,
) -> Result<()> {
    let mut signatures = Vec::new();
    if let Change::Membership { added, .. } = &change {
        for identity in added {
            signatures.push(load_secrets(layout, identity.id)?.sign_identity());
        }
    }
    let get_roster_id = |summary: GovernanceSummary| summary.roster_id;
    let operation = GovernanceOperation::Propose(Proposal::new(
        change,
        get_unix_ms() + PROPOSAL_LIFETIME_MS,
        client
            .fetch_agreed_json("/v1/governance", get_roster_id)
            .await?,
        signatures,
    ));
    let registry_id = client.get_registry_id().await?;
    let mut requests = Vec::new();
    for member in approvers {
        let key = load_secrets(layout, *member)?.identity_key;
        let body = operation.build_request_body(*member, get_unix_ms() + MAX_LIFETIME_MS);
        requests.push(SignedRequest::sign_body(&registry_id, &key, &body));
    }
    let results = client.submit_batch(&requests).await.into_iter();
    for acknowledgment in results.collect::<Result<Vec<_>, SubmitError>>()? {
        let outcome = acknowledgment.result.outcome;
        ensure!(
            outcome == Outcome::Committed,
            "an approval ended as {outcome:?}"
        );
    }
    Ok(())
}

/// Has a quorum of `members` approve the replacement of `removed` by `added`, and waits until the
/// new committee has taken over.
pub async fn replace_members(
    client: Client,
    layout: ClusterLayout,
    members: Vec<OperatorId>,
    added: Vec<OperatorIdentity>,
    removed: Vec<OperatorId>,
) -> Result<()> {
    let new_member = added[0].id;
    let approvers = &members[..get_quorum(members.len())];
    approve_change(
        &client,
        &layout,
        approvers,
        Change::Membership { added, removed },
    )
    .await?;
    let has_switched =
        |summary: GovernanceSummary| summary.members.iter().any(|member| member.id == new_member);
    // One operator's answer is cheap; only a positive one needs agreement.
    while !(client
        .fetch_unverified_json("/v1/governance")
        .await
        .is_ok_and(has_switched)
        && client
            .fetch_agreed_json("/v1/governance", has_switched)
            .await
            == Ok(true))
    {
        tokio::time::sleep(POLL_INTERVAL).await;
    }
    Ok(())
}
