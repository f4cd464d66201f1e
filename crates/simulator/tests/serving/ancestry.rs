//! The probe for restarts, and the proof that a snapshot descends from the own block.

use std::cell::Cell;

use vidalia_replica::Message;
use vidalia_simulator::{Delivery, Envelope};
use vidalia_sync::ProbeMessage;
use vidalia_sync::{Item, Message as SyncMessage};
use vidalia_types::{
    Epoch, Hash, TreeHead, encode, hash_leaf, hash_node, signed_history::CommitteeProof,
};

use crate::*;

/// Makes every peer answer as one that has pruned its block records.
pub fn deny_record_proofs(envelope: &Envelope) -> Delivery {
    match *envelope.message {
        Message::Sync(SyncMessage::Response {
            item: item @ Item::RecordProof { .. },
            ..
        }) => Delivery::Replace(Message::Sync(SyncMessage::Response { item, bytes: None }).into()),
        _ => Delivery::Deliver,
    }
}

/// Starts operator 3 after the others have pruned its next blocks, and returns the number of
/// proofs that passed `filter`.
fn return_after_pruning(filter: impl Fn(&Envelope) -> Delivery) -> Result<u32, Violation> {
    let (mut scenario, proof_count) = (build_idle_scenario(0, 4), Cell::new(0));
    scenario.should_prune_history = true;
    let (mut cluster, absent) = (Cluster::open(&scenario)?, OperatorId(3));
    cluster.run_for(5_000)?;
    let height = cluster.get_frontend(absent).unwrap().get_status().height;
    cluster.stop_operator(absent);
    cluster.run_for(150_000)?;
    let log = cluster.get_frontend(OBSERVER).unwrap().get_log();
    assert!(log.get_first_height().0 > height.0 + 100);
    cluster.set_filter(|envelope| {
        if let Message::Sync(SyncMessage::Response {
            item: Item::RecordProof { .. },
            bytes: Some(_),
        }) = envelope.message
        {
            proof_count.update(|count| count + 1);
        }
        filter(envelope)
    });
    cluster.start_operator(absent)?;
    cluster.run_until_checkpoint(&[absent].into(), 20_000)?;
    let status = cluster.get_frontend(absent).unwrap().get_status();
    assert_eq!(status.rebuild_count, 1);
    Ok(proof_count.get())
}

#[test]
fn install_snapshot_although_a_member_forges_the_record_of_the_own_block() -> Result<(), Violation>
{
    let proof_count = return_after_pruning(|envelope| match envelope.message.clone() {
        Message::Sync(SyncMessage::Response {
            item: item @ Item::RecordProof { .. },
            bytes: Some(mut bytes),
        }) => match envelope.from {
            OBSERVER => {
                // The block hash follows the list's length, the height and the timestamp.
                bytes[4 + 8 + 8] ^= 1;
                let bytes = Some(bytes);
                Delivery::Replace(Message::Sync(SyncMessage::Response { item, bytes }).into())
            }
            _ => Delivery::Delay { delay_ms: 500 },
        },
        _ => Delivery::Deliver,
    })?;
    assert!(proof_count >= 3, "{proof_count} proofs");
    Ok(())
}

#[test]
fn install_snapshot_across_blocks_that_were_pruned_without_records() -> Result<(), Violation> {
    return_after_pruning(deny_record_proofs).map(drop)
}

#[test]
fn catch_up_without_a_probe_while_the_last_block_is_recent() -> Result<(), Violation> {
    let (scenario, probe_count) = (build_idle_scenario(0, 4), Cell::new(0));
    let (is_isolated, lagging) = (Cell::new(false), OperatorId(3));
    let mut cluster = Cluster::open(&scenario)?;
    cluster.run_for(15_000)?;
    cluster.set_filter(|envelope| match envelope.message {
        Message::Ancestry(_) => {
            probe_count.update(|count| count + 1);
            Delivery::Drop
        }
        _ if is_isolated.get() && envelope.to == lagging => Delivery::Drop,
        _ => Delivery::Deliver,
    });
    cluster.run_for(30_000)?;
    assert_eq!(probe_count.get(), 0);
    is_isolated.set(true);
    cluster.run_for(5_000)?;
    is_isolated.set(false);
    cluster.run_for(1_000)?;
    let [actual, expected] =
        [lagging, OBSERVER].map(|id| cluster.get_frontend(id).unwrap().get_status().height);
    assert!(actual.0 + 5 > expected.0, "{actual} of {expected}");
    Ok(())
}

