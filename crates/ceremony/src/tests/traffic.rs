//! How much an operator computes and submits.

use vidalia_dealing::get_dealing_length;
use vidalia_governance::{
    CeremonyId, Change, GovernanceOperation,
    testing::{build_fake_sharing, sign_operation},
};
use vidalia_types::{
    Epoch, OperatorId, Period, RegistryId, get_quorum,
    limits::{MAX_OPERATORS, MAX_REQUEST_BYTES, PERIOD_MS},
};

use super::cluster::{Cluster, STEP_MS};
use crate::MAX_RECIPIENT_REQUEST_BYTES;

#[test]
fn verify_no_more_dealings_than_needed_without_faults() {
    let mut cluster = Cluster::new(0, 13);
    cluster.run_until_epoch(1);
    // 9 dealings need 4 approvals each besides the dealer's; verifying all would take 13 * 12.
    assert_eq!(cluster.job_counts["verify_dealing"], 9 * 4);
}

#[test]
fn spread_jobs_of_resharing_over_time() {
    let mut cluster = Cluster::create_keyed(0, 13);
    cluster.chain.approve_change(Change::Refresh).unwrap();
    cluster.job_counts.clear();
    cluster.run_until(|cluster| {
        let job_counts = std::mem::take(&mut cluster.job_counts);
        for name in ["create_dealing", "decrypt_share"] {
            assert!(job_counts.get(name) <= Some(&1), "{job_counts:?}");
        }
        let ceremony = cluster.chain.governance.get_running_ceremony();
        ceremony.is_some_and(|ceremony| ceremony.agreement.is_some())
    });
    // The agreement of 9 members starts the deadline, and the other 4 start together.
    cluster.run_step();
    assert_eq!(cluster.job_counts["decrypt_share"], 4);
    cluster.run_until_epoch(2);
}

#[test]
fn resubmit_same_dealing_at_growing_intervals() {
    let mut cluster = Cluster::new(0, 4);
    cluster.filter = Box::new(|_, _, _| None);
    cluster.run_steps(600);
    let submissions: Vec<_> = cluster
        .submissions
        .iter()
        .filter(|(signer, ..)| *signer == 0)
        .collect();
    let intervals_ms: Vec<_> = submissions
        .windows(2)
        .map(|pair| pair[1].1 - pair[0].1)
        .collect();
    assert!(
        intervals_ms.is_sorted() && intervals_ms[0] > 2_000 && intervals_ms[2] > 8_000,
        "{intervals_ms:?}"
    );
    assert!(
        submissions
            .iter()
            .all(|(.., operation)| *operation == submissions[0].2)
    );
    assert_eq!(cluster.job_counts["create_dealing"], 4);
}

#[test]
fn only_check_secrets_between_ceremonies_even_after_restart() {
    let mut cluster = Cluster::create_keyed(0, 4);
    cluster.submissions.clear();
    cluster.job_counts.clear();
    cluster.restart_operator(0);
    cluster.run_steps(200);
    assert!(cluster.submissions.is_empty());
    assert!(cluster.job_counts.into_keys().eq(["check_secrets"]));
}

#[test]
fn reseed_leaders_with_one_request_although_first_leader_is_absent() {
    let mut cluster = Cluster::create_keyed(0, 4);
    let term_periods = cluster.genesis.parameters.leader_term_periods;
    let now_ms = cluster.get_now().unix_ms;
    let period = Period((now_ms / PERIOD_MS / term_periods + 1) * term_periods);
    cluster
        .chain
        .advance_block(period.get_end_ms() + STEP_MS - now_ms);
    let checkpoints = [period, period.get_next()]
        .map(|period| cluster.sign_checkpoint(period, &[0, 1, 2]).unwrap());
    let now = cluster.get_now();
    for id in 0..4 {
        for checkpoint in &checkpoints {
            cluster.get_ceremony(id).handle_checkpoint(now, checkpoint);
        }
    }
    let order = cluster.chain.governance.get_leader_schedule().order.clone();
    cluster.stop_operator(order[0].0);
    cluster.submissions.clear();
    cluster.run_steps(100);
    let [(signer, _, operation)] = &cluster.submissions[..] else {
        panic!("expected one submission, got {:?}", cluster.submissions);
    };
    assert_eq!(
        (*signer, operation),
        (
            order[1].0,
            &GovernanceOperation::ReseedLeaders(checkpoints[0])
        )
    );
    assert!(!cluster.chain.governance.is_reseed_period(period));
}

#[test]
fn fit_requests_of_largest_committee_in_their_limits() {
    let ceremony = CeremonyId {
        epoch: Epoch(1),
        attempt: 0,
    };
    let sharing = build_fake_sharing(MAX_OPERATORS);
    let dealing = vec![0; get_dealing_length(MAX_OPERATORS, get_quorum(MAX_OPERATORS))];
    for (operation, limit) in [
        (
            GovernanceOperation::ReportReady { ceremony, sharing },
            MAX_RECIPIENT_REQUEST_BYTES,
        ),
        (
            GovernanceOperation::Deal { ceremony, dealing },
            MAX_REQUEST_BYTES,
        ),
    ] {
        let length = sign_operation(&RegistryId::default(), OperatorId(0), &operation, 0).len();
        assert!(length <= limit, "{length} > {limit}");
    }
}

#[test]
fn withhold_only_the_report_until_operator_can_report() {
    let mut cluster = Cluster::create_keyed(0, 4);
    cluster.stop_operator(3);
    cluster.get_ceremony(0).set_can_report(false);
    cluster.chain.approve_change(Change::Refresh).unwrap();
    cluster.run_steps(200);
    let running = cluster.chain.governance.get_running_ceremony().unwrap();
    assert!(running.iterate_unready().map(|id| id.0).eq([0, 3]));
    cluster.get_ceremony(0).set_can_report(true);
    cluster.run_until_epoch(2);
}
