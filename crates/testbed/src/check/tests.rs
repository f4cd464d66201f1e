use rand::{RngExt, SeedableRng};
use vidalia_crypto::{Bls, BlsSecretKey, Scalar, SignatureScheme};
use vidalia_types::{
    AccountId, CHECKPOINT_DST, Checkpoint, Height, Outcome, Period, ReceiptId, RequestId,
    StateRoot, build_checkpoint_message,
};

use super::*;
use crate::recording::*;

fn create_key() -> BlsSecretKey {
    BlsSecretKey::from_scalar(Scalar::from_u64(5))
}

fn sign_checkpoint(period: u64, root_byte: u8) -> Checkpoint {
    let (period, root) = (Period(period), StateRoot([root_byte; 32]));
    let signature = Bls.sign(
        &create_key(),
        CHECKPOINT_DST,
        &build_checkpoint_message(period, &root),
    );
    Checkpoint {
        period,
        root,
        signature,
    }
}

fn create_state(version: u32, holder: u32, pledgee: Option<u32>) -> ReceiptState {
    let (holder, pledgee) = (AccountId(holder), pledgee.map(AccountId));
    ReceiptState {
        id: ReceiptId(0),
        version,
        holder,
        pledgee,
    }
}

/// Returns a write that executes alone at `height`, whose timestamp is `100 * height`.
fn create_write(
    height: u64,
    signer: u32,
    version: u32,
    change: Change,
    outcome: Outcome,
) -> WriteRecord {
    WriteRecord {
        request_id: RequestId([height as u8; 32]),
        signer: AccountId(signer),
        receipt: ReceiptId(0),
        version,
        change,
        has_valid_signature: true,
        expires_at_ms: 20_000,
        sent_ms: 100 * height - 10,
        finished_ms: 100 * height + 10,
        execution: Some(Execution {
            height: Height(height),
            index: 0,
            outcome,
        }),
    }
}

/// Account 1 transfers to 2, which pledges to 3 and then fails to transfer; 3 releases.
fn create_history() -> History {
    let checkpoint = sign_checkpoint(0, 4);
    let create_block = |height: u64| BlockRecord {
        height: Height(height),
        timestamp_ms: 100 * height,
        state_root: StateRoot([height as u8; 32]),
    };
    let (height, state_root) = (Height(4), checkpoint.root);
    let statements = [
        Statement::Root { height, state_root },
        Statement::Checkpoint(checkpoint),
    ];
    History {
        header: Header {
            format_version: HISTORY_FORMAT_VERSION,
            group_public_key: create_key().get_public_key(),
            end_ms: 2_000,
            ..Header::default()
        },
        receipts: vec![create_state(0, 1, None)],
        writes: vec![
            create_write(1, 1, 0, Change::Transfer(AccountId(2)), Outcome::Committed),
            create_write(2, 2, 1, Change::Pledge(AccountId(3)), Outcome::Committed),
            create_write(3, 2, 2, Change::Transfer(AccountId(4)), Outcome::Pledged),
            create_write(4, 3, 2, Change::Release, Outcome::Committed),
        ],
        blocks: (1..=4).map(create_block).collect(),
        proofs: vec![ProofRecord {
            period: Period(0),
            root: state_root,
            height,
            receipt: create_state(3, 2, None),
        }],
        // The first follows the pledge, and the second is a read by nonce after its acknowledgment.
        block_proofs: Vec::from([Some(Height(2)), None].map(|min_height| BlockProofRecord {
            block: create_block(2),
            receipt: create_state(2, 2, Some(3)),
            min_height,
            has_nonce: min_height.is_none(),
            sent_ms: 211,
        })),
        checkpoints: vec![CheckpointRecord {
            checkpoint,
            verified_ms: 2_300,
        }],
        reports: statements
            .map(|statement| OperatorReport {
                operator: 0,
                statement,
            })
            .into(),
    }
}

fn list_checks(histories: &[History]) -> Vec<Check> {
    let mut checks: Vec<_> = check_histories(histories)
        .iter()
        .map(|violation| violation.check)
        .collect();
    checks.dedup();
    checks
}

#[track_caller]
fn assert_checks(expected: &[Check], mutate: impl FnOnce(&mut History)) {
    let mut history = create_history();
    mutate(&mut history);
    assert_eq!(list_checks(&[history]), expected);
}

fn set_outcome(write: &mut WriteRecord, outcome: Outcome) {
    write.execution.as_mut().unwrap().outcome = outcome;
}

#[test]
fn accept_correct_history_with_a_late_duplicate() {
    assert_checks(&[], |history| {
        let duplicate = WriteRecord {
            sent_ms: 900,
            finished_ms: 901,
            ..history.writes[0]
        };
        history.writes.push(duplicate);
    });
}