/// Raises the epoch in `proof`, and recomputes the first `level_count` hashes above its leaf.
fn forge_committee(proof: &mut CommitteeProof, level_count: u8) {
    // The epoch follows a tag and a 64-bit field.
    proof.leaf.0[9] += 1;
    assert_eq!(proof.decode_committee().unwrap().epoch, Epoch(2));
    let head = &mut proof.governance;
    if level_count >= 1 {
        (head.leaf.root, head.leaf.size, proof.path) = (hash_leaf(&proof.leaf.0), 1, Vec::new());
    }
    if level_count >= 2 {
        let root = hash_node(&Hash::default(), &hash_leaf(&encode(&head.leaf)));
        (head.state.system, head.path) = (TreeHead { root, size: 3 }, vec![Hash::default()]);
    }
    if level_count >= 3 {
        head.checkpoint.root = head.state.compute_root();
    }
}

#[test]
fn ignore_committee_proof_with_an_altered_epoch() -> Result<(), Violation> {
    for level_count in 0..4 {
        let (proof_count, max_epoch) = (Cell::new(0), Cell::new(Epoch(0)));
        let (scenario, faulty) = (build_idle_scenario(0, 4), OperatorId(3));
        let mut cluster = Cluster::open(&scenario)?;
        cluster.run_for(5_000)?;
        // Operators probe only while no block commits.
        stop_operators(&mut cluster, &list_operators(1..3));
        cluster.set_filter(|envelope| {
            let mut message = envelope.message.clone();
            match (envelope.from == faulty, &mut message) {
                (true, Message::Ancestry(ProbeMessage::Reply { epoch, .. })) => *epoch = Epoch(2),
                (true, Message::Ancestry(ProbeMessage::Committee(proof))) => {
                    forge_committee(proof, level_count);
                    proof_count.update(|count| count + 1);
                }
                (false, Message::Ancestry(ProbeMessage::Reply { epoch, .. })) => {
                    max_epoch.update(|max_epoch| max_epoch.max(*epoch))
                }
                _ => return Delivery::Deliver,
            }
            Delivery::Replace(message.into())
        });
        cluster.run_for(15_000)?;
        assert_eq!(max_epoch.get(), Epoch(1), "level_count {level_count}");
        assert!(proof_count.get() > 0);
        start_operators(&mut cluster, &list_operators(1..3))?;
        cluster.run_until_checkpoint(&list_operators(0..3), 10_000)?;
    }
    Ok(())
}

#[test]
#[should_panic(expected = "known issue: an operator fetches no blocks until a quorum runs")]
fn fetch_missed_blocks_while_no_quorum_runs() {
    let (scenario, page_count) = (build_idle_scenario(0, 4), Cell::new(0));
    let (mut cluster, returning) = (Cluster::open(&scenario).unwrap(), OperatorId(3));
    cluster.stop_operator(returning);
    cluster.run_for(20_000).unwrap();
    stop_operators(&mut cluster, &list_operators(1..3));
    cluster.set_filter(|envelope| {
        if let Message::CatchUp(vidalia_sync::catch_up::Message::Blocks { .. }) = envelope.message {
            page_count.update(|count| count + u32::from(envelope.to == OperatorId(3)));
        }
        Delivery::Deliver
    });
    cluster.start_operator(returning).unwrap();
    cluster.run_for(20_000).unwrap();
    let early_page_count = page_count.get();
    cluster.start_operator(OperatorId(1)).unwrap();
    (cluster.run_until_checkpoint(&[returning].into(), 20_000)).unwrap();
    assert!(page_count.get() > 0);
    assert!(
        early_page_count > 0,
        "known issue: an operator fetches no blocks until a quorum runs"
    );
}
