//! Operators that miss a ceremony, or whose secrets are lost or rolled back.

use std::sync::Arc;

use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use vidalia_dealing::byzantine::{ChunkMagnitude, create_out_of_range_dealing};
use vidalia_governance::{Change, GovernanceOperation};
use vidalia_storage::FileSystem;
use vidalia_types::{OperatorId, Period, ProtocolVersion};

use super::cluster::{Cluster, read_key_file};
use crate::{KEY_FILES, build_dealing_context};

fn refresh_sharing(cluster: &mut Cluster) {
    cluster.chain.approve_change(Change::Refresh).unwrap();
    cluster.run_until_epoch(cluster.get_epoch() + 1);
    cluster.run_steps(10);
}

/// Returns a cluster whose resharings do not wait for new keys.
fn create_version_2_cluster() -> Cluster {
    Cluster::create_keyed_with_version(0, 4, ProtocolVersion::V2)
}

fn delete_key_ring(cluster: &mut Cluster, id: u16) {
    let directory = &cluster.operators[&id].directory;
    for name in KEY_FILES {
        directory.remove_file(name).unwrap();
    }
    directory.sync_directory().unwrap();
    cluster.restart_operator(id);
}

/// Operator 0 targets operator 3 with out-of-range chunks, and afterwards withholds its share.
#[test]
fn recover_share_after_missing_ceremony_with_cheating_dealer() {
    let mut cluster = Cluster::create_keyed(0, 4);
    let registry_id = cluster.genesis.compute_registry_id();
    let (_, share) = cluster.find_share(0).unwrap();
    cluster.filter = Box::new(move |governance, signer, mut operation| {
        if let (0, GovernanceOperation::Deal { dealing, .. }) = (signer, &mut operation) {
            let context =
                build_dealing_context(registry_id, governance.get_running_ceremony()?).unwrap();
            let mut rng = ChaCha8Rng::seed_from_u64(0);
            *dealing = create_out_of_range_dealing(
                &context,
                OperatorId(0),
                Some(&share),
                &[3],
                ChunkMagnitude::Provable,
                &mut rng,
            );
        }
        Some(operation)
    });
    cluster.stop_operator(3);
    refresh_sharing(&mut cluster);
    assert!(
        cluster
            .chain
            .governance
            .get_completed_ceremony()
            .unwrap()
            .find_dealing(OperatorId(0))
            .is_some()
    );
    cluster.stop_operator(0);
    cluster.restart_operator(3);
    cluster.run_steps(2);
    assert!(cluster.can_sign(&[1, 2, 3]));
    assert_eq!(cluster.get_epoch(), 2);
}

#[test]
fn rejoin_after_sleeping_through_several_epochs() {
    let mut cluster = Cluster::create_keyed(0, 4);
    cluster.stop_operator(3);
    for _ in 0..3 {
        refresh_sharing(&mut cluster);
    }
    cluster.restart_operator(3);
    cluster.run_steps(100);
    assert!(cluster.can_sign(&[1, 2, 3]));
    assert_eq!(cluster.get_epoch(), 4);
    assert!(
        !cluster
            .chain
            .governance
            .is_registered_key_used(OperatorId(3))
    );
}

#[test]
fn reshare_once_for_operator_that_lost_its_key_ring() {
    let mut cluster = Cluster::create_keyed(0, 4);
    delete_key_ring(&mut cluster, 2);
    cluster.run_steps(2);
    assert!(!cluster.get_ceremony(2).get_status().has_share);
    cluster.run_until_epoch(2);
    assert!(cluster.can_sign(&[0, 1, 2]));
    cluster.run_steps(600);
    assert_eq!(cluster.get_epoch(), 2);
}

#[test]
fn recover_from_backup_of_previous_epoch_without_resharing() {
    let mut cluster = create_version_2_cluster();
    let backup = cluster.operators[&2].directory.copy_files();
    refresh_sharing(&mut cluster);
    cluster.start_operator(2, backup);
    cluster.run_steps(100);
    assert!(cluster.can_sign(&[0, 1, 2]));
    assert_eq!(cluster.get_epoch(), 2);
    // The backup lacks the key that the operator had registered for epoch 3.
    refresh_sharing(&mut cluster);
    assert!(cluster.can_sign(&[0, 1, 2]));
    assert_eq!(cluster.get_epoch(), 3);
}

#[test]
fn reshare_for_operator_rolled_back_across_two_resharings() {
    let mut cluster = Cluster::create_keyed(0, 4);
    let backup = cluster.operators[&2].directory.copy_files();
    refresh_sharing(&mut cluster);
    refresh_sharing(&mut cluster);
    cluster.start_operator(2, backup);
    cluster.run_until_epoch(4);
    assert!(cluster.can_sign(&[0, 1, 2]));
}

#[test]
fn restart_key_generation_if_more_than_f_recipients_lost_their_keys() {
    let mut cluster = Cluster::new(0, 4);
    delete_key_ring(&mut cluster, 0);
    delete_key_ring(&mut cluster, 1);
    cluster.run_until_epoch(1);
    assert_eq!(
        cluster
            .chain
            .governance
            .get_completed_ceremony()
            .unwrap()
            .id
            .attempt,
        1
    );
    assert!(cluster.can_sign(&[0, 1, 2]));
}

