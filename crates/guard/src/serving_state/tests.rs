use super::{Capability::*, *};

const PERIOD: Period = Period(1_000);

fn build_conditions(restrictions: &[Restriction], block_timestamp_ms: u64) -> ServingConditions {
    ServingConditions::Running {
        restrictions: restrictions.to_vec(),
        block_timestamp_ms,
        min_period: PERIOD,
    }
}

#[test]
fn expire_conditions_that_the_core_does_not_renew() {
    let end_ms = PERIOD.get_end_ms();
    let conditions = build_conditions(&[], end_ms);
    let state = conditions.evaluate_state(Some(PERIOD), end_ms + 5_000);
    assert_eq!(state.get_restrictions(), []);
    let state = conditions.evaluate_state(Some(PERIOD), end_ms + 5_001);
    for capability in [ReadState, ProveLatest, AdmitClients, PassHealthCheck] {
        assert_eq!(
            state.check_capability(capability),
            Err(Restriction::NoRecentBlock)
        );
    }
    for capability in [Vote, Sign, ReadGovernance, ReadLatestCheckpoint] {
        assert_eq!(state.check_capability(capability), Ok(()));
    }
}

#[test]
fn fail_health_checks_but_keep_governance_while_only_signing_is_late() {
    let now_ms = PERIOD.get_end_ms() + 5_001;
    let state = build_conditions(&[], now_ms).evaluate_state(Some(PERIOD), now_ms);
    assert_eq!(state.check_signing(), Err(Restriction::CheckpointOverdue));
    assert!(!state.has_capability(ProveLatest));
    for capability in [
        Vote,
        Sign,
        Maintain,
        ReportReady,
        AdmitGovernance,
        ReadState,
    ] {
        assert_eq!(state.check_capability(capability), Ok(()));
    }
}

#[test]
fn withhold_checkpoint_from_before_the_recovery() {
    let now_ms = PERIOD.get_end_ms();
    let state = build_conditions(&[], now_ms).evaluate_state(Some(Period(PERIOD.0 - 1)), now_ms);
    for capability in [ReadLatestCheckpoint, ProveLatest, PassHealthCheck] {
        assert_eq!(
            state.check_capability(capability),
            Err(Restriction::AwaitingCheckpoint)
        );
    }
}

#[test]
fn fail_health_checks_after_a_future_period_is_signed() {
    let state = ServingState::from_latest_period(Some(PERIOD), PERIOD.get_end_ms() - 5_001);
    assert_eq!(state.check_signing(), Err(Restriction::CheckpointInFuture));
}

#[test]
fn name_latest_checkpoint_in_a_halt_below_the_signed_block() {
    let end_ms = PERIOD.get_end_ms();
    let conditions = build_conditions(&[Restriction::BehindSignedBlock], end_ms);
    let state = conditions.evaluate_state(Some(PERIOD), end_ms + 60_000);
    assert!(state.has_capability(ReadLatestCheckpoint) && state.has_capability(ReadGovernance));
    assert!(!state.has_capability(Sign) && !state.has_capability(ReadState));
}

#[test]
fn only_read_the_log_without_old_terms() {
    let end_ms = PERIOD.get_end_ms();
    let state = build_conditions(&[Restriction::TermsIncomplete], end_ms)
        .evaluate_state(Some(PERIOD), end_ms);
    assert_eq!(state.check_capability(ReadHistory), Ok(()));
    for capability in [
        Vote,
        Sign,
        RecordBlock,
        Maintain,
        ReportReady,
        AdmitClients,
        ReadState,
        ProveLatest,
        PassHealthCheck,
    ] {
        assert!(!state.has_capability(capability), "{capability:?}");
    }
}

#[test]
fn fail_health_check_in_each_state_that_counts_as_faulty() {
    use Restriction::*;
    let end_ms = PERIOD.get_end_ms();
    let check_health = |restrictions: &[_]| {
        (build_conditions(restrictions, end_ms).evaluate_state(Some(PERIOD), end_ms)).check_health()
    };
    let newcomer = [NotMember, NoShare];
    assert_eq!(check_health(&[]).and(check_health(&newcomer)), Ok(()));
    assert_eq!(check_health(&[NoShare]), Err(NoShare));
    for fault in [
        WitnessMissing,
        WitnessPending,
        VoteLogUnconfirmed,
        BehindSignedBlock,
        Syncing,
        TermsIncomplete,
        RestartPending,
        NoNextShare,
    ] {
        assert_eq!(check_health(&[fault]), Err(fault));
        assert_eq!(check_health(&[NotMember, NoShare, fault]), Err(fault));
    }
}
