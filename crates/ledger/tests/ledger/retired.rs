//! Operators with retired receipts on disk, against one that keeps all in memory.

use std::sync::Arc;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use vidalia_governance::Change;
use vidalia_ledger::{ChunkSource, LedgerError, Section, SnapshotAssembler, read_manifests};
use vidalia_storage::{FileFormat, FileSystem, StorageError, append_checksum};
use vidalia_types::*;

use crate::{blocks::build_test_genesis, harness::*};

const CHUNK_LENGTH: u64 = 1 << 15;
const FILE_NAME: &str = "retired/receipts-000000";

/// Returns a registry of two sites. Account `i` is the warehouse of site `i`, and holds its receipts.
fn create_registry() -> Harness {
    let mut harness = Harness::from_genesis(build_test_genesis(CHUNK_LENGTH - 3_000, 1, 0));
    let limits = SiteLimits {
        receipt_quota: 1_000_000,
        account_quota: 0,
        capacity_tonnes: 1 << 40,
        is_active: true,
    };
    let site = SiteDefinition {
        name: "Silo".into(),
        warehouse_key: create_key(1),
        recovery_key: None,
        limits,
    };
    assert_eq!(
        harness.approve_change(Change::AddSite(site)),
        Outcome::Committed
    );
    harness
}

/// Returns requests that mostly retire old receipts, and that split some issues past their limit.
fn generate_requests(harness: &mut Harness, rng: &mut ChaCha8Rng) -> Vec<Vec<u8>> {
    let size = harness.ledger.get_summary().receipts.size;
    let mut serials = [0, 1].map(|site| harness.reader.get_site(SiteId(site)).unwrap().next_serial);
    let mut requests = Vec::new();
    for _ in 0..size / 3 {
        let current = harness.get_receipt(rng.random_range(0..size));
        let (receipt, to) = (name_receipt(current.id.0, current.version), current.holder);
        let operation = match rng.random_range(0..400) {
            _ if rng.random_ratio(4_000, size as u32) => {
                let site = rng.random_range(0..2);
                let issuance = Issuance {
                    site: SiteId(site),
                    holder: AccountId(site),
                    ..build_issuance(serials[site as usize])
                };
                serials[site as usize] += 1;
                requests
                    .push(harness.build_request(site, vec![Operation::Issue(Box::new(issuance))]));
                continue;
            }
            _ if current.status != ReceiptStatus::Active && rng.random_ratio(99, 100) => continue,
            // Every 50th receipt stays active for long.
            _ if current.id.0.is_multiple_of(50) && rng.random_ratio(4, 5) => {
                Operation::Transfer { receipt, to }
            }
            choice if choice < 3 || (current.quantity < 900_000 && choice < 10) => {
                let mut quantities = vec![current.quantity / 40; rng.random_range(1..40)];
                quantities.push(current.quantity - quantities.iter().sum::<u64>());
                Operation::Split {
                    receipt,
                    quantities,
                }
            }
            _ => Operation::Cancel { receipt },
        };
        requests.push(harness.build_request(to.0, vec![operation]));
    }
    requests
}

/// Compares all kinds of reads of the latest state and of `checkpoint`.
fn compare_reads(
    actual: &Harness,
    expected: &Harness,
    checkpoint: &Checkpoint,
    rng: &mut ChaCha8Rng,
) {
    let size = expected
        .reader
        .find_summary(checkpoint)
        .unwrap()
        .receipts
        .size;
    let ids = Vec::from_iter((0..10).map(|_| ReceiptId(rng.random_range(0..size))));
    let (site, account) = (
        SiteId(rng.random_range(0..2)),
        AccountId(rng.random_range(0..2)),
    );
    let serial = rng.random_range(0..=expected.reader.get_site(site).unwrap().next_serial);
    let [actual, expected] = [actual, expected].map(|harness| {
        let (reader, first) = (&harness.reader, ids[0]);
        let listings = [
            reader.list_site_receipts(site, first, 700),
            reader.list_site_receipts_at(checkpoint, site, first, 700),
            reader.list_holdings(account, first, 300),
            reader.list_holdings_at(checkpoint, account, first, 300),
        ];
        (
            Vec::from_iter(ids.iter().map(|id| harness.prove_receipt(checkpoint, id.0))),
            Vec::from_iter(ids.iter().map(|id| harness.get_receipt(id.0))),
            listings.map(Result::unwrap),
            reader.find_issued_receipts(site, serial, 200).unwrap(),
            reader.get_site_quota(site).unwrap(),
        )
    });
    assert!(actual == expected, "receipts {ids:?}");
}