#[test]
fn erase_nothing_and_submit_nothing_while_replaying_old_states() {
    let mut cluster = Cluster::new(0, 4);
    let mut history = Vec::new();
    for epoch in 1..=3 {
        cluster.run_until(|cluster| {
            history.push(Arc::new(cluster.chain.governance.clone()));
            cluster.get_epoch() == epoch
        });
        cluster.run_steps(10);
        cluster.chain.approve_change(Change::Refresh).unwrap();
    }
    cluster.restart_operator(0);
    let now = cluster.get_now();
    for governance in history {
        let ceremony = cluster.get_ceremony(0);
        ceremony.set_governance(now, governance, false);
        assert!(ceremony.poll_actions(now).is_empty());
    }
    cluster.run_until_epoch(3);
    assert!(cluster.can_sign(&[0, 1, 2]));
}

#[test]
fn replace_stored_share_that_is_not_on_agreed_polynomial() {
    let mut cluster = Cluster::create_keyed(0, 4);
    let (_, foreign_share) = cluster.find_share(1).unwrap();
    let directory = &cluster.operators[&0].directory;
    let mut file = read_key_file(directory);
    file.generation += 1;
    file.ring.add_share(
        cluster
            .chain
            .governance
            .get_completed_ceremony()
            .unwrap()
            .id,
        &foreign_share,
    );
    file.store_copies(directory).unwrap();
    cluster.restart_operator(0);
    cluster.run_step();
    assert!(cluster.find_share(0).is_none());
    cluster.run_step();
    assert!(cluster.can_sign(&[0, 1, 2]));
}

#[test]
fn sign_with_a_quorum_of_copied_shares_after_a_resharing() {
    let mut cluster = Cluster::create_keyed(0, 4);
    let shares = [0, 1, 2].map(|id| cluster.find_share(id).unwrap());
    refresh_sharing(&mut cluster);
    assert!(cluster.combine_shares(Period(0), &shares).is_some());
}

#[test]
fn revoke_copied_decryption_key_by_a_resharing() {
    assert!(!check_copy_of_secrets(
        ProtocolVersion::NEWEST,
        refresh_sharing
    ));
    assert!(!check_copy_of_secrets(ProtocolVersion::NEWEST, |cluster| {
        delete_key_ring(cluster, 3);
        cluster.run_until_epoch(2);
    }));
}

#[test]
fn decrypt_next_share_with_copied_secrets_of_an_offline_operator() {
    let has_share = check_copy_of_secrets(ProtocolVersion::NEWEST, |cluster| {
        cluster.stop_operator(0);
        refresh_sharing(cluster);
        cluster.restart_operator(0);
        cluster.run_steps(10);
    });
    assert!(has_share);
}

/// Returns whether a copy of the secrets of operator 0 yields its share after `reshare_key`.
fn check_copy_of_secrets(version: ProtocolVersion, reshare_key: impl FnOnce(&mut Cluster)) -> bool {
    let mut cluster = Cluster::create_keyed_with_version(0, 4, version);
    let copy = cluster.operators[&0].directory.copy_files();
    reshare_key(&mut cluster);
    assert!(cluster.get_epoch() == 2 && cluster.can_sign(&[0, 1, 2]));
    let next_share = cluster.find_share(0);
    cluster.start_operator(0, copy);
    cluster.run_steps(2);
    cluster.find_share(0) == next_share
}

#[test]
fn revoke_copied_decryption_key_while_a_refresh_is_open() {
    for (approvers, expected) in [(&[0][..], false), (&[1, 2], false), (&[3], true)] {
        let has_share = check_copy_of_secrets(ProtocolVersion::V2, |cluster| {
            let operation =
                GovernanceOperation::Propose(cluster.chain.build_proposal(Change::Refresh));
            for id in approvers {
                cluster
                    .chain
                    .apply_operation(OperatorId(*id), &operation)
                    .unwrap();
            }
            cluster.run_steps(20);
            for id in (0..4).filter(|id| !approvers.contains(id)).skip(1) {
                cluster
                    .chain
                    .apply_operation(OperatorId(id), &operation)
                    .unwrap();
            }
            cluster.run_until_epoch(2);
            cluster.run_steps(10);
        });
        assert_eq!(has_share, expected, "approvers {approvers:?}");
    }
}

/// Has each of `approvers` approve `operation`, with time for a registration after each.
fn approve_in_turn(cluster: &mut Cluster, operation: &GovernanceOperation, approvers: &[u16]) {
    for id in approvers {
        (cluster.chain.apply_operation(OperatorId(*id), operation)).unwrap();
        cluster.run_steps(20);
    }
}

fn build_refresh_operation(cluster: &Cluster) -> GovernanceOperation {
    GovernanceOperation::Propose(cluster.chain.build_proposal(Change::Refresh))
}

