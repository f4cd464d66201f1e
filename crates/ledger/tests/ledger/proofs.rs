//! Sealing of periods, and the lifetime and integrity of proofs.

use std::sync::atomic::{AtomicBool, Ordering};

use vidalia_crypto::{Bls, SignatureScheme};
use vidalia_governance::testing::derive_group_secret;
use vidalia_ledger::LedgerError;
use vidalia_storage::FileSystem;
use vidalia_types::{limits::PROOF_PERIOD_COUNT, *};
use vidalia_verify::{Freshness, GroupKey, verify_account_proof, verify_site_proof};

use crate::{blocks::START_MS, harness::*};

#[test]
fn seal_exactly_the_periods_that_end_before_the_next_block() {
    let mut harness = Harness::new(8);
    assert_eq!(harness.ledger.seal_periods(START_MS), None);
    let root = harness.execute_block(&[]).digest.state_root;
    let (first, height) = (Period::from_timestamp(START_MS), Height(1));
    assert_eq!(harness.ledger.seal_periods(START_MS + 1_999), None);
    for (elapsed_ms, last) in [(2_000, first), (7_999, Period(first.0 + 2))] {
        let sealed = harness.ledger.seal_periods(START_MS + elapsed_ms);
        assert_eq!(
            sealed,
            Some(SealedPeriods {
                first,
                last,
                height,
                root
            })
        );
    }
}

#[test]
fn prove_against_recent_checkpoints_only() {
    let mut harness = Harness::new(8);
    let mut checkpoints = Vec::new();
    for version in 0..50 {
        harness.submit_operations(
            0,
            vec![
                build_transfer(0, version, 0),
                build_issue(8 + u64::from(version)),
            ],
        );
        checkpoints.push(harness.end_period());
    }
    for (index, checkpoint) in checkpoints
        .iter()
        .enumerate()
        .skip(50 - PROOF_PERIOD_COUNT as usize)
    {
        assert_eq!(
            harness.prove_receipt(checkpoint, 0).receipt.version,
            index as u32 + 1
        );
        for later_id in [9 + index as u64, u64::MAX] {
            let result = harness
                .reader
                .prove_receipt(checkpoint, ReceiptId(later_id));
            assert!(matches!(result, Err(LedgerError::UnknownReceipt(_))));
        }
    }
    let other_root = Checkpoint {
        root: StateRoot([1; 32]),
        ..checkpoints[49]
    };
    for checkpoint in [checkpoints[0], other_root] {
        let result = harness.reader.prove_receipt(&checkpoint, ReceiptId(0));
        assert!(matches!(result, Err(LedgerError::ViewUnavailable(_))));
    }
}

#[test]
fn refuse_to_prove_with_corrupt_terms() {
    let mut harness = Harness::new(100);
    harness.execute_block(&[]);
    let checkpoint = harness.end_period();
    let name = harness.disk.bulk.list_files().unwrap().remove(0);
    assert!(harness.disk.bulk.flip_bit(&name, 8 * 500));
    let result = harness.reader.prove_receipt(&checkpoint, ReceiptId(3));
    assert!(matches!(
        result,
        Err(LedgerError::CorruptTerms { index: 3 })
    ));
    harness.prove_receipt(&checkpoint, 64);
}

#[test]
fn prove_and_write_snapshots_during_execution() {
    let mut harness = Harness::new(40_000);
    harness.execute_block(&[]);
    let checkpoint = harness.end_period();
    let expected = harness.prove_receipt(&checkpoint, 8);
    let (reader, is_finished) = (harness.reader.clone(), AtomicBool::new(false));
    std::thread::scope(|scope| {
        scope.spawn(|| {
            reader.write_snapshot(&checkpoint).unwrap();
            while !is_finished.load(Ordering::Relaxed) {
                assert_eq!(
                    reader.prove_receipt(&checkpoint, ReceiptId(8)).unwrap(),
                    expected
                );
            }
        });
        for version in 0..200 {
            let operations = [8, 16, 39_992].map(|id| build_transfer(id, version, 0));
            harness.submit_operations(
                0,
                [&operations[..], &[build_issue(40_000 + u64::from(version))]].concat(),
            );
        }
        is_finished.store(true, Ordering::Relaxed);
    });
    assert_eq!(harness.get_receipt(8).version, 200);
    assert_eq!(harness.restart().prove_receipt(&checkpoint, 8), expected);
}