/// Returns an operator that has assembled the newest snapshot of `source` on an empty disk.
fn rebuild_operator(source: &Harness) -> Harness {
    let target = Disk {
        data: Arc::default(),
        ..source.disk.copy_files()
    };
    let manifest = read_manifests(&source.disk.get_context())
        .unwrap()
        .remove(0);
    let assembler = SnapshotAssembler::open(&target.get_context(), manifest).unwrap();
    let chunks = ChunkSource::open(&source.disk.get_context()).unwrap();
    for id in assembler.get_missing_chunks() {
        assembler
            .add_chunk(&id, &chunks.read_chunk(&id).unwrap().unwrap())
            .unwrap();
    }
    assembler.finish().unwrap();
    Harness::load(target, source.now_ms, source.nonce)
}

/// Lets the views of all earlier states expire.
fn expire_views(harness: &mut Harness) {
    for _ in 0..36 {
        harness.end_period();
        harness.execute_block(&[]);
    }
}

#[test]
fn execute_and_answer_like_an_operator_that_prunes_nothing() {
    let mut rng = ChaCha8Rng::seed_from_u64(0);
    let [mut reference, mut operator] = [(); 2].map(|()| create_registry());
    let (mut checkpoints, mut limited_count, mut max_pruned_count) = (Vec::new(), 0, 0);
    for round in 0..48 {
        let requests = generate_requests(&mut reference, &mut rng);
        let record = reference.execute_block(&requests);
        assert_eq!(operator.execute_block(&requests), record, "round {round}");
        let outcomes = record.outcomes.iter();
        limited_count += outcomes
            .filter(|outcome| **outcome == Some(Outcome::QuotaExceeded))
            .count();
        let ids = [0, 1, CHUNK_LENGTH + 1].map(|id| ReceiptId(id + 100 * round));
        let pins =
            [&operator, &reference].map(|harness| harness.reader.pin_receipts(&ids, None).unwrap());
        checkpoints.push(reference.end_period());
        operator.write_snapshot();
        assert_eq!(
            operator.reader.prove_pinned_receipts(&pins[0]).unwrap(),
            reference.reader.prove_pinned_receipts(&pins[1]).unwrap()
        );
        for checkpoint in &checkpoints {
            compare_reads(&operator, &reference, checkpoint, &mut rng);
        }
        max_pruned_count = max_pruned_count.max(operator.reader.count_pruned_receipts());
        match round % 24 {
            4 | 12 | 20 => operator = operator.restart(),
            8 | 16 => [&mut reference, &mut operator]
                .into_iter()
                .for_each(expire_views),
            23 => operator = rebuild_operator(&operator),
            _ => continue,
        }
        checkpoints.clear();
    }
    assert_eq!(reference.reader.count_pruned_receipts(), 0);
    assert!(max_pruned_count > 2 * CHUNK_LENGTH, "{max_pruned_count}");
    assert!(limited_count > 100, "{limited_count}");
}

/// Returns an operator whose first chunk is pruned, with the active receipts 0, 100, 200 and so on.
fn create_pruned_operator() -> Harness {
    let mut genesis = build_test_genesis(40_000 + 3_600, 1, 0);
    genesis.test_state.as_mut().unwrap().active_receipt_count = Some(4_000);
    // The hashes of the files depend on the version.
    let harness = Harness::from_genesis(genesis.with_protocol_version(ProtocolVersion::V4));
    assert_eq!(harness.reader.count_pruned_receipts(), CHUNK_LENGTH - 328);
    harness
}

/// Cancels 200 receipts of the pruned chunk, from receipt 0 on, so that it can be pruned again.
fn cancel_old_receipts(harness: &mut Harness) {
    let receipts = (0..200).map(|index| name_receipt(100 * index, 0));
    let cancellations = receipts.map(|receipt| Operation::Cancel { receipt });
    assert_eq!(
        harness
            .submit_operations(0, cancellations.collect())
            .outcome,
        Outcome::Committed
    );
    expire_views(harness);
}

fn read_file(disk: &Disk) -> Vec<u8> {
    let file = disk.data.open_file(FILE_NAME).unwrap().unwrap();
    file.read_all().unwrap()
}