/// Asserts that a copy of the secrets of operator 0 from before `approve_refresh` yields no share of epoch 2.
fn assert_revocation_by_refresh(mut cluster: Cluster, approve_refresh: impl FnOnce(&mut Cluster)) {
    let copy = cluster.operators[&0].directory.copy_files();
    assert_eq!(cluster.get_epoch(), 1);
    approve_refresh(&mut cluster);
    cluster.run_until_epoch(2);
    cluster.run_steps(10);
    assert!(cluster.can_sign(&[0, 1, 2, 3]));
    let next_share = cluster.find_share(0);
    cluster.start_operator(0, copy);
    cluster.run_steps(2);
    assert!(
        cluster.find_share(0) != next_share,
        "a copy of the epoch secrets yields the next share"
    );
}

#[test]
fn revoke_decryption_key_copied_after_the_own_approval() {
    let mut cluster = create_version_2_cluster();
    let operation = build_refresh_operation(&cluster);
    approve_in_turn(&mut cluster, &operation, &[0]);
    assert_revocation_by_refresh(cluster, |cluster| {
        approve_in_turn(cluster, &operation, &[1, 2])
    });
}

#[test]
fn revoke_copied_decryption_key_after_many_starts_with_an_open_proposal() {
    let mut cluster = create_version_2_cluster();
    let operation = build_refresh_operation(&cluster);
    approve_in_turn(&mut cluster, &operation, &[0]);
    for _ in 0..10 {
        cluster.restart_operator(0);
        cluster.run_steps(20);
    }
    let ring = read_key_file(&cluster.operators[&0].directory).ring;
    assert_eq!(ring.count_secrets(), 12);
    let operation = build_refresh_operation(&cluster);
    assert_revocation_by_refresh(cluster, |cluster| {
        approve_in_turn(cluster, &operation, &[0, 1, 2])
    });
}

#[test]
fn revoke_decryption_key_copied_while_a_change_waits_for_its_newcomer() {
    let mut cluster = create_version_2_cluster();
    cluster.replace_operators(&[4], &[]);
    cluster.stop_operator(4);
    cluster.run_steps(20);
    let operation = build_refresh_operation(&cluster);
    assert_revocation_by_refresh(cluster, |cluster| {
        approve_in_turn(cluster, &operation, &[0, 1, 2]);
        cluster.restart_operator(4);
    });
}

#[test]
fn register_no_replaced_key_from_a_backup() {
    let mut cluster = Cluster::create_keyed(0, 4);
    let backup = cluster.operators[&0].directory.copy_files();
    let ring = read_key_file(&backup).ring;
    let proposal = cluster.chain.build_proposal(Change::Refresh);
    let withdrawal = GovernanceOperation::Withdraw(proposal.compute_id());
    approve_in_turn(&mut cluster, &GovernanceOperation::Propose(proposal), &[0]);
    approve_in_turn(&mut cluster, &withdrawal, &[0]);
    cluster.start_operator(0, backup);
    cluster.run_steps(50);
    let key = cluster
        .chain
        .governance
        .find_registered_key(OperatorId(0))
        .unwrap();
    assert!(
        read_key_file(&cluster.operators[&0].directory)
            .ring
            .has_decryption_key(key)
    );
    assert!(!ring.has_decryption_key(key));
}

#[test]
fn replace_key_from_a_running_ceremony_after_the_switch() {
    let mut cluster = Cluster::create_keyed(0, 4);
    cluster.stop_operator(3);
    cluster.chain.approve_change(Change::Refresh).unwrap();
    cluster.run_steps(40);
    let proposal = cluster.chain.build_proposal(Change::Refresh);
    let withdrawal = GovernanceOperation::Withdraw(proposal.compute_id());
    approve_in_turn(&mut cluster, &GovernanceOperation::Propose(proposal), &[0]);
    approve_in_turn(&mut cluster, &withdrawal, &[0]);
    assert_eq!(cluster.get_epoch(), 1);
    let ring = read_key_file(&cluster.operators[&0].directory).ring;
    cluster.run_until_epoch(2);
    cluster.run_steps(30);
    let key = cluster.chain.governance.find_registered_key(OperatorId(0));
    assert!(!ring.has_decryption_key(key.unwrap()));
}

#[test]
fn revoke_copied_decryption_key_by_a_later_proposal() {
    let mut cluster = create_version_2_cluster();
    let operation = build_refresh_operation(&cluster);
    approve_in_turn(&mut cluster, &operation, &[0]);
    let operation = build_refresh_operation(&cluster);
    assert_revocation_by_refresh(cluster, |cluster| {
        approve_in_turn(cluster, &operation, &[0, 1, 2])
    });
}

#[test]
fn revoke_copied_decryption_key_by_a_scheduled_refresh() {
    assert!(!check_copy_of_secrets(ProtocolVersion::V2, |cluster| {
        let parameters = cluster.chain.governance.get_rules().parameters;
        cluster
            .chain
            .advance_block(parameters.refresh_interval_ms - 10_000);
        cluster.run_until_epoch(2);
        cluster.run_steps(10);
    }));
}