#[test]
fn detect_two_outcomes_and_shared_positions() {
    assert_checks(&[Check::OneOutcome], |history| {
        let mut duplicate = history.writes[2];
        duplicate.execution.as_mut().unwrap().index = 1;
        history.writes.push(duplicate);
    });
    assert_checks(&[Check::OneOutcome], |history| {
        let request_id = RequestId([9; 32]);
        history.writes.push(WriteRecord {
            request_id,
            ..history.writes[2]
        });
    });
}

#[test]
fn detect_execution_of_invalid_requests() {
    assert_checks(&[Check::RequestValidity], |history| {
        history.writes[0].has_valid_signature = false
    });
    assert_checks(&[Check::RequestValidity], |history| {
        history.writes[0].expires_at_ms = 100
    });
}

#[test]
fn detect_reordering() {
    assert_checks(&[Check::RealTimeOrder], |history| {
        history.writes[0].sent_ms = 211
    });
}

#[test]
fn detect_outcomes_that_break_the_rules() {
    for outcome in [
        Outcome::Committed,
        Outcome::NotHolder,
        Outcome::VersionConflict,
    ] {
        assert_checks(&[Check::WriteModel], |history| {
            set_outcome(&mut history.writes[2], outcome)
        });
    }
    assert_checks(&[Check::WriteModel], |history| {
        history.writes[3].signer = AccountId(2)
    });
    assert_checks(&[Check::WriteModel], |history| {
        history.writes[1].version = 0
    });
}

#[test]
fn detect_block_proof_that_lacks_an_acknowledged_write() {
    for index in [0, 1] {
        assert_checks(&[Check::BlockFreshness], |history| {
            let proof = &mut history.block_proofs[index];
            (proof.block, proof.receipt) = (history.blocks[0], create_state(1, 2, None));
        });
    }
    // Only a nonce promises the writes of others. That at height 3 is acknowledged at 310 ms.
    let check_call = |expected: &[Check], index: usize, has_nonce, sent_ms| {
        assert_checks(expected, |history| {
            let proof = &mut history.block_proofs[index];
            (proof.has_nonce, proof.sent_ms) = (has_nonce, sent_ms);
        })
    };
    check_call(&[], 1, true, 310);
    check_call(&[], 0, false, 311);
    for (index, has_nonce) in [(1, true), (1, false), (0, true)] {
        check_call(&[Check::BlockFreshness], index, has_nonce, 311);
    }
}

#[test]
fn detect_old_block_without_a_nonce() {
    assert_checks(&[], |history| history.block_proofs[0].sent_ms = 2_200);
    assert_checks(&[Check::BlockFreshness], |history| {
        history.block_proofs[0].sent_ms = 2_201
    });
}

#[test]
fn detect_false_record_and_root_in_a_block_proof() {
    assert_checks(&[Check::ProofModel], |history| {
        history.block_proofs.truncate(1);
        history.block_proofs[0].block = history.blocks[3];
        history.proofs.clear();
    });
    assert_checks(&[Check::EqualRoots], |history| {
        history.block_proofs[1].block.state_root.0[0] ^= 1
    });
}

#[test]
fn detect_lost_write() {
    assert_checks(&[Check::ProofModel], |history| {
        history.proofs[0].receipt = create_state(2, 2, Some(3))
    });
    let create_later_history = |state| History {
        header: Header {
            start_height: Height(5),
            end_ms: 0,
            ..create_history().header
        },
        receipts: vec![state],
        ..History::default()
    };
    let check_restart = |state| list_checks(&[create_history(), create_later_history(state)]);
    assert_eq!(
        check_restart(create_state(2, 2, Some(3))),
        [Check::WriteModel]
    );
    assert_eq!(check_restart(create_state(3, 2, None)), []);
    assert_eq!(check_restart(create_state(4, 7, None)), []);
}

#[test]
fn allow_either_effect_of_an_unknown_write() {
    let check_proof = |expected: &[Check], state, has_valid_signature| {
        assert_checks(expected, |history| {
            history.writes[3].execution = None;
            history.writes[3].has_valid_signature = has_valid_signature;
            history.proofs[0].receipt = state;
        });
    };
    check_proof(&[], create_state(3, 2, None), true);
    check_proof(&[], create_state(2, 2, Some(3)), true);
    check_proof(&[Check::ProofModel], create_state(3, 4, None), true);
    check_proof(&[Check::ProofModel], create_state(3, 2, None), false);
}

#[test]
fn detect_different_roots_of_honest_operators() {
    let statement = Statement::Root {
        height: Height(2),
        state_root: StateRoot([9; 32]),
    };
    assert_checks(&[Check::EqualRoots], |history| {
        history.reports[0].statement = statement
    });
    assert_checks(&[], |history| {
        history.reports[0].statement = statement;
        history.header.lying_operators.push(0);
    });
}

#[test]
fn detect_two_signed_roots_of_one_period() {
    let statement = Statement::Checkpoint(sign_checkpoint(0, 9));
    assert_checks(&[Check::OneRootPerPeriod], |history| {
        history.reports[1].statement = statement
    });
}

