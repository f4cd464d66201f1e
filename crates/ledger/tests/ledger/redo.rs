//! Restarts that apply the log without hashing each block, against continuous execution.

use std::sync::Arc;

use rand::RngExt;
use vidalia_governance::Change;
use vidalia_ledger::{Ledger, read_manifests};
use vidalia_storage::{BlockLog, MemoryFileSystem, Record};
use vidalia_types::{limits::PERIOD_MS, *};

use crate::{blocks::build_test_genesis, harness::*, workload::start_workload};

impl Harness {
    /// Like `restart`, with a log that holds `records`.
    fn restart_with_log(&self, records: &[Record]) -> Self {
        let directory = Arc::new(MemoryFileSystem::new());
        let registry_id = self.ledger.get_summary().registry_id;
        let (mut log, _) = BlockLog::open(directory.clone(), directory, registry_id).unwrap();
        log.append(records, false).unwrap();
        let disk = self.disk.copy_files();
        let ledger = Ledger::restore_state(&disk.get_context(), 0, &log.get_reader());
        Self::from_ledger(disk, ledger.unwrap().unwrap(), self.now_ms, self.nonce)
    }

    /// Ends the period, and returns a restarted operator that has reached its checkpoint.
    pub fn restart_at_checkpoint(&mut self) -> Self {
        let checkpoint = self.end_period();
        let restarted = self.restart_with_log(&self.records);
        assert_eq!(restarted.ledger.get_snapshot_checkpoint(), Some(checkpoint));
        assert_eq!(restarted.ledger.get_summary(), self.ledger.get_summary());
        assert_eq!(
            restarted.reader.get_recent_digests(),
            self.reader.get_recent_digests()
        );
        let last_id = self.ledger.get_summary().receipts.size - 1;
        assert_eq!(
            restarted.prove_receipt(&checkpoint, last_id),
            self.prove_receipt(&checkpoint, last_id)
        );
        restarted
    }
}

#[test]
fn reach_newest_checkpoint_and_execute_next_blocks_equally() {
    for seed in 0..6 {
        let (mut continuous, mut workload) = start_workload(seed);
        for _ in 0..12 {
            workload.run_block(&mut continuous, 40, |_, _| {});
            let mut restarted = continuous.restart_at_checkpoint();
            for _ in 0..4 {
                continuous.now_ms +=
                    workload.rng.random_range(0..2) * workload.rng.random_range(0..20_000);
                restarted.now_ms = continuous.now_ms;
                let (requests, record) = workload.run_block(&mut continuous, 40, |_, _| {});
                assert_eq!(restarted.execute_block(&requests), record, "seed {seed}");
            }
            if workload.rng.random_ratio(1, 4) {
                continuous.write_snapshot();
            }
        }
    }
}

#[test]
fn apply_logged_activation_and_proposals() {
    let genesis = build_test_genesis(20, 8, 30).with_protocol_version(ProtocolVersion::V1);
    let mut harness = Harness::from_genesis(genesis);
    harness.expect_outcome(1, build_transfer(1, 0, 7), Outcome::Committed);
    harness.restart_at_checkpoint();
    harness.activate_version_2();
    harness.execute_block(&[]);
    harness.restart_at_checkpoint();
    harness.approve_change(Change::Parameter(
        "receipt_capacity=200000000".parse().unwrap(),
    ));
    harness.restart_at_checkpoint();
}

#[test]
fn stop_at_checkpoint_before_unsigned_blocks() {
    let mut harness = Harness::new(8);
    harness.expect_outcome(1, build_transfer(1, 0, 2), Outcome::Committed);
    let checkpoint = harness.end_period();
    harness.expect_outcome(2, build_transfer(1, 1, 3), Outcome::Committed);
    let restarted = harness.restart_with_log(&harness.records);
    assert_eq!(restarted.ledger.get_state_root(), checkpoint.root);
}

#[test]
fn load_and_keep_snapshot_if_logged_outcome_is_wrong() {
    let mut harness = Harness::new(8);
    harness.execute_block(&[]);
    let snapshot = harness.write_snapshot();
    harness.expect_outcome(0, build_issue(8), Outcome::Committed);
    harness.expect_outcome(1, build_transfer(1, 0, 2), Outcome::Committed);
    harness.expect_outcome(1, build_transfer(1, 0, 3), Outcome::NotHolder);
    // Those blocks leave the window, so no results tree covers their outcomes.
    harness.now_ms += limits::MAX_EXPIRY_MS;
    harness.execute_block(&[]);
    harness.end_period();
    for (height, outcome) in [(3, Outcome::NotHolder), (4, Outcome::Committed)] {
        let mut records = harness.records.clone();
        for record in &mut records {
            if let Record::Executed(execution) = record
                && execution.digest.record.height == Height(height)
            {
                execution.outcomes = vec![Some(outcome)];
            }
        }
        let restarted = harness.restart_with_log(&records);
        assert_eq!(restarted.ledger.get_state_root(), snapshot.root);
        assert_eq!(restarted.reader.get_terms_reader().get_count(), 8);
        let manifests = read_manifests(&restarted.disk.get_context()).unwrap();
        assert_eq!(manifests[0].checkpoint, Some(snapshot));
    }
}

#[test]
fn replace_unfinished_snapshot_with_restored_state() {
    let mut harness = Harness::new(8);
    harness.execute_block(&[]);
    harness.write_snapshot();
    harness.execute_block(&[]);
    assert_eq!(
        harness
            .restart_at_checkpoint()
            .ledger
            .find_overdue_snapshot(),
        None
    );
    harness.now_ms += harness.disk.genesis.parameters.snapshot_interval_periods * PERIOD_MS;
    harness.execute_block(&[]);
    let restarted = harness.restart_at_checkpoint();
    let overdue = restarted.ledger.find_overdue_snapshot().unwrap();
    let checkpoint = restarted.ledger.get_snapshot_checkpoint().unwrap();
    assert_eq!(
        (overdue.last, overdue.root),
        (checkpoint.period, checkpoint.root)
    );
    restarted.reader.write_snapshot(&checkpoint).unwrap();
    assert_eq!(
        restarted.disk.load_state(),
        Some((overdue.height, overdue.root))
    );
}
