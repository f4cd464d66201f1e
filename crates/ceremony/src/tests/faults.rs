//! Whole ceremonies with absent operators, bad dealers, lost requests and kills.

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use vidalia_crypto::BlsSecretKey;
use vidalia_dealing::create_dealing;
use vidalia_governance::{Change, GovernanceOperation};
use vidalia_types::{OperatorId, Period};

use super::cluster::{Cluster, REGISTRATION_STEPS, STEP_MS};
use crate::build_dealing_context;

#[test]
fn sign_equally_after_every_operator_is_replaced() {
    let mut cluster = Cluster::new(0, 4);
    cluster.run_until_epoch(1);
    let original = cluster.sign_checkpoint(Period(7), &[0, 1, 2]).unwrap();
    assert_eq!(
        cluster.sign_checkpoint(Period(7), &[3, 1, 0]),
        Some(original)
    );
    assert!(!cluster.can_sign(&[0, 1]));

    cluster.replace_operators(&[4, 5, 6, 7, 8], &[0, 1]);
    cluster.run_until_epoch(2);
    assert_eq!(
        cluster.sign_checkpoint(Period(7), &[2, 4, 5, 6, 8]),
        Some(original)
    );
    assert!(!cluster.can_sign(&[2, 4, 5, 6]));

    cluster.run_steps(10);
    cluster.replace_operators(&[], &[2, 3, 4]);
    cluster.run_until_epoch(3);
    assert_eq!(
        cluster.sign_checkpoint(Period(7), &[5, 7, 8]),
        Some(original)
    );
}

#[test]
fn generate_key_in_committees_that_tolerate_no_fault() {
    for operator_count in 1..=3 {
        let mut cluster = Cluster::create_keyed(0, operator_count);
        cluster.chain.approve_change(Change::Refresh).unwrap();
        cluster.run_until_epoch(2);
        assert!(cluster.can_sign(&Vec::from_iter(0..operator_count)));
    }
}

#[test]
fn refuse_to_combine_shares_of_different_epochs() {
    let mut cluster = Cluster::create_keyed(0, 4);
    let old_share = cluster.find_share(0).unwrap();
    cluster.chain.approve_change(Change::Refresh).unwrap();
    cluster.run_until_epoch(2);
    let shares = [
        old_share,
        cluster.find_share(1).unwrap(),
        cluster.find_share(2).unwrap(),
    ];
    assert_eq!(cluster.combine_shares(Period(0), &shares), None);
    assert!(cluster.can_sign(&[0, 1, 2]));
}

#[test]
fn generate_and_reshare_with_f_operators_absent() {
    let mut cluster = Cluster::new(0, 7);
    let start_ms = cluster.get_now().unix_ms;
    cluster.stop_operator(0);
    cluster.stop_operator(3);
    cluster.run_until_epoch(1);
    assert!(cluster.get_now().unix_ms - start_ms < 80 * STEP_MS);
    cluster.chain.approve_change(Change::Refresh).unwrap();
    cluster.run_until_epoch(2);
    assert!(cluster.can_sign(&[1, 2, 4, 5, 6]));
}

/// Dealer 0 corrupts a byte, and in the resharing deals a secret that is not its share. Dealer 1
/// replays a dealing that names another dealer. Both approve each other's dealing.
#[test]
fn exclude_bad_dealings_in_generation_and_resharing() {
    let mut cluster = Cluster::new(0, 7);
    let registry_id = cluster.genesis.compute_registry_id();
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    cluster.filter = Box::new(move |governance, signer, mut operation| {
        let Some(running) = governance.get_running_ceremony().filter(|_| signer < 2) else {
            return Some(operation);
        };
        match &mut operation {
            GovernanceOperation::Deal { dealing, .. } if signer == 0 && running.id.epoch.0 == 1 => {
                dealing[200] ^= 1
            }
            GovernanceOperation::Deal { dealing, .. } => {
                let context = build_dealing_context(registry_id, running).unwrap();
                *dealing = create_dealing(
                    &context,
                    OperatorId(0),
                    Some(&BlsSecretKey::generate(&mut rng)),
                    &mut rng,
                );
            }
            GovernanceOperation::ApproveDealings { dealings, .. } => {
                *dealings = running
                    .dealings
                    .iter()
                    .take(2)
                    .map(|dealing| (dealing.dealer, dealing.hash))
                    .collect();
            }
            GovernanceOperation::ReportReady { sharing, .. } => sharing.public_shares.reverse(),
            _ => {}
        }
        Some(operation)
    });
    for epoch in 1..=2 {
        let bad_dealers = [OperatorId(0), OperatorId(1)];
        cluster.run_until(|cluster| {
            cluster.get_ceremony(2).get_status().invalid_dealers == bad_dealers
        });
        cluster.run_until_epoch(epoch);
        let dealings = &cluster
            .chain
            .governance
            .get_completed_ceremony()
            .unwrap()
            .dealings;
        assert!(
            dealings
                .iter()
                .all(|dealing| !bad_dealers.contains(&dealing.dealer))
        );
        assert!(cluster.can_sign(&[2, 3, 4, 5, 6]));
        cluster.chain.approve_change(Change::Refresh).unwrap();
    }
}