fn write_file(disk: &Disk, bytes: &[u8]) {
    disk.data
        .create_file("copy")
        .unwrap()
        .append(bytes)
        .unwrap();
    disk.data.rename_file("copy", FILE_NAME).unwrap();
}

/// Returns the pages of the first chunk that an operator with a copy of `disk` serves.
fn read_pages(disk: &Disk) -> Vec<u8> {
    let peer = Harness::load(disk.copy_files(), 0, 0);
    let pages = peer.reader.get_page_source().read_pages(0);
    pages.unwrap().unwrap()
}

/// Repairs the file that `harness` has found damaged from the disk of a `peer`.
fn repair_files(harness: &Harness, peer: &Disk) {
    assert_eq!(harness.reader.list_damaged_chunks(0, 10), [0]);
    let pages = read_pages(peer);
    assert!(harness.reader.repair_retired_file(0, &pages).unwrap());
    assert_eq!(harness.reader.count_damaged_files(), 0);
}

#[test]
fn execute_without_the_file_and_report_it_at_the_start() {
    let mut peer = create_pruned_operator();
    let disk = peer.disk.copy_files();
    disk.data.remove_file(FILE_NAME).unwrap();
    let mut harness = Harness::load(disk, peer.now_ms, peer.nonce);
    assert_eq!(harness.reader.count_damaged_files(), 1);
    let [checkpoint, _] = [&mut harness, &mut peer].map(|harness| {
        harness.expect_outcome(0, build_transfer(100, 0, 0), Outcome::Committed);
        harness.expect_outcome(0, build_transfer(101, 0, 0), Outcome::ReceiptRetired);
        harness.write_snapshot()
    });
    assert_eq!(
        harness.prove_receipt(&checkpoint, 100),
        peer.prove_receipt(&checkpoint, 100)
    );
    repair_files(&harness, &peer.disk);
    assert_eq!(
        harness.prove_receipt(&checkpoint, 101),
        peer.prove_receipt(&checkpoint, 101)
    );
}

#[test]
fn refuse_and_repair_a_stale_torn_or_corrupt_page() {
    let mut harness = create_pruned_operator();
    let (stale, stale_pages) = (read_file(&harness.disk), read_pages(&harness.disk));
    cancel_old_receipts(&mut harness);
    let checkpoint = harness.write_snapshot();
    let (intact, peer) = (read_file(&harness.disk), harness.disk.copy_files());
    let expected = harness.prove_receipt(&checkpoint, 100);
    let torn = [&intact[..1_536], &stale[1_536..]].concat();
    let flipped = [3, 17, 1_045, 1_500].map(|offset| {
        let mut bytes = intact.clone();
        bytes[offset] ^= 4;
        bytes
    });
    for bytes in [stale, torn, intact[..1_100].to_vec(), Vec::new()]
        .into_iter()
        .chain(flipped)
    {
        write_file(&harness.disk, &bytes);
        let (reader, id) = (&harness.reader, ReceiptId(100));
        for error in [
            reader.prove_receipt(&checkpoint, id).err(),
            reader.get_receipt(id).err(),
            reader.list_site_receipts(SiteId(0), id, 1).err(),
        ] {
            assert!(
                matches!(error, Some(LedgerError::CorruptRetired { .. })),
                "{error:?}"
            );
        }
        // Only damage to the header or the offsets leaves all pages in the file.
        let has_pages = bytes.get(1_040..) == intact.get(1_040..);
        assert_eq!(
            reader.repair_retired_file(0, &stale_pages).unwrap(),
            has_pages
        );
        if has_pages {
            assert_eq!(read_file(&harness.disk), intact);
            continue;
        }
        repair_files(&harness, &peer);
        assert_eq!(harness.prove_receipt(&checkpoint, 100), expected);
    }
}

#[test]
fn keep_each_repaired_page_across_a_power_loss() {
    let mut harness = create_pruned_operator();
    let intact = read_file(&harness.disk);
    let [first, second] = [0..intact.len() / 3, intact.len() / 2..intact.len()].map(|damaged| {
        let (disk, mut bytes) = (harness.disk.copy_files(), intact.clone());
        bytes[damaged].fill(0);
        write_file(&disk, &bytes);
        read_pages(&disk)
    });
    harness.disk.data.remove_file(FILE_NAME).unwrap();
    assert!(!harness.reader.repair_retired_file(0, &first).unwrap());
    harness.disk.data.lose_power(0);
    harness = Harness::load(harness.disk.copy_files(), 0, 0);
    assert!(harness.reader.get_receipt(ReceiptId(1)).is_err());
    assert!(harness.reader.get_receipt(ReceiptId(32_001)).is_ok());
    assert!(harness.reader.repair_retired_file(0, &second).unwrap());
    assert_eq!(read_file(&harness.disk), intact);
}