#[test]
fn verify_site_and_account_proofs_only_for_their_id_content_and_period() {
    let mut harness = Harness::new(8);
    harness.execute_block(&[]);
    let (unsigned, secret) = (harness.end_period(), derive_group_secret());
    let message = build_checkpoint_message(unsigned.period, &unsigned.root);
    let checkpoint = Checkpoint {
        signature: Bls.sign(&secret, CHECKPOINT_DST, &message),
        ..unsigned
    };
    let key = GroupKey::parse(&secret.get_public_key()).unwrap();
    let [current, stale] = [0, 31_000].map(|age_ms| Freshness::Current {
        now_ms: harness.now_ms + age_ms,
    });

    let account = harness
        .reader
        .prove_account(&checkpoint, AccountId(3))
        .unwrap();
    verify_account_proof(&key, &account, AccountId(3), current).unwrap();
    assert!(verify_account_proof(&key, &account, AccountId(2), current).is_err());
    assert!(verify_account_proof(&key, &account, AccountId(3), stale).is_err());

    let site = harness.reader.prove_site(&checkpoint, SiteId(0)).unwrap();
    verify_site_proof(&key, &site, SiteId(0), current).unwrap();
    let mut altered = [(); 4].map(|()| site.clone());
    altered[0].leaf.totals[0].quantity -= 1;
    altered[1].state.height = Height(2);
    altered[2].checkpoint = unsigned;
    altered[3].format_version = 2;
    for proof in altered {
        assert!(verify_site_proof(&key, &proof, SiteId(0), current).is_err());
    }
}

/// Returns the checkpoints of 30 periods that each change 10,200 receipts.
fn change_many_receipts(max_requests_per_second: u64) -> (Harness, Vec<Checkpoint>) {
    let mut genesis = crate::blocks::build_test_genesis(10_200, 1, 0);
    genesis.parameters.max_requests_per_second = max_requests_per_second;
    let mut harness = Harness::from_genesis(genesis);
    let mut checkpoints = Vec::new();
    for version in 0..30 {
        let transfers = Vec::from_iter((0..10_200).map(|id| build_transfer(id, version, 0)));
        let requests = transfers
            .chunks(255)
            .map(|chunk| harness.build_request(0, chunk.to_vec()));
        let requests = Vec::from_iter(requests);
        harness.execute_block(&requests);
        checkpoints.push(harness.end_period());
    }
    (harness, checkpoints)
}

#[test]
fn prove_each_recent_period_when_requests_change_many_receipts() {
    // The 17 bytes of 5,100 transfers a second fill the lower of these rates.
    for max_requests_per_second in [1_000, 624] {
        let (harness, checkpoints) = change_many_receipts(max_requests_per_second);
        for (checkpoint, expected) in checkpoints.iter().zip(1..) {
            assert_eq!(
                harness.prove_receipt(checkpoint, 0).receipt.version,
                expected
            );
        }
    }
}

#[test]
fn evict_oldest_views_when_requests_change_many_receipts() {
    // The blocks exceed this rate. Views keep 280,280 previous receipts: those of 27 periods.
    let (harness, checkpoints) = change_many_receipts(364);
    assert_eq!(harness.prove_receipt(&checkpoints[2], 0).receipt.version, 3);
    let evicted = harness.reader.prove_receipt(&checkpoints[1], ReceiptId(0));
    assert!(matches!(evicted, Err(LedgerError::ViewUnavailable(_))));
}

#[test]
fn prove_against_the_last_checkpoints_while_later_periods_are_unsigned() {
    let mut harness = Harness::new(8);
    let end_periods = |harness: &mut Harness, count: u64| {
        Vec::from_iter((0..count).map(|_| {
            let version = harness.get_receipt(0).version;
            harness.expect_outcome(0, build_transfer(0, version, 0), Outcome::Committed);
            harness.end_period()
        }))
    };
    let signed = end_periods(&mut harness, PROOF_PERIOD_COUNT);
    (signed.iter()).for_each(|checkpoint| harness.reader.record_checkpoint(checkpoint));
    let unsigned = end_periods(&mut harness, 100);
    for (checkpoint, version) in signed.iter().zip(1..) {
        assert_eq!(
            harness.prove_receipt(checkpoint, 0).receipt.version,
            version
        );
    }
    assert!(harness.reader.find_summary(&unsigned[50]).is_err());
    harness.prove_receipt(&unsigned[68], 0);
    harness.reader.record_checkpoint(&unsigned[99]);
    end_periods(&mut harness, 1);
    assert!(harness.reader.find_summary(&signed[31]).is_err());
}
