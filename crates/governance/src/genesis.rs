//! Validation of the founding document.

use vidalia_crypto::is_valid_account_key;
use vidalia_types::{
    Genesis, ParameterError, Parameters, SiteDefinition, TestState, UnsupportedVersion,
    limits::MAX_TERMS_BYTES,
};

use crate::{
    GovernanceError, IdentityError,
    identity::check_text,
    parameters::{check_range, check_rules},
    roster::Roster,
};

/// A genesis from which no registry can start.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum GenesisError {
    #[error("invalid format_version: {0}")]
    FormatVersion(#[from] UnsupportedVersion),
    #[error(transparent)]
    Parameter(#[from] ParameterError),
    #[error("operators must be sorted by id")]
    UnsortedOperators,
    #[error("sites must be empty if test_state is set")]
    SitesWithTestState,
    #[error("warehouse_key of site {0:?} is not a valid key")]
    WarehouseKey(String),
    #[error("recovery_key of site {0:?} is not a valid key, or is its warehouse_key")]
    RecoveryKey(String),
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

fn check_sites(sites: &[SiteDefinition], parameters: &Parameters) -> Result<(), GenesisError> {
    let (mut receipt_quota, mut account_quota) = (0_u64, 0_u64);
    for site in sites {
        check_text("site name", &site.name)?;
        if !is_valid_account_key(&site.warehouse_key) {
            return Err(GenesisError::WarehouseKey(site.name.clone()));
        }
        if (site.recovery_key)
            .is_some_and(|key| !is_valid_account_key(&key) || key == site.warehouse_key)
        {
            return Err(GenesisError::RecoveryKey(site.name.clone()));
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
    )?;
    Ok(())
}

fn check_test_state(state: &TestState, parameters: &Parameters) -> Result<(), ParameterError> {
    check_range(
        "receipt_count",
        state.receipt_count,
        0,
        parameters.receipt_capacity,
    )?;
    if let Some(count) = state.active_receipt_count {
        check_range("active_receipt_count", count, 10, state.receipt_count)?;
    }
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
