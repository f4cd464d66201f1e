//! A faulty dealer that makes its own public share the identity.

use std::sync::Arc;

use vidalia_crypto::{
    Bls, ShareSet, SignatureScheme, Signers, VerifyingKey,
    curve::{G1, G2},
};
use vidalia_dealing::{AcceptedDealing, byzantine::create_zero_share_dealing};
use vidalia_governance::{Change, GovernanceOperation};
use vidalia_types::{BlsSignature, CHECKPOINT_DST, OperatorId};

use super::cluster::{Cluster, REGISTRATION_STEPS, read_key_file};
use crate::build_dealing_context;

const FAULTY: OperatorId = OperatorId(0);
const MESSAGE: &[u8] = b"message";

/// Returns a cluster of 4 at the start of epoch 2, in which the share of `FAULTY` is 0.
fn create_cluster_with_zero_share() -> Cluster {
    let mut cluster = Cluster::create_keyed(0, 4);
    let (_, share) = cluster.find_share(0).unwrap();
    cluster.filter = Box::new(|_, signer, operation| match (signer, &operation) {
        (0 | 3, GovernanceOperation::Deal { ceremony, .. }) if ceremony.epoch.0 == 2 => None,
        _ => Some(operation),
    });
    cluster.chain.approve_change(Change::Refresh).unwrap();
    cluster.run_steps(REGISTRATION_STEPS + 20);
    let governance = cluster.chain.governance.clone();
    let running = governance.get_running_ceremony().unwrap();
    let others = Vec::from_iter(running.dealings.iter().map(|dealing| AcceptedDealing {
        dealer_index: dealing.dealer_index.into(),
        bytes: governance.get_dealing_bytes(dealing),
    }));
    let ring = read_key_file(&cluster.operators[&0].directory).ring;
    let key = ring
        .find_decryption_key(&running.encryption_keys[0])
        .unwrap();
    let context = build_dealing_context(cluster.genesis.compute_registry_id(), running).unwrap();
    let dealing = create_zero_share_dealing(
        &context,
        (FAULTY, 0),
        (&share, &key),
        &others,
        &mut cluster.rng,
    );
    let operation = GovernanceOperation::Deal {
        ceremony: running.id,
        dealing: dealing.unwrap(),
    };
    cluster.chain.apply_operation(FAULTY, &operation).unwrap();
    cluster.run_until_epoch(2);
    let sharing = cluster.chain.governance.get_sharing().unwrap();
    assert_eq!(sharing.public_shares[0].0, G2::default().compress());
    cluster
}

#[test]
fn sign_although_a_dealer_made_its_share_zero() {
    let mut cluster = create_cluster_with_zero_share();
    let sharing = cluster.get_ceremony(1).get_keys().unwrap().sharing.clone();
    let group_key = VerifyingKey::parse(&sharing.group_key).unwrap();
    let mut signers =
        Signers::new(Arc::new(Bls), &sharing.public_shares, 3, &mut cluster.rng).unwrap();
    for faulty_share in [G1::default(), G1::get_generator()] {
        let mut shares = ShareSet::new();
        shares.mark_overdue();
        shares.insert(0, BlsSignature(faulty_share.compress()));
        for id in 1..4 {
            let (index, share) = cluster.find_share(id).unwrap();
            shares.insert(index, Bls.sign(&share, CHECKPOINT_DST, MESSAGE));
            let signature =
                shares.try_interpolate(&mut signers, &group_key, CHECKPOINT_DST, MESSAGE);
            assert_eq!(signature.is_some(), id == 3);
        }
    }
}

#[test]
fn reshare_for_operator_whose_share_is_zero() {
    let mut cluster = create_cluster_with_zero_share();
    cluster.run_until_epoch(3);
    assert!(cluster.can_sign(&[0, 1, 2]));
}