#[test]
fn finish_although_half_of_all_requests_are_lost() {
    let mut cluster = Cluster::new(0, 4);
    let mut rng = ChaCha8Rng::seed_from_u64(0);
    cluster.filter = Box::new(move |_, _, operation| rng.random_bool(0.5).then_some(operation));
    cluster.run_until_epoch(1);
    cluster.replace_operators(&[4], &[0]);
    cluster.run_until_epoch(2);
    cluster.run_steps(5);
    assert!(cluster.can_sign(&[1, 2, 4]) && cluster.can_sign(&[1, 3, 4]));
}

/// Kills every operator after `kill_step` steps of a ceremony, for each step of the ceremony.
#[test]
fn keep_key_through_power_loss_of_all_operators_in_each_phase() {
    let mut cluster = Cluster::new(0, 4);
    for kill_step in 0..REGISTRATION_STEPS + 30 {
        let epoch = cluster.get_epoch() + 1;
        cluster.run_steps(kill_step);
        let has_switched = cluster.get_epoch() == epoch;
        assert!(
            kill_step < REGISTRATION_STEPS + 29 || has_switched,
            "the last kill must follow the switch"
        );
        for id in 0..4 {
            cluster.restart_operator(id);
        }
        cluster.run_until_epoch(epoch);
        assert!(
            cluster.can_sign(&[0, 1, 2]) && cluster.can_sign(&[1, 2, 3]),
            "kill_step {kill_step}"
        );
        cluster.run_steps(10);
        cluster.chain.approve_change(Change::Refresh).unwrap();
    }
}

/// Fails each disk operation of a resharing in turn. The operator restarts and must get its share
/// without a further resharing.
#[test]
fn keep_share_through_failure_of_each_disk_operation() {
    let mut cluster = Cluster::create_keyed(0, 4);
    let first_count = cluster.operators[&0].directory.get_operation_count();
    let run_refresh = |cluster: &mut Cluster| {
        let epoch = cluster.get_epoch() + 1;
        cluster.chain.approve_change(Change::Refresh).unwrap();
        let mut has_failed = false;
        for _ in 0..REGISTRATION_STEPS + 30 {
            cluster.run_step();
            let status = cluster.get_ceremony(0).get_status();
            if status.key_files.repair_error.is_some() {
                has_failed = true;
                cluster.restart_operator(0);
            }
        }
        assert_eq!(cluster.get_epoch(), epoch);
        assert!(cluster.can_sign(&[0, 1, 2]));
        has_failed
    };
    run_refresh(&mut cluster);
    for success_count in 0..cluster.operators[&0].directory.get_operation_count() - first_count {
        cluster.operators[&0]
            .directory
            .fail_after(Some(success_count));
        assert!(run_refresh(&mut cluster), "success_count {success_count}");
    }
}

#[test]
fn publish_no_key_and_no_report_before_its_secret_is_durable() {
    let mut cluster = Cluster::new(0, 4);
    cluster.operators[&0].directory.fail_after(Some(0));
    cluster.run_until_epoch(1);
    cluster.operators[&1].directory.fail_after(Some(0));
    cluster.run_steps(10);
    for (signer, _, operation) in &cluster.submissions {
        assert!(!matches!(
            (signer, operation),
            (0, GovernanceOperation::ReportReady { .. })
                | (1, GovernanceOperation::RegisterKey { .. })
        ));
    }
    assert!(
        !cluster
            .chain
            .governance
            .is_registered_key_used(OperatorId(2))
    );
}