#[test]
fn find_a_damaged_file_that_nobody_reads() {
    let mut harness = create_pruned_operator();
    assert!(harness.disk.data.flip_bit(FILE_NAME, 800_000));
    for _ in 0..2 {
        harness.execute_block(&[]);
        harness.write_snapshot();
    }
    assert_eq!(harness.reader.count_damaged_files(), 1);
}

#[test]
fn find_a_damaged_file_although_every_snapshot_starts_a_new_file() {
    let mut harness = create_pruned_operator();
    assert!(harness.disk.data.flip_bit(FILE_NAME, 800_000));
    harness.execute_block(&[]);
    let checkpoint = harness.end_period();
    let writer = harness.reader.start_snapshot(&checkpoint, 0).unwrap();
    writer.write_all_steps().unwrap();
    assert_eq!(harness.reader.count_damaged_files(), 1);
}

#[test]
fn write_snapshots_and_report_a_file_that_cannot_be_opened() {
    let mut harness = create_pruned_operator();
    harness.disk.data.set_inaccessible_file(Some(FILE_NAME));
    cancel_old_receipts(&mut harness);
    for _ in 0..2 {
        harness.execute_block(&[]);
        harness.write_snapshot();
    }
    assert_eq!(harness.reader.count_damaged_files(), 1);
    let error = harness.reader.get_receipt(ReceiptId(101)).unwrap_err();
    assert!(
        matches!(error, LedgerError::CorruptRetired { .. }),
        "{error}"
    );
}

#[test]
fn refuse_and_repair_the_file_of_another_registry() {
    let harness = create_pruned_operator();
    let (peer, expected) = (harness.disk.copy_files(), harness.get_receipt(1_234));
    let mut genesis = Genesis::clone(&peer.genesis);
    genesis.test_state.as_mut().unwrap().account_count = 7;
    write_file(
        &harness.disk,
        &read_file(&Harness::from_genesis(genesis).disk),
    );
    for error in [
        harness.reader.get_receipt(expected.id).err(),
        (harness.reader.list_site_receipts(SiteId(0), expected.id, 1)).err(),
    ] {
        assert!(
            matches!(error, Some(LedgerError::CorruptRetired { .. })),
            "{error:?}"
        );
    }
    repair_files(&harness, &peer);
    assert_eq!(harness.get_receipt(1_234), expected);
}

#[test]
fn keep_a_file_of_an_unknown_version_in_a_rebuild() {
    let mut source = create_pruned_operator();
    source.execute_block(&[]);
    source.write_snapshot();
    let disk = rebuild_operator(&source).disk;
    let (magic, version) = (*b"VDLARETD", 99);
    let header = FileFormat { magic, version }.encode_header();
    write_file(&disk, &header);
    let error = vidalia_ledger::Ledger::load(&disk.get_context()).err();
    assert!(
        matches!(
            error,
            Some(LedgerError::Storage(StorageError::Version {
                actual: 99,
                ..
            }))
        ),
        "{error:?}"
    );
    assert_eq!(read_file(&disk), header);
}

#[test]
fn keep_intact_pages_while_descriptors_are_exhausted() {
    let harness = create_pruned_operator();
    let (intact, pages) = (read_file(&harness.disk), read_pages(&harness.disk));
    harness.disk.data.fail_next_opens(1);
    let is_intact = (harness.reader).repair_retired_file(0, &pages[..pages.len() / 10]);
    assert!(!is_intact.unwrap());
    assert!(read_file(&harness.disk) == intact);

    harness.disk.data.fail_next_opens(3);
    let source = harness.reader.get_page_source();
    assert!(harness.reader.get_receipt(ReceiptId(101)).is_err());
    assert!(source.read_pages(0).is_err());
    assert!(source.scrub_file(0).unwrap());
    assert_eq!(harness.reader.count_damaged_files(), 0);
}

