//! The state at height 0.

use std::sync::{
    Arc,
    atomic::{AtomicBool, Ordering},
};

use vidalia_devnet_state::write_test_state;
use vidalia_governance::testing::derive_genesis;
use vidalia_ledger::{LedgerError, LedgerResult};
use vidalia_types::{Outcome::*, *};

use crate::{blocks::build_test_genesis, harness::*};

fn write_state(genesis: Genesis) -> LedgerResult<()> {
    write_test_state(&Disk::new(Arc::new(genesis)).get_context(), |_, _| {})
}

fn build_real_genesis(warehouse_key: PublicKey) -> Genesis {
    let limits = SiteLimits {
        receipt_quota: 9,
        account_quota: 2_000,
        capacity_tonnes: 9,
        is_active: true,
    };
    let sites = vec![SiteDefinition {
        name: "Silo".into(),
        warehouse_key,
        recovery_key: None,
        limits,
    }];
    Genesis {
        sites,
        ..derive_genesis(4)
    }
}

fn read_first_terms(genesis: Genesis) -> Vec<u8> {
    let mut harness = Harness::from_genesis(genesis);
    harness.execute_block(&[]);
    let checkpoint = harness.end_period();
    harness.prove_receipt(&checkpoint, 0).terms.text.0
}

#[test]
fn assign_test_receipts_to_accounts_in_turn_across_segments() {
    let mut harness = Harness::from_genesis(build_test_genesis(70_000, 600, 0));
    harness.expect_outcome(0, build_issue(70_000), Committed);
    let checkpoint = harness.end_period();
    for id in [0, 599, 32_768, 65_535, 65_536, 69_999] {
        let ReceiptProof { receipt, terms, .. } = harness.prove_receipt(&checkpoint, id);
        assert_eq!(
            (receipt.holder, receipt.pledgee, terms.serial),
            (AccountId(id as u32 % 600), None, id)
        );
        assert_eq!(
            harness.reader.get_account(receipt.holder).unwrap().key,
            derive_key(receipt.holder.0)
        );
    }
    let totals = harness.reader.get_site(SiteId(0)).unwrap().totals;
    let quantity: u64 = (0..=70_000)
        .map(|id| harness.get_receipt(id).quantity)
        .sum();
    assert_eq!(
        totals.iter().map(|total| total.quantity).sum::<u64>(),
        quantity
    );
}

#[test]
fn keep_the_newest_and_evenly_spaced_older_receipts_active() {
    let plain = build_test_genesis(1_000, 8, 0);
    let mut genesis = plain.clone();
    genesis.test_state.as_mut().unwrap().active_receipt_count = Some(100);
    assert_ne!(genesis.compute_registry_id(), plain.compute_registry_id());
    assert_eq!(decode::<Genesis>(&encode(&genesis)).unwrap(), genesis);
    let harness = Harness::from_genesis(genesis);
    let active = Vec::from_iter(
        (0..1_000)
            .map(|id| harness.get_receipt(id))
            .filter(|receipt| receipt.status == ReceiptStatus::Active),
    );
    let ids = active.iter().map(|receipt| receipt.id.0);
    assert!(ids.eq((0..910).step_by(91).chain(910..1_000)));
    let totals = harness.reader.get_site(SiteId(0)).unwrap().totals;
    assert_eq!(
        totals.iter().map(|total| total.quantity).sum::<u64>(),
        active.iter().map(|receipt| receipt.quantity).sum::<u64>()
    );
}

#[test]
fn generate_json_terms_of_the_requested_length() {
    for terms_bytes in (0..50).chain((50..=4_096).step_by(289)) {
        let text = read_first_terms(build_test_genesis(1, 1, terms_bytes));
        assert_eq!(text.len(), terms_bytes as usize);
        let value = serde_json::from_slice::<serde_json::Value>(&text);
        assert_eq!(
            value.as_ref().is_ok_and(|value| value.is_object()),
            terms_bytes >= 2
        );
        assert!(terms_bytes < 300 || value.unwrap()["unit"] == "kg");
    }
}

#[test]
fn generate_incompressible_terms() {
    let mut genesis = build_test_genesis(1, 1, 4_096);
    genesis
        .test_state
        .as_mut()
        .unwrap()
        .has_incompressible_terms = true;
    let text = read_first_terms(genesis);
    assert!((0..=u8::MAX).all(|byte| text.contains(&byte)));
}

#[test]
fn report_progress_to_completion() {
    let is_complete = AtomicBool::new(false);
    let context = Disk::new(Arc::new(build_test_genesis(100, 8, 10))).get_context();
    write_test_state(&context, |done, total| {
        is_complete.store(done == total, Ordering::Relaxed)
    })
    .unwrap();
    assert!(is_complete.into_inner());
}

#[test]
fn refuse_a_test_state_outside_the_limits() {
    for (receipt_count, account_count, terms_bytes) in
        [(1, 0, 0), (u64::MAX, 1, 0), (1, u32::MAX, 0), (1, 1, 4_097)]
    {
        let result = write_state(build_test_genesis(
            receipt_count,
            account_count,
            terms_bytes,
        ));
        assert!(matches!(result, Err(LedgerError::Genesis(_))));
    }
}

#[test]
fn refuse_test_keys_in_a_real_registry() {
    assert!(write_state(build_real_genesis(derive_key(7))).is_err());
    let mut harness = Harness::from_genesis(build_real_genesis(create_key(1)));
    let open_account = |key, recovery_key| Operation::OpenAccount { key, recovery_key };
    harness.expect_outcome(0, open_account(derive_key(1_023), None), InvalidKey);
    harness.expect_outcome(
        0,
        open_account(create_key(2), Some(derive_key(0))),
        InvalidKey,
    );
    harness.expect_outcome(
        0,
        Operation::RotateKey {
            key: derive_key(3),
            recovery_key: None,
        },
        InvalidKey,
    );
    for _ in 0..5 {
        harness.submit_operations(0, vec![open_account(create_key(2), None); 250]);
    }
    harness.expect_outcome(0, open_account(derive_key(1_251), None), InvalidKey);
    harness.expect_outcome(0, build_issue(0), Committed);
}

/// The accounts are generated on the thread pool, and the load rehashes them on one thread.
#[test]
fn generate_the_same_test_state_in_every_version_and_on_every_processor() {
    let harness = Harness::from_genesis(build_test_genesis(1_000, 33_000, 470));
    let StateSummary {
        receipts,
        terms,
        accounts,
        sites,
        ..
    } = harness.ledger.get_summary();
    let expected = "4bdf44d1650442c53233d8645b52e3d4b372490a0e9e468740d5ca66506dba4c";
    assert_eq!(
        hash_value("", &[receipts, terms, accounts, sites]).to_string(),
        expected
    );
}

#[test]
fn compute_equal_records_with_any_thread_count() {
    let execute_transfers = || {
        let mut harness = Harness::from_genesis(build_test_genesis(1_000, 33_000, 60));
        let requests = Vec::from_iter(
            (0..1_000)
                .map(|id| harness.build_request(id, vec![build_transfer(id.into(), id % 2, 7)])),
        );
        harness.execute_block(&requests)
    };
    let [sequential, parallel] = [1, 5].map(|thread_count| {
        let builder = rayon::ThreadPoolBuilder::new().num_threads(thread_count);
        builder.build().unwrap().install(execute_transfers)
    });
    assert_eq!(
        sequential.outcomes[..2],
        [Some(Committed), Some(VersionConflict)]
    );
    assert_eq!(sequential, parallel);
}
