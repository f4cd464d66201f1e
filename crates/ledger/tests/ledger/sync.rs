//! The building blocks of state sync, with lying sources.

use rand::{SeedableRng, seq::SliceRandom};
use rand_chacha::ChaCha8Rng;
use vidalia_ledger::*;
use vidalia_storage::{FileSystem, TermsStore};
use vidalia_types::*;

use crate::{fuzz::mutate_bytes, harness::*, workload::start_workload};

fn read_newest_manifest(disk: &Disk) -> Manifest {
    read_manifests(&disk.get_context()).unwrap().remove(0)
}

/// Returns an assembler for `target` that has all local chunks of `manifest`.
fn start_assembly(target: &Disk, manifest: Manifest) -> LedgerResult<SnapshotAssembler> {
    let assembler = SnapshotAssembler::open(&target.get_context(), manifest)?;
    assembler.reuse_chunks().map(|_| assembler)
}

/// Copies `chunks` from `source` to `assembler`.
fn transfer_chunks(source: &Disk, assembler: &SnapshotAssembler, chunks: &[ChunkId]) {
    let source = ChunkSource::open(&source.get_context()).unwrap();
    for id in chunks {
        let bytes = source.read_chunk(id).unwrap().unwrap();
        assert!(verify_chunk(id, &bytes));
        assembler.add_chunk(id, &bytes).unwrap();
    }
}

/// Returns an operator whose snapshot has every section and a window that has evicted blocks.
fn create_busy_operator() -> Harness {
    let (mut harness, mut workload) = start_workload(3);
    let consent = Consent {
        issues: true,
        ..Consent::default()
    };
    harness.submit_operations(3, vec![Extension::SetConsent(consent).to_operation()]);
    (workload.model.tables.system.consents).insert(AccountId(3), consent);
    for _ in 0..11 {
        harness.now_ms += 15_000;
        workload.run_block(&mut harness, 40, |_, _| {});
    }
    harness.write_snapshot();
    harness
}

#[test]
fn assemble_in_any_order_and_resume_after_a_power_loss() {
    for source in [Harness::new(40_000), create_busy_operator()] {
        let manifest = read_newest_manifest(&source.disk);
        let target = Disk {
            bulk: source.disk.copy_files().bulk,
            ..Disk::new(source.disk.genesis.clone())
        };
        let assembler = start_assembly(&target, manifest.clone()).unwrap();
        let mut chunks = assembler.get_missing_chunks();
        chunks.shuffle(&mut ChaCha8Rng::seed_from_u64(0));
        transfer_chunks(&source.disk, &assembler, &chunks[2..]);
        assert!(matches!(
            assembler.finish(),
            Err(LedgerError::IncompleteSnapshot { missing_count: 2 })
        ));
        assert_eq!(target.load_state(), None);

        let assembler = start_assembly(&target, manifest.clone()).unwrap();
        transfer_chunks(&source.disk, &assembler, &chunks[1..2]);
        target.data.lose_power(1);
        let assembler = start_assembly(&target, manifest.clone()).unwrap();
        let missing = assembler.get_missing_chunks();
        assert!(missing.iter().all(|id| chunks[..2].contains(id)));
        transfer_chunks(&source.disk, &assembler, &missing);
        assembler.finish().unwrap();
        target.data.lose_power(2);
        assert_eq!(
            target.load_state(),
            Some((manifest.summary.height, source.ledger.get_state_root()))
        );
    }
}

#[test]
fn reuse_the_unchanged_chunks_of_a_discarded_snapshot() {
    let mut source = Harness::new(70_000);
    let target = source.disk.copy_files();
    discard_snapshots(&target.get_context()).unwrap();
    source.submit_operations(0, vec![build_transfer(40_000, 0, 1)]);
    let checkpoint = source.write_snapshot();
    let assembler = start_assembly(&target, read_newest_manifest(&source.disk)).unwrap();
    let missing = assembler.get_missing_chunks();
    let changed = missing
        .iter()
        .filter(|id| id.section != Section::Governance);
    let positions: Vec<_> = changed.map(|id| (id.section, id.index)).collect();
    assert_eq!(positions, [(Section::Receipts, 1), (Section::Results, 1)]);
    transfer_chunks(&source.disk, &assembler, &missing);
    assembler.finish().unwrap();
    assert_eq!(target.load_state(), Some((Height(1), checkpoint.root)));
}

