//! Portfolio counts against a recount of the receipts.

use rand::RngExt;
use vidalia_ledger::{LedgerError, read_manifests};
use vidalia_types::*;

use crate::{
    blocks::build_test_genesis, harness::*, model::compute_head, workload::start_workload,
};

/// Returns the proof of the counts of `account` after verifying its paths.
fn prove_counts(harness: &Harness, checkpoint: &Checkpoint, account: u32) -> CountsProof {
    let proof = (harness.reader.prove_counts(checkpoint, AccountId(account))).unwrap();
    assert_eq!(proof.state.compute_root(), checkpoint.root);
    assert_included(
        &proof.commitment,
        3,
        &proof.state.system,
        &proof.commitment_path,
    );
    assert_included(
        &proof.leaf,
        (account / 6).into(),
        &proof.commitment.counts,
        &proof.path,
    );
    proof
}

fn get_counts(harness: &Harness, checkpoint: &Checkpoint, account: u32) -> (u32, u32) {
    let counts = prove_counts(harness, checkpoint, account).leaf.counts[account as usize % 6];
    (counts.held, counts.pledged)
}

fn recount_leaves(receipts: &[Receipt], account_count: u32) -> Vec<CountsLeaf> {
    let active = (receipts.iter()).filter(|receipt| receipt.status == ReceiptStatus::Active);
    let count_receipts = |id: AccountId| PortfolioCounts {
        held: active
            .clone()
            .filter(|receipt| receipt.holder == id)
            .count() as u32,
        pledged: active
            .clone()
            .filter(|receipt| receipt.pledgee == Some(id))
            .count() as u32,
    };
    let build_leaf = |first: u32| CountsLeaf {
        first_account: AccountId(first),
        counts: std::array::from_fn(|index| count_receipts(AccountId(first + index as u32))),
    };
    (0..account_count).step_by(6).map(build_leaf).collect()
}

#[test]
fn prove_counts_of_each_past_period_under_next_checkpoint() {
    for seed in 0..6 {
        let (mut harness, mut workload) = start_workload(seed);
        let mut past_states = Vec::new();
        for _ in 0..33 {
            harness.now_ms += workload.rng.random_range(0..3) * limits::PERIOD_MS;
            for _ in 0..workload.rng.random_range(1..4) {
                workload.run_block(&mut harness, 30, |_, _| {});
            }
            past_states.push((harness.end_period(), workload.model.tables.clone()));
        }
        for [(counted, tables), (checkpoint, _)] in past_states.array_windows() {
            let account_count = tables.accounts.len() as u32;
            let expected = recount_leaves(&tables.receipts, account_count);
            for account in 0..account_count {
                let proof = prove_counts(&harness, checkpoint, account);
                assert_eq!(proof.commitment.state_root, counted.root);
                assert_eq!(proof.commitment.counts, compute_head(&expected));
                assert_eq!(proof.leaf, expected[account as usize / 6]);
            }
            let unknown = harness
                .reader
                .prove_counts(checkpoint, AccountId(account_count));
            assert!(matches!(unknown, Err(LedgerError::UnknownAccount(_))));
        }
    }
}

#[test]
fn prove_past_counts_in_every_page_of_tree() {
    let mut harness = Harness::from_genesis(build_test_genesis(1_000, 500, 30));
    harness.expect_outcome(3, build_transfer(3, 0, 499), Outcome::Committed);
    harness.end_period();
    harness.expect_outcome(499, build_transfer(3, 1, 200), Outcome::Committed);
    let checkpoint = harness.end_period();
    harness.execute_block(&[]);
    for account in 0..500 {
        let expected = 2 + u32::from(account == 499) - u32::from(account == 3);
        assert_eq!(get_counts(&harness, &checkpoint, account), (expected, 0));
    }
}

#[test]
fn commit_to_counts_from_first_period_after_activation() {
    let genesis = build_test_genesis(20, 8, 30).with_protocol_version(ProtocolVersion::V1);
    let mut harness = Harness::from_genesis(genesis);
    harness.expect_outcome(1, build_transfer(1, 0, 7), Outcome::Committed);
    harness.end_period();
    harness.activate_version_2();
    let pledge = Operation::Pledge {
        receipt: name_receipt(1, 1),
        to: AccountId(7),
    };
    harness.expect_outcome(7, pledge, Outcome::Committed);
    let counted = harness.write_snapshot();
    assert_eq!(harness.ledger.get_summary().system.size, 3);
    assert_eq!(
        read_manifests(&harness.disk.get_context()).unwrap()[0].counts,
        None
    );
    let inactive = harness.reader.prove_counts(&counted, AccountId(7));
    assert!(matches!(inactive, Err(LedgerError::CountsNotActive(_))));
    for mut harness in [harness.restart(), harness] {
        harness.execute_block(&[]);
        let checkpoint = harness.write_snapshot();
        assert_eq!(get_counts(&harness, &checkpoint, 1), (2, 0));
        assert_eq!(get_counts(&harness, &checkpoint, 7), (3, 1));
        let restored = harness
            .restart()
            .reader
            .prove_counts(&checkpoint, AccountId(7));
        assert!(matches!(restored, Err(LedgerError::ViewUnavailable(_))));
    }
}
