//! The secrets files and erasure.

use std::{os::unix::fs::PermissionsExt, sync::Arc, thread};

use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use vidalia_crypto::EntropySource;
use vidalia_dealing::{create_dealing, verify_dealing};
use vidalia_governance::Change;
use vidalia_storage::{DiskFileSystem, FileSystem, MemoryFileSystem};
use vidalia_types::OperatorId;

use super::cluster::{Cluster, REGISTRATION_STEPS, create_secrets, read_key_file};
use crate::{
    Ceremony, CeremonyError, KEY_FILES, OperatorSecrets, build_dealing_context,
    identity_file::IDENTITY_FILE, jobs::JOB_STACK_BYTES,
};

fn is_secret_stored(cluster: &Cluster, id: u16, secret: &[u8; 32]) -> bool {
    let directory = &cluster.operators[&id].directory;
    directory.list_files().unwrap().iter().any(|name| {
        let bytes = directory
            .open_file(name)
            .unwrap()
            .unwrap()
            .read_all()
            .unwrap();
        bytes.windows(32).any(|window| window == secret)
    })
}

/// Returns the operator's current share and the key that decrypts it.
fn get_epoch_secrets(cluster: &mut Cluster, id: u16) -> [[u8; 32]; 2] {
    let ring = read_key_file(&cluster.operators[&id].directory).ring;
    let ceremony = cluster.chain.governance.get_completed_ceremony().unwrap();
    let key = ring
        .find_decryption_key(ceremony.find_encryption_key(OperatorId(id)).unwrap())
        .unwrap();
    [
        *cluster.find_share(id).unwrap().1.to_bytes(),
        *key.to_bytes(),
    ]
}

#[test]
fn erase_old_secrets_after_switch_and_after_catch_up_but_not_before() {
    let mut cluster = Cluster::create_keyed(0, 7);
    let (staying, removed, sleeping) = (0, 1, 2);
    let old_secrets =
        [staying, removed, sleeping].map(|id| (id, get_epoch_secrets(&mut cluster, id)));
    let count_stored = |cluster: &Cluster| {
        old_secrets.map(|(id, secrets)| {
            secrets
                .iter()
                .filter(|secret| is_secret_stored(cluster, id, secret))
                .count()
        })
    };
    cluster.stop_operator(sleeping);
    cluster.replace_operators(&[7], &[removed]);
    cluster.run_until_epoch(2);
    assert_eq!(count_stored(&cluster), [2, 2, 2]);
    cluster.run_steps(2);
    assert_eq!(count_stored(&cluster), [0, 0, 2]);
    assert!(
        cluster
            .get_ceremony(removed)
            .get_keys()
            .unwrap()
            .share
            .is_none()
    );
    cluster.restart_operator(sleeping);
    cluster.run_steps(2);
    assert_eq!(count_stored(&cluster), [0, 0, 0]);
}

/// Creating a dealing has the largest frames. Any excess would leave secrets on the stack.
#[test]
fn create_dealing_within_zeroized_stack() {
    let cluster = Cluster::new(0, 4);
    let ceremony = cluster.chain.governance.get_running_ceremony().unwrap();
    let context = build_dealing_context(cluster.genesis.compute_registry_id(), ceremony).unwrap();
    let (dealer, mut rng) = (OperatorId(0), cluster.rng);
    let dealing = thread::scope(|scope| {
        let builder = thread::Builder::new().stack_size(JOB_STACK_BYTES);
        let job = builder.spawn_scoped(scope, || create_dealing(&context, dealer, None, &mut rng));
        job.unwrap().join().unwrap()
    });
    verify_dealing(&context, dealer, &dealing, None).unwrap();
}

#[test]
fn erase_share_of_abandoned_attempt() {
    let mut cluster = Cluster::create_keyed(0, 4);
    cluster.stop_operator(3);
    cluster.chain.approve_change(Change::Refresh).unwrap();
    cluster.run_steps(REGISTRATION_STEPS + 30);
    let abandoned = cluster.chain.governance.get_running_ceremony().unwrap().id;
    let has_share = |cluster: &Cluster| {
        read_key_file(&cluster.operators[&0].directory)
            .ring
            .find_share(abandoned)
            .is_some()
    };
    assert!(has_share(&cluster));
    cluster.chain.approve_change(Change::Refresh).unwrap();
    cluster.run_steps(3);
    assert!(!has_share(&cluster));
    cluster.run_until_epoch(2);
    assert!(cluster.can_sign(&[0, 1, 2]));
}

