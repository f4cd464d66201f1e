//! Block proofs beside an operator that lies: under load, on an idle registry and after a declared loss.

use vidalia_replica::{BlockSelector, ReadError};
use vidalia_simulator::{ApiForgery, Delivery, run_scenario};
use vidalia_types::{BlockRecord, Channel, Now};
use vidalia_verify::BlockProof;

use super::*;

const LIAR: OperatorId = OperatorId(3);
const RECEIPT: ReceiptId = ReceiptId(1);

fn build_lying_scenario(seed: u64, lie: ApiForgery) -> Scenario {
    Scenario {
        faulty: [LIAR].into(),
        block_lie: Some(lie),
        ..build_idle_scenario(seed, 4)
    }
}

/// Transfers receipt `index`, and returns the block of its acknowledgment.
fn commit_transfer(cluster: &mut Cluster, index: u32) -> Result<BlockRecord, Violation> {
    let id = submit_transfer(cluster, OBSERVER, index)?.unwrap();
    let frontend = cluster.get_frontend(OBSERVER).unwrap();
    loop {
        if let AcknowledgmentLookup::Ready(acknowledgment) = frontend.get_acknowledgment(&id) {
            cluster.check_acknowledgment(&id, (*acknowledgment).clone())?;
            return Ok(acknowledgment.block.record);
        }
        assert!(cluster.get_unix_ms() < frontend.get_status().block_timestamp_ms + 5_000);
        cluster.run_for(100)?;
    }
}

/// Reads `RECEIPT` with ten clients, which all call `operator` first.
fn read_receipt(
    cluster: &mut Cluster,
    operator: OperatorId,
    known_block: Option<BlockRecord>,
) -> Result<Vec<BlockProof>, Violation> {
    (0..10).for_each(|_| cluster.start_block_read(operator.0.into(), RECEIPT, known_block));
    let proofs = cluster.finish_block_reads(5_000)?;
    assert_eq!(proofs.len(), 10);
    Ok(proofs)
}

fn get_version(proof: &BlockProof) -> u32 {
    proof.find_holding(RECEIPT).unwrap().receipt.version
}

#[test]
fn refuse_block_reads_at_once_while_the_operator_lags() -> Result<(), Violation> {
    let scenario = build_idle_scenario(0, 4);
    let mut cluster = Cluster::open(&scenario)?;
    commit_transfer(&mut cluster, 1)?;
    let start_read = |cluster: &Cluster, operator, height| {
        let now = Now {
            monotonic_ms: 0,
            unix_ms: cluster.get_unix_ms(),
        };
        let frontend = cluster.get_frontend(OperatorId(operator)).unwrap();
        (frontend.start_block_read(now, vec![RECEIPT], BlockSelector::MinHeight(height))).map(drop)
    };
    // Operator 3 learns each commit, but gets no batch to execute.
    cluster.set_filter(|envelope| match envelope.message.get_channel() {
        Channel::Lane | Channel::Bulk if envelope.to == OperatorId(3) => Delivery::Drop,
        _ => Delivery::Deliver,
    });
    let height = commit_transfer(&mut cluster, 2)?.height;
    cluster.run_for(1_000)?;
    let result = start_read(&cluster, 3, height);
    assert!(matches!(result, Err(ReadError::Lagging)), "{result:?}");
    start_read(&cluster, 0, height).unwrap();
    cluster.set_filter(|_| Delivery::Deliver);
    cluster.run_for(4_000)?;
    start_read(&cluster, 3, height).unwrap();

    // Without any message, it knows only that its last block is old.
    cluster.set_filter(|envelope| match envelope.to {
        OperatorId(3) => Delivery::Drop,
        _ => Delivery::Deliver,
    });
    cluster.run_for(2_200)?;
    let result = start_read(&cluster, 3, vidalia_types::Height(u64::MAX));
    assert!(matches!(result, Err(ReadError::NotReady)), "{result:?}");
    Ok(())
}

#[test]
fn prove_with_the_acknowledgment_by_height_and_by_nonce_beside_each_lie() {
    for (seed, lie) in (0..).zip(ApiForgery::BLOCK_LIES) {
        let scenario = Scenario {
            load_ms: 15_000,
            ..build_lying_scenario(seed, lie)
        };
        let report = run_scenario(&scenario).unwrap();
        let (combined_count, nonce_count) = (report.combined_proof_count, report.nonce_proof_count);
        let height_count = report.block_proof_count - combined_count - nonce_count;
        let counts = [combined_count, height_count, nonce_count];
        assert!(
            counts.iter().all(|count| *count >= 3),
            "{lie:?}: {counts:?}"
        );
    }
}

#[test]
fn use_a_nonce_once_an_idle_registry_has_no_recent_block() -> Result<(), Violation> {
    for lie in ApiForgery::BLOCK_LIES {
        let scenario = build_lying_scenario(0, lie);
        let mut cluster = Cluster::open(&scenario)?;
        let earlier_proofs = read_receipt(&mut cluster, OBSERVER, None)?;
        assert_eq!(get_version(&earlier_proofs[0]), 0);
        let block = commit_transfer(&mut cluster, 1)?;
        for (idle_ms, has_nonce) in [(0, false), (3_000, true)] {
            cluster.run_for(idle_ms)?;
            for proof in read_receipt(&mut cluster, LIAR, Some(block))? {
                assert_eq!(get_version(&proof), 1);
                assert!(
                    !has_nonce || proof.block.record.height > block.height,
                    "{lie:?}"
                );
            }
        }
        let proofs = read_receipt(&mut cluster, LIAR, None)?;
        assert!(proofs.iter().all(|proof| get_version(proof) == 1));
    }
    Ok(())
}

#[test]
fn accept_no_replayed_lost_block_when_heights_repeat() -> Result<(), Violation> {
    let scenario = build_lying_scenario(0, ApiForgery::BLOCK_LIES[0]);
    let (mut cluster, endorsers) = (Cluster::open(&scenario)?, list_operators(0..3));
    cluster.mark_byzantine(LIAR);
    let backups = copy_disks(&mut cluster, &endorsers);
    cluster.run_for(30_000)?;
    let lost_block = commit_transfer(&mut cluster, 1)?;
    let lost_proofs = read_receipt(&mut cluster, OBSERVER, Some(lost_block))?;
    assert_eq!(get_version(&lost_proofs[0]), 1);
    stop_operators(&mut cluster, &list_operators(0..4));
    halt_after_restore(&mut cluster, &endorsers, backups)?;
    cluster.restart_registry(&endorsers)?;
    start_operators(&mut cluster, &list_operators(0..4))?;
    run_until_signing(&mut cluster, &endorsers)?;
    let block = read_receipt(&mut cluster, OBSERVER, None)?[0].block.record;
    assert!(block.height < lost_block.height, "{block:?}");
    for known_block in [Some(block), Some(lost_block), None] {
        let proofs = read_receipt(&mut cluster, LIAR, known_block)?;
        assert!(proofs.iter().all(|proof| get_version(proof) == 0));
    }
    Ok(())
}