#[test]
fn refuse_every_mutated_manifest() {
    let manifest = read_newest_manifest(&create_busy_operator().disk);
    let (registry_id, checkpoint) = (manifest.summary.registry_id, manifest.checkpoint);
    manifest.verify(&registry_id).unwrap();
    let mut rng = ChaCha8Rng::seed_from_u64(0);
    for _ in 0..20_000 {
        let mut bytes = encode(&manifest);
        mutate_bytes(&mut rng, &mut bytes, encode(&checkpoint).len());
        if let Ok(mutated) = decode::<Manifest>(&bytes) {
            assert_eq!(mutated.verify(&registry_id).is_ok(), mutated == manifest);
        }
    }
    assert!(
        Manifest {
            checkpoint: None,
            ..manifest
        }
        .verify(&registry_id)
        .is_err()
    );
}

#[test]
fn refuse_a_manifest_that_hides_the_oldest_block_of_the_window() {
    let mut manifest = read_newest_manifest(&create_busy_operator().disk);
    let earlier_count = manifest.summary.blocks.size - manifest.window_blocks.len() as u64;
    let mut earlier =
        vidalia_merkle::Frontier::from_roots(earlier_count, manifest.earlier_blocks).unwrap();
    earlier.push(hash_leaf(&encode(&manifest.window_blocks.remove(0))));
    manifest.earlier_blocks = earlier.get_roots().to_vec();
    let result = manifest.verify(&manifest.summary.registry_id);
    assert!(matches!(
        result,
        Err(LedgerError::InvalidSnapshot {
            part: "the system tree"
        })
    ));
}

#[test]
fn refuse_every_mutated_chunk_on_arrival_and_at_load() {
    let operator = create_busy_operator();
    let manifest = read_newest_manifest(&operator.disk);
    let source = ChunkSource::open(&operator.disk.get_context()).unwrap();
    let mut rng = ChaCha8Rng::seed_from_u64(0);
    for id in manifest.list_chunks() {
        let original = source.read_chunk(&id).unwrap().unwrap();
        for iteration in 0..300 {
            let mut bytes = original.clone();
            mutate_bytes(&mut rng, &mut bytes, 0);
            assert_eq!(verify_chunk(&id, &bytes), bytes == original);
            if iteration < 5 && bytes != original {
                let target = Disk {
                    data: Default::default(),
                    ..operator.disk.copy_files()
                };
                let assembler = start_assembly(&target, manifest.clone()).unwrap();
                assembler.add_chunk(&id, &bytes).unwrap();
                transfer_chunks(&operator.disk, &assembler, &assembler.get_missing_chunks());
                assembler.finish().unwrap();
                assert_eq!(target.load_state(), None, "{id:?}");
            }
        }
    }
}

#[test]
fn verify_terms_chunks_from_a_later_state() {
    let mut harness = Harness::new(5_000);
    let manifest = read_newest_manifest(&harness.disk);
    harness.submit_operations(0, vec![build_issue(5_000)]);
    let open_reader = |disk: &Disk| {
        TermsStore::open(disk.copy_files().bulk)
            .unwrap()
            .get_reader()
    };
    let reader = open_reader(&harness.disk);
    let other_reader =
        open_reader(&Harness::from_genesis(crate::blocks::build_test_genesis(5_000, 8, 61)).disk);
    assert_eq!(manifest.terms_roots.len(), 3);
    for range in (0..3).map(|index| manifest.get_terms_range(index)) {
        assert!(manifest.verify_terms_chunk(&reader.read_chunk(range.clone()).unwrap()));
        assert!(
            !manifest.verify_terms_chunk(&reader.read_chunk(range.start..range.end + 1).unwrap())
        );
        assert!(!manifest.verify_terms_chunk(&other_reader.read_chunk(range).unwrap()));
    }
}

#[test]
fn keep_at_most_two_partial_snapshots_across_failed_assemblies() {
    let source = Harness::new(40_000);
    let manifest = read_newest_manifest(&source.disk);
    let target = Disk::new(source.disk.genesis.clone());
    let open_assembler = || start_assembly(&target, manifest.clone());
    let assembler = open_assembler().unwrap();
    transfer_chunks(&source.disk, &assembler, &assembler.get_missing_chunks());
    for success_count in [4, 5, 6, 4, 5, 6] {
        target.data.fail_after(Some(success_count));
        assert!(open_assembler().is_err());
        target.data.fail_after(None);
        assert!(target.data.list_files().unwrap().len() <= 2);
    }
    assert_eq!(open_assembler().unwrap().get_missing_chunks(), []);
}