#[test]
fn create_private_files_once_and_overwrite_replaced_key_ring() {
    let root = tempfile::tempdir().unwrap();
    let path = root.path().join("secrets");
    let directory = DiskFileSystem::open_private(&path).unwrap();
    let mut rng = ChaCha8Rng::seed_from_u64(0);
    let mut create = || {
        OperatorSecrets::create(
            &directory,
            &mut rng,
            OperatorId(3),
            "a",
            "a.invalid:1",
            "http://a.invalid",
        )
    };
    let identity = create().unwrap();
    assert!(matches!(create(), Err(CeremonyError::ExistingSecrets(_))));
    let secrets = OperatorSecrets::load(&directory).unwrap();
    assert_eq!(secrets.identity_key.get_public_key(), identity.identity_key);
    assert_eq!(secrets.vote_key.get_public_key(), identity.vote_key);
    for name in [".", IDENTITY_FILE, KEY_FILES[0], KEY_FILES[1]] {
        assert_eq!(
            path.join(name).metadata().unwrap().permissions().mode() & 0o077,
            0,
            "{name}"
        );
    }
    let replaced = KEY_FILES.map(|name| directory.open_file(name).unwrap().unwrap());
    let mut file = read_key_file(&directory);
    file.generation += 1;
    file.store_copies(&directory).unwrap();
    for file in replaced {
        assert!(file.read_all().unwrap().iter().all(|&byte| byte == 0));
    }
}

#[test]
fn refuse_missing_foreign_and_corrupt_secrets() {
    let mut cluster = Cluster::new(0, 4);
    let genesis = cluster.genesis.clone();
    let open = |directory: MemoryFileSystem| {
        Ceremony::open(
            genesis.clone(),
            OperatorId(0),
            Arc::new(directory),
            EntropySource::System,
        )
        .err()
    };
    assert!(matches!(
        open(MemoryFileSystem::new()),
        Some(CeremonyError::MissingSecrets(_))
    ));
    assert!(matches!(
        open(cluster.operators[&1].directory.clone()),
        Some(CeremonyError::WrongOperator { .. })
    ));
    assert!(matches!(
        open(create_secrets(0, &mut cluster.rng).0),
        Some(CeremonyError::ForeignEntry { .. })
    ));
    let original = &cluster.operators[&0].directory;
    let identity_file = original.open_file(IDENTITY_FILE).unwrap().unwrap();
    for bit_index in 0..8 * identity_file.get_length().unwrap() {
        let directory = original.copy_files();
        directory.flip_bit(IDENTITY_FILE, bit_index);
        assert!(
            matches!(open(directory), Some(CeremonyError::Storage(_))),
            "bit {bit_index}"
        );
    }
}

#[test]
fn keep_each_key_whose_registration_can_still_commit() {
    let mut cluster = Cluster::create_keyed(0, 4);
    cluster.run_steps(10);
    cluster.submissions.clear();
    cluster.filter = Box::new(|_, id, operation| (id != 0).then_some(operation));
    for _ in 0..20 {
        cluster.chain.approve_change(Change::Refresh).unwrap();
        cluster.run_steps(12);
    }
    let read_ring = |cluster: &Cluster| read_key_file(&cluster.operators[&0].directory).ring;
    let (ring, mut key_count) = (read_ring(&cluster), 0);
    for submission in &cluster.submissions {
        if let (0, _, vidalia_governance::GovernanceOperation::RegisterKey { key, .. }) = submission
        {
            assert!(ring.has_decryption_key(key), "key {key_count} is erased");
            key_count += 1;
        }
    }
    assert!(key_count >= 20);
    cluster.filter = Box::new(|_, _, operation| Some(operation));
    cluster.chain.approve_change(Change::Refresh).unwrap();
    cluster.run_steps(12);
    assert_eq!(read_ring(&cluster).count_secrets(), 12);
}
