//! Validation of the founding document.

use vidalia_crypto::is_valid_account_key;
use vidalia_types::{
    Genesis, Parameters, ProtocolVersion, Rules, SiteDefinition, TestState, UnsupportedVersion,
    limits::{MAX_TERMS_BYTES, PERIOD_MS},
};

use crate::{GovernanceError, IdentityError, identity::check_text, roster::Roster};

/// A genesis from which no registry can start.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum GenesisError {
    #[error("invalid format_version: {0}")]
    FormatVersion(#[from] UnsupportedVersion),
    #[error("{field} must be in {minimum}..={maximum}, got {actual}")]
    OutOfRange {
        field: &'static str,
        minimum: u64,
        maximum: u64,
        actual: u64,
    },
    #[error("operators must be sorted by id")]
    UnsortedOperators,
    #[error("sites must be empty if test_state is set")]
    SitesWithTestState,
    #[error("warehouse_key of site {0:?} is not a valid key")]
    WarehouseKey(String),
    #[error(transparent)]
    Text(#[from] IdentityError),
    #[error("invalid operators: {0}")]
    Operators(#[from] GovernanceError),
}

/// Checks all of `genesis`, proofs of possession included.
pub fn validate_genesis(genesis: &Genesis) -> Result<(), GenesisError> {
    build_genesis_roster(genesis).map(drop)
}

/// Validates `genesis` and returns its operators.
pub(crate) fn build_genesis_roster(genesis: &Genesis) -> Result<Roster, GenesisError> {
    genesis.get_initial_rules().version.check_support()?;
    check_text("name", &genesis.name)?;
    check_rules(&genesis.get_initial_rules())?;
    check_sites(&genesis.sites, &genesis.parameters)?;
    if let Some(test_state) = &genesis.test_state {
        if !genesis.sites.is_empty() {
            return Err(GenesisError::SitesWithTestState);
        }
        check_test_state(test_state, &genesis.parameters)?;
    }
    if genesis.operators.is_empty() {
        return Err(GovernanceError::CommitteeSize(0).into());
    }
    if !genesis.operators.is_sorted_by_key(|operator| operator.id) {
        return Err(GenesisError::UnsortedOperators);
    }
    let mut roster = Roster::default();
    roster.apply_change(&genesis.operators, &[])?;
    Ok(roster)
}

fn check_range(
    field: &'static str,
    actual: u64,
    minimum: u64,
    maximum: u64,
) -> Result<(), GenesisError> {
    let error = GenesisError::OutOfRange {
        field,
        minimum,
        maximum,
        actual,
    };
    (minimum..=maximum)
        .contains(&actual)
        .then_some(())
        .ok_or(error)
}

fn check_rules(rules: &Rules) -> Result<(), GenesisError> {
    const MAX_COUNT: u64 = u32::MAX as u64;
    const MAX_LEADER_TIMEOUT_MS: u64 = 600_000;
    let Parameters {
        round_interval_ms,
        leader_timeout_ms,
        max_requests_per_second,
        snapshot_interval_periods,
        leader_term_periods,
        refresh_interval_ms,
        switch_deadline_ms,
        receipt_capacity,
        account_capacity,
    } = rules.parameters;
    check_range("round_interval_ms", round_interval_ms, 1, PERIOD_MS)?;
    // A commit takes two rounds, so a shorter timeout replaces every healthy leader.
    let min_leader_timeout_ms = if rules.has_version(ProtocolVersion::V2) {
        2 * round_interval_ms
    } else {
        round_interval_ms + 1
    };
    check_range(
        "leader_timeout_ms",
        leader_timeout_ms,
        min_leader_timeout_ms,
        MAX_LEADER_TIMEOUT_MS,
    )?;
    check_range(
        "max_requests_per_second",
        max_requests_per_second,
        1,
        MAX_COUNT,
    )?;
    check_range(
        "snapshot_interval_periods",
        snapshot_interval_periods,
        1,
        MAX_COUNT,
    )?;
    check_range("leader_term_periods", leader_term_periods, 1, MAX_COUNT)?;
    check_range("refresh_interval_ms", refresh_interval_ms, 1, u64::MAX)?;
    check_range("switch_deadline_ms", switch_deadline_ms, 1, u64::MAX)?;
    // A receipt's `terms_index` has 32 bits.
    check_range("receipt_capacity", receipt_capacity, 1, MAX_COUNT)?;
    check_range(
        "account_capacity",
        account_capacity.into(),
        1,
        MAX_COUNT - 1,
    )
}

fn check_sites(sites: &[SiteDefinition], parameters: &Parameters) -> Result<(), GenesisError> {
    let (mut receipt_quota, mut account_quota) = (0_u64, 0_u64);
    for site in sites {
        check_text("site name", &site.name)?;
        if !is_valid_account_key(&site.warehouse_key) {
            return Err(GenesisError::WarehouseKey(site.name.clone()));
        }
        receipt_quota = receipt_quota.saturating_add(site.limits.receipt_quota);
        account_quota = account_quota.saturating_add(site.limits.account_quota.into());
    }
    check_range(
        "the sum of receipt_quota",
        receipt_quota,
        0,
        parameters.receipt_capacity,
    )?;
    check_range(
        "the sum of account_quota",
        account_quota,
        0,
        parameters.account_capacity.into(),
    )
}

fn check_test_state(state: &TestState, parameters: &Parameters) -> Result<(), GenesisError> {
    check_range(
        "receipt_count",
        state.receipt_count,
        0,
        parameters.receipt_capacity,
    )?;
    check_range(
        "account_count",
        state.account_count.into(),
        1,
        parameters.account_capacity.into(),
    )?;
    check_range(
        "terms_bytes",
        state.terms_bytes.into(),
        0,
        MAX_TERMS_BYTES as u64,
    )
}