#[test]
fn find_a_wrong_summary_that_has_the_right_checksum() {
    let disk = create_pruned_operator().disk;
    let name = "snapshot-00000000000000000000.complete";
    let file = disk.data.open_file(name).unwrap().unwrap();
    let mut bytes = file.read_all().unwrap();
    // The issued receipts of site 0, and the pages in which it has receipts.
    let site_summary = encode(&(CHUNK_LENGTH as u32, u64::MAX));
    let mut windows = bytes.windows(site_summary.len());
    let offset = windows.position(|bytes| bytes == site_summary).unwrap() + 4;
    // Adding the polynomial of CRC-32 keeps the checksum.
    let polynomial = 0x1_db71_0641_u64;
    bytes[offset..offset + 8].copy_from_slice(&(u64::MAX ^ polynomial).to_le_bytes());
    disk.data.remove_file(name).unwrap();
    disk.data.create_file(name).unwrap().append(&bytes).unwrap();
    let harness = Harness::load(disk, 0, 0);
    let result = harness.reader.get_page_source().scrub_file(0);
    assert!(
        matches!(result, Err(LedgerError::CorruptMemory { .. })),
        "{result:?}"
    );
}

#[test]
fn prove_against_a_state_that_precedes_the_first_complete_chunk() {
    let mut genesis = build_test_genesis(CHUNK_LENGTH - 1, 1, 0);
    genesis.test_state.as_mut().unwrap().active_receipt_count = Some(3_000);
    let mut harness = Harness::from_genesis(genesis);
    harness.execute_block(&[]);
    let checkpoint = harness.end_period();
    let prove_receipts = |harness: &Harness| {
        let ids = (0..CHUNK_LENGTH - 1).rev().step_by(100);
        Vec::from_iter(ids.map(|id| harness.prove_receipt(&checkpoint, id)))
    };
    let expected = prove_receipts(&harness);
    harness.expect_outcome(0, build_issue(CHUNK_LENGTH - 1), Outcome::Committed);
    harness.write_snapshot();
    assert!(harness.reader.count_pruned_receipts() > 0);
    assert!(prove_receipts(&harness) == expected);
}

/// Returns a line with `label`, the name and the hash of each snapshot and retired file.
fn hash_files(label: &str, disk: &Disk) -> String {
    let names = ["snapshot-", "retired/"].map(|prefix| disk.data.list_files_with_prefix(prefix));
    let lines = names.into_iter().flat_map(Result::unwrap).map(|name| {
        let bytes = disk.data.open_file(&name).unwrap().unwrap().read_all();
        format!("{label}/{name} {}\n", hash_parts(&[&bytes.unwrap()]))
    });
    lines.collect()
}

#[test]
fn write_expected_snapshot_formats() {
    let mut harness = create_pruned_operator();
    let mut hashes = hash_files("new", &harness.disk);
    harness.execute_block(&[]);
    harness.write_snapshot();
    for id in [100, 43_000] {
        harness.expect_outcome(0, build_transfer(id, 0, 0), Outcome::Committed);
    }
    let checkpoint = harness.end_period();
    let writer = harness.reader.start_snapshot(&checkpoint, 1_000).unwrap();
    writer.write_all_steps().unwrap();
    hashes += &hash_files("extended", &harness.disk);
    hashes += &hash_files("assembled", &rebuild_operator(&harness).disk);
    let path = concat!(
        env!("CARGO_MANIFEST_DIR"),
        "/tests/data/snapshot-hashes.txt"
    );
    if std::env::var_os("UPDATE_VECTORS").is_some() {
        std::fs::write(path, &hashes).unwrap();
    }
    assert_eq!(hashes, std::fs::read_to_string(path).unwrap());
}

#[test]
fn read_every_receipt_after_a_power_loss_at_any_operation_of_a_pruning() {
    let original = create_pruned_operator();
    for success_count in 0.. {
        let mut harness = original.restart();
        harness.execute_block(&[]);
        harness.write_snapshot();
        cancel_old_receipts(&mut harness);
        let (checkpoint, disk) = (harness.end_period(), harness.disk.clone());
        disk.data.fail_after(Some(success_count));
        let is_written = harness.reader.write_snapshot(&checkpoint).is_ok();
        for directory in [&disk.data, &disk.bulk] {
            directory.fail_after(None);
            directory.lose_power(success_count);
        }
        let restarted = harness.restart();
        let is_new = restarted.ledger.get_state_root() == checkpoint.root;
        assert!(is_new || !is_written);
        let checkpoint = restarted.ledger.get_snapshot_checkpoint().unwrap();
        for id in (0..CHUNK_LENGTH).step_by(125) {
            let status = restarted.prove_receipt(&checkpoint, id).receipt.status;
            assert_eq!(
                status == ReceiptStatus::Active,
                id % 100 == 0 && !(is_new && id < 20_000)
            );
        }
        if is_written {
            assert_eq!(restarted.reader.count_pruned_receipts(), CHUNK_LENGTH - 128);
            break;
        }
    }
}

