//! Valid parameters, and their change by proposal. A change applies from the next epoch.

use vidalia_types::{
    ParameterError, ParameterOverride, Parameters, ProtocolVersion, Rules, limits::PERIOD_MS,
};

/// Returns `scheduled` with `change`, if that may follow the `current` rules.
///
/// A capacity only grows, so that it covers the sites' quotas. A timeout or an ordering rate that
/// is far too low would prevent its own correction, so each at most halves in one epoch.
pub(crate) fn build_next_parameters(
    current: &Rules,
    scheduled: Parameters,
    change: &ParameterOverride,
) -> Result<Parameters, ParameterError> {
    let (old, new) = (current.parameters, scheduled.apply_overrides([change])?);
    check_rules(&Rules {
        parameters: new,
        ..*current
    })?;
    for (field, actual, minimum) in [
        (
            "receipt_capacity",
            new.receipt_capacity,
            old.receipt_capacity,
        ),
        (
            "account_capacity",
            new.account_capacity.into(),
            old.account_capacity.into(),
        ),
        (
            "leader_timeout_ms",
            new.leader_timeout_ms,
            old.leader_timeout_ms / 2,
        ),
        (
            "max_requests_per_second",
            new.max_requests_per_second,
            old.max_requests_per_second / 2,
        ),
    ] {
        if actual < minimum {
            return Err(ParameterError::Decrease {
                field,
                minimum,
                actual,
            });
        }
    }
    Ok(new)
}

pub(crate) fn check_rules(rules: &Rules) -> Result<(), ParameterError> {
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

pub(crate) fn check_range(
    field: &'static str,
    actual: u64,
    minimum: u64,
    maximum: u64,
) -> Result<(), ParameterError> {
    let error = ParameterError::OutOfRange {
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