#[test]
fn detect_invalid_signature_and_changed_key() {
    assert_checks(&[Check::GroupSignature], |history| {
        history.checkpoints[0].checkpoint.root.0[0] ^= 1
    });
    let mut other = create_history();
    other.header.group_public_key = BlsSecretKey::from_scalar(Scalar::from_u64(6)).get_public_key();
    assert_eq!(
        list_checks(&[create_history(), other]),
        [Check::GroupSignature]
    );
}

#[test]
fn detect_block_on_the_wrong_side_of_a_period_end() {
    assert_checks(&[Check::PeriodContent], |history| {
        history.blocks[3].timestamp_ms = 2_000
    });
    assert_checks(&[Check::PeriodContent], |history| {
        history.blocks.push(BlockRecord {
            height: Height(5),
            ..history.blocks[3]
        });
    });
}

#[test]
fn detect_late_and_missing_checkpoints() {
    assert_checks(&[], |history| history.checkpoints[0].verified_ms = 5_000);
    assert_checks(&[Check::CheckpointLag], |history| {
        history.checkpoints[0].verified_ms = 5_001
    });
    assert_checks(&[Check::CheckpointLag], |history| {
        history.checkpoints.clear()
    });
    assert_checks(&[], |history| {
        history.checkpoints.clear();
        history
            .header
            .liveness_exempt_intervals_ms
            .push((2_100, 9_000));
    });
}

#[test]
fn read_only_complete_history_files() {
    let mut bytes = Vec::new();
    create_history().write_lines(&mut bytes).unwrap();
    assert_eq!(
        History::read_lines(bytes.as_slice()).unwrap(),
        create_history()
    );
    for length in 0..bytes.len() - 1 {
        assert!(
            History::read_lines(&bytes[..length]).is_err(),
            "length {length}"
        );
    }
}

#[test]
fn check_mutated_history_files_without_panic() {
    let mut bytes = Vec::new();
    create_history().write_lines(&mut bytes).unwrap();
    let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(1);
    let mut parsed_count = 0;
    for _ in 0..500 {
        let mut mutated = bytes.clone();
        mutated[rng.random_range(0..bytes.len())] = rng.random_range(b'0'..=b':');
        if let Ok(history) = History::read_lines(mutated.as_slice()) {
            check_histories(&[history]);
            parsed_count += 1;
        }
    }
    assert!(parsed_count > 50, "parsed_count {parsed_count}");
}

/// Returns the checks that fail if receipts 0 and 1 end as `states` after a swap with `outcome`.
fn check_swap(outcome: Option<Outcome>, states: [(u32, u32); 2]) -> Vec<Check> {
    let (mut history, id) = (create_history(), ReceiptId(1));
    let (to, other) = (
        AccountId(2),
        vidalia_types::VersionedReceipt { id, version: 0 },
    );
    let mut swap = create_write(
        1,
        1,
        0,
        Change::Swap { to, other },
        outcome.unwrap_or(Outcome::Committed),
    );
    swap.execution = swap.execution.filter(|_| outcome.is_some());
    history.receipts.push(ReceiptState {
        id,
        ..create_state(0, 2, None)
    });
    (history.writes, history.block_proofs) = (vec![swap], Vec::new());
    let proof = history.proofs[0];
    history.proofs = Vec::from_iter(states.into_iter().zip(0..).map(|((version, holder), id)| {
        let receipt = ReceiptState {
            id: ReceiptId(id),
            ..create_state(version, holder, None)
        };
        ProofRecord { receipt, ..proof }
    }));
    list_checks(&[history])
}

#[test]
fn require_both_sides_of_a_swap_or_neither() {
    let (both, neither, half) = ([(1, 2), (1, 1)], [(0, 1), (0, 2)], [(1, 2), (0, 2)]);
    let (committed, rejected) = (Some(Outcome::Committed), Some(Outcome::Pledged));
    for (outcome, states) in [
        (None, both),
        (None, neither),
        (committed, both),
        (rejected, neither),
    ] {
        assert_eq!(check_swap(outcome, states), []);
    }
    assert_eq!(check_swap(None, half), [Check::DealAtomicity]);
    assert_eq!(check_swap(committed, neither), [Check::ProofModel]);
    assert_eq!(check_swap(rejected, both), [Check::ProofModel]);
}

#[test]
fn allow_only_the_settlement_of_a_locked_receipt() {
    let mut history = create_history();
    let [lock, transfer, settlement] =
        [Change::Lock, Change::Transfer, Change::Settle].map(|build| build(AccountId(2)));
    history.block_proofs.clear();
    history.writes = vec![
        create_write(1, 1, 0, lock, Outcome::Committed),
        create_write(2, 1, 1, transfer, Outcome::Pledged),
        create_write(3, 1, 1, settlement, Outcome::Committed),
    ];
    assert_eq!(list_checks(&[history.clone()]), []);
    history.writes[1] = create_write(2, 1, 1, transfer, Outcome::Committed);
    assert_eq!(list_checks(&[history]), [Check::WriteModel]);
}
