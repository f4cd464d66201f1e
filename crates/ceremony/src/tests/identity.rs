//! Entries in the registry that are not the operator's own, and the end of an identity.

use std::sync::Arc;

use vidalia_crypto::EntropySource;
use vidalia_dealing::DecryptionKey;
use vidalia_governance::{Change, Proposal};
use vidalia_storage::MemoryFileSystem;
use vidalia_types::{OperatorId, ProtocolVersion};

use super::cluster::{Cluster, create_secrets, read_key_file};
use crate::{Ceremony, CeremonyError, OperatorSecrets};

/// Starts operator 4, and has a quorum approve it with an encryption key that its proposer chose.
fn approve_replaced_key(cluster: &mut Cluster) -> MemoryFileSystem {
    let (directory, mut identity) = create_secrets(4, &mut cluster.rng);
    let signatures = vec![OperatorSecrets::load(&directory).unwrap().sign_identity()];
    identity.encryption_key =
        DecryptionKey::generate(&mut cluster.rng).get_encryption_key(identity.id);
    cluster.start_operator(4, directory.clone());
    let change = Change::Membership {
        added: vec![identity],
        removed: vec![OperatorId(3)],
    };
    let (expires_at_ms, roster_id) = (
        cluster.get_now().unix_ms + 1_000,
        cluster.chain.governance.compute_roster_id(),
    );
    cluster
        .chain
        .approve_proposal(Proposal::new(change, expires_at_ms, roster_id, signatures))
        .unwrap();
    directory
}

#[test]
fn deal_nothing_to_encryption_key_that_proposer_chose() {
    let mut cluster = Cluster::create_keyed(0, 4);
    cluster.submissions.clear();
    approve_replaced_key(&mut cluster);
    cluster.stop_operator(0);
    cluster.run_steps(200);
    assert!(cluster.submissions.is_empty());
    assert!(cluster.can_sign(&[1, 2, 3]));
}

#[test]
fn stop_newcomer_whose_entry_has_another_key_and_keep_its_secrets() {
    let mut cluster = Cluster::with_version(0, 4, ProtocolVersion::V1);
    cluster.run_until_epoch(1);
    let directory = approve_replaced_key(&mut cluster);
    let expected = read_key_file(&directory);
    cluster.run_steps(10);
    assert!(cluster.operators[&4].ceremony.is_none());
    assert!(cluster.submissions.iter().all(|(signer, ..)| *signer != 4));
    assert!(read_key_file(&directory) == expected);
}

#[test]
fn refuse_genesis_with_another_encryption_key() {
    let mut cluster = Cluster::new(0, 4);
    let mut genesis = (*cluster.genesis).clone();
    genesis.operators[0].encryption_key =
        DecryptionKey::generate(&mut cluster.rng).get_encryption_key(OperatorId(0));
    let directory = Arc::new(cluster.operators[&0].directory.clone());
    let result = Ceremony::open(
        Arc::new(genesis),
        OperatorId(0),
        directory,
        EntropySource::System,
    );
    assert!(matches!(result, Err(CeremonyError::ForeignEntry { .. })));
}

#[test]
fn erase_vote_key_after_retirement_but_not_before() {
    let mut cluster = Cluster::create_keyed(0, 4);
    let list_vote_key_holders = |cluster: &Cluster| {
        Vec::from_iter((0..5).filter(|id| {
            let secrets = OperatorSecrets::load(&cluster.operators[id].directory).unwrap();
            secrets.vote_key.get_public_key() == secrets.identity.vote_key
        }))
    };
    cluster.replace_operators(&[4], &[0]);
    cluster.run_until_epoch(2);
    assert_eq!(list_vote_key_holders(&cluster), [0, 1, 2, 3, 4]);
    cluster.run_steps(2);
    cluster.restart_operator(0);
    cluster.run_steps(2);
    assert_eq!(list_vote_key_holders(&cluster), [1, 2, 3, 4]);
    assert!(cluster.operators[&0].ceremony.is_some());
}

#[test]
fn erase_nothing_because_of_the_state_of_another_registry() {
    let mut own = Cluster::create_keyed(0, 7);
    let mut other = Cluster::create_keyed(1, 4);
    for (added, removed) in [(&[4][..], &[][..]), (&[], &[4])] {
        other.replace_operators(added, removed);
        other.chain.block.timestamp_ms += 1_000;
    }
    // The other registry has retired the id 4, and has never used the id 5.
    for id in [4, 5] {
        own.stop_operator(id);
        let directory = own.operators[&id].directory.clone();
        let expected = read_key_file(&directory);
        other.start_operator(id, directory.clone());
        other.run_steps(5);
        assert!(read_key_file(&directory) == expected, "operator {id}");
    }
}