#[test]
fn read_every_receipt_after_a_power_loss_at_any_operation_of_the_first_load() {
    let mut source = create_pruned_operator();
    source.execute_block(&[]);
    let checkpoint = source.write_snapshot();
    let assembled = rebuild_operator(&source).disk;
    assembled.data.remove_file(FILE_NAME).unwrap();
    for success_count in 0.. {
        let disk = assembled.copy_files();
        disk.data.fail_after(Some(success_count));
        let is_loaded = vidalia_ledger::Ledger::load(&disk.get_context()).is_ok();
        disk.data.fail_after(None);
        disk.data.lose_power(success_count);
        assert!(!is_loaded || read_file(&disk) == read_file(&source.disk));
        let harness = Harness::load(disk, source.now_ms, 0);
        assert_eq!(
            harness.prove_receipt(&checkpoint, 7),
            source.prove_receipt(&checkpoint, 7)
        );
        if is_loaded {
            break;
        }
    }
}

/// Appends a frame of the snapshot versions 1 to 3.
fn append_frame(bytes: &mut Vec<u8>, key: &impl borsh::BorshSerialize, payload: &[u8]) {
    let start = bytes.len();
    bytes.extend(encode(&(
        key,
        payload.len() as u32,
        crc32fast::hash(payload),
    )));
    append_checksum(bytes, start);
    bytes.extend(payload);
}

#[test]
fn prune_a_snapshot_of_an_earlier_release_and_replace_it() {
    let mut source = create_pruned_operator();
    source.execute_block(&[]);
    let checkpoint = source.write_snapshot();
    let manifest = read_manifests(&source.disk.get_context())
        .unwrap()
        .remove(0);
    let chunks = ChunkSource::open(&source.disk.get_context()).unwrap();
    let mut bytes = FileFormat {
        magic: *b"VDLASNAP",
        version: 2,
    }
    .encode_header();
    append_frame(&mut bytes, &(), &encode(&manifest));
    for id in manifest.list_chunks() {
        let ids = (id.index * CHUNK_LENGTH..).take(id.item_count as usize);
        let payload = match id.section == Section::Receipts {
            true => ids
                .flat_map(|id| encode(&source.get_receipt(id)).split_off(8))
                .collect(),
            false => chunks.read_chunk(&id).unwrap().unwrap(),
        };
        append_frame(&mut bytes, &id, &payload);
    }
    let disk = Disk {
        data: Arc::default(),
        ..source.disk.copy_files()
    };
    let file = disk
        .data
        .create_file("snapshot-00000000000000000001.complete");
    file.unwrap().append(&bytes).unwrap();
    let served = ChunkSource::open(&disk.get_context()).unwrap();
    for id in manifest.list_chunks() {
        assert_eq!(
            served.read_chunk(&id).unwrap(),
            chunks.read_chunk(&id).unwrap()
        );
    }
    let mut harness = Harness::load(disk, source.now_ms, source.nonce);
    assert_eq!(
        harness.prove_receipt(&checkpoint, 7),
        source.prove_receipt(&checkpoint, 7)
    );
    for _ in 0..2 {
        harness.execute_block(&[]);
        harness.write_snapshot();
    }
    assert!(harness.disk.data.get_used_bytes() < bytes.len() as u64);
    assert_eq!(
        harness.restart().reader.count_pruned_receipts(),
        source.reader.count_pruned_receipts()
    );
}

#[test]
fn apply_the_log_to_pruned_chunks() {
    let mut harness = create_pruned_operator();
    cancel_old_receipts(&mut harness);
    harness.expect_outcome(0, build_transfer(30_000, 0, 0), Outcome::Committed);
    let mut restarted = harness.restart_at_checkpoint();
    for _ in 0..2 {
        let [checkpoint, _] = [&mut restarted, &mut harness].map(|harness| {
            harness.execute_block(&[]);
            harness.write_snapshot()
        });
        assert_eq!(
            restarted.restart().prove_receipt(&checkpoint, 100),
            harness.prove_receipt(&checkpoint, 100)
        );
    }
}
