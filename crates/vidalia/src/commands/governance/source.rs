//! The node from which a governance command reads the state. The command trusts it.

use std::{path::PathBuf, time::Duration};

use anyhow::{Result, ensure};
use tokio::time::{Instant, sleep};
use vidalia_cli::{
    failure::{UnavailableError, UsageError},
    probe::Probe,
};
use vidalia_client::Client;
use vidalia_governance::{GovernanceSummary, ProposalSummary};
use vidalia_node::config::Config;
use vidalia_system::{files::read_json, shutdown::listen_for_shutdown};
use vidalia_types::{
    FileVersion, Genesis, Hash, Height,
    api::{RegistryFile, RegistryOperator, StatusResponse},
};

use super::addresses::is_same_url;
use crate::commands::status::build_local_url;

use crate::commands::request_proof_file::RequestProofFile;

/// Longest wait for the node to execute a block that the other operators have acknowledged.
const EXECUTION_TIMEOUT: Duration = Duration::from_secs(10);
const POLL_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Debug, clap::Args)]
pub struct SourceArguments {
    /// The configuration file of your operator
    #[arg(long, value_name = "FILE", required_unless_present = "url")]
    config: Option<PathBuf>,
    /// API of a node that you trust [default: that of --config]
    #[arg(long)]
    url: Option<String>,
}

pub struct Source {
    pub probe: Probe,
    pub url: String,
    config: Option<Config>,
    /// The proposal that no summary may omit.
    proposal: Option<Hash>,
    pub proof_file: RequestProofFile,
}

impl SourceArguments {
    pub fn open_source(self) -> Result<Source> {
        let config = self.config.as_deref().map(Config::load_file).transpose()?;
        let local_url = config
            .as_ref()
            .map(|config| build_local_url(config.api.listen_address));
        let url = self
            .url
            .or(local_url)
            .expect("clap requires --config or --url");
        Ok(Source {
            probe: Probe::new()?,
            url,
            config,
            proposal: None,
            proof_file: RequestProofFile::default(),
        })
    }
}

impl Source {
    pub fn with_proposal(self, proposal: Option<Hash>) -> Self {
        Self { proposal, ..self }
    }

    pub fn get_config(&self) -> Result<&Config, UsageError> {
        self.config
            .as_ref()
            .ok_or_else(|| UsageError("--config is required to sign as an operator".to_owned()))
    }

    pub async fn fetch_summary(&self) -> Result<GovernanceSummary> {
        let query = self.proposal.map(|id| format!("?proposal={id}"));
        let path = format!("/v1/governance{}", query.unwrap_or_default());
        let summary: GovernanceSummary = self.probe.fetch_json(&self.url, &path).await?;
        let pinned_key = self
            .config
            .as_ref()
            .and_then(|config| config.group_public_key);
        if let (Some(expected), Some(actual)) = (pinned_key, summary.group_key) {
            ensure!(
                expected == actual,
                "expected group key {expected}, but {} reports {actual}",
                self.url
            );
        }
        // A newcomer may not have copied the genesis yet.
        if let Some(config) = &self.config
            && config.genesis_file.exists()
        {
            let expected = read_json::<Genesis>(&config.genesis_file)?.compute_registry_id();
            ensure!(
                expected == summary.registry_id,
                "expected registry {expected}, but {} reports {}",
                self.url,
                summary.registry_id
            );
        }
        Ok(summary)
    }

    /// Returns the state once the node has executed the block at `height`.
    pub async fn fetch_summary_after(&self, height: Height) -> Result<GovernanceSummary> {
        let status = poll_node(async || {
            let status: StatusResponse = self.probe.fetch_json(&self.url, "/v1/status").await?;
            Ok((status.height >= height).then_some(status))
        });
        let message = format!(
            "the request executed at height {height}, which {} has not reached",
            self.url
        );
        let summary = async {
            status.await?.ok_or(UnavailableError(message.clone()))?;
            self.fetch_summary().await
        };
        // The submission has replaced the default handlers of these signals.
        tokio::select! {
            result = summary => result,
            () = listen_for_shutdown()? => Err(UnavailableError(format!("interrupted; {message}")).into()),
        }
    }

    /// Returns the state and the proposal `id`, which another node may have listed first.
    pub async fn fetch_proposal(&self, id: Hash) -> Result<(GovernanceSummary, ProposalSummary)> {
        let found = poll_node(async || {
            let summary = self.fetch_summary().await?;
            let listed = summary
                .proposals
                .iter()
                .find(|listed| listed.proposal.compute_id() == id)
                .cloned();
            Ok(listed.map(|listed| (summary, listed)))
        });
        Ok(found
            .await?
            .ok_or_else(|| UsageError(format!("no proposal has id {id}; it may have expired")))?)
    }
}

/// Repeats `fetch_value` until it returns a value, for at most `EXECUTION_TIMEOUT`.
pub async fn poll_node<T>(fetch_value: impl AsyncFn() -> Result<Option<T>>) -> Result<Option<T>> {
    let deadline = Instant::now() + EXECUTION_TIMEOUT;
    loop {
        let value = fetch_value().await?;
        if value.is_some() || Instant::now() >= deadline {
            return Ok(value);
        }
        sleep(POLL_INTERVAL).await;
    }
}

/// Returns what a client needs to reach the committee of `summary`.
pub fn build_registry_file(summary: &GovernanceSummary) -> Result<RegistryFile, UnavailableError> {
    let operators = summary.members.iter().map(|member| RegistryOperator {
        api_url: member.api_url.clone(),
        id: Some(member.id),
        ..RegistryOperator::default()
    });
    Ok(RegistryFile {
        format_version: FileVersion,
        group_public_key: summary
            .group_key
            .ok_or_else(|| UnavailableError("key generation has not finished".to_owned()))?,
        registry_id: Some(summary.registry_id),
        operators: operators.collect(),
        mirrors: Vec::new(),
    })
}

/// Returns a client that submits requests to the committee of `summary`. It omits a repeated URL,
/// so that a proposal can still correct one; an acknowledgment needs no agreement.
pub fn create_submission_client(summary: &GovernanceSummary) -> Result<Client> {
    let mut registry = build_registry_file(summary)?;
    for operator in std::mem::take(&mut registry.operators) {
        let is_repeated = |other: &RegistryOperator| is_same_url(&other.api_url, &operator.api_url);
        if !registry.operators.iter().any(is_repeated) {
            registry.operators.push(operator);
        }
    }
    Ok(Client::from_registry(&registry)?)
}
