//! Operators that prune keep the blocks of a signing outage until clients can have them signed.

use vidalia_checkpoint::{Message as SigningMessage, Subject};
use vidalia_replica::{Input, Message};
use vidalia_simulator::{Cluster, Delivery, OperatorSet, Scenario, Setup, Violation};
use vidalia_types::{OperatorId, Period};

fn check_signature_after_outage(should_restart: bool) -> Result<(), Violation> {
    let scenario = Scenario {
        should_prune_history: true,
        load_ms: 0,
        ..Scenario::new(0, Setup::new(4))
    };
    let operators = OperatorSet::from_iter((0..4).map(OperatorId));
    let get_frontend = |cluster: &Cluster| cluster.get_frontend(OperatorId(0)).unwrap();
    let mut cluster = Cluster::open(&scenario)?;
    cluster.set_filter(|envelope| match envelope.message {
        Message::Signing(_) => Delivery::Drop,
        _ => Delivery::Deliver,
    });
    cluster.run_for(2_000)?;
    let height = get_frontend(&cluster).get_status().height;
    cluster.run_for(100_000)?;
    cluster.set_filter(|_| Delivery::Deliver);
    cluster.run_until_checkpoint(&operators, 10_000)?;
    if should_restart {
        cluster.run_for(1_000)?;
        for operator in &operators {
            cluster.stop_operator(*operator);
            cluster.start_operator(*operator)?;
        }
    }
    cluster.run_for(45_000)?;
    cluster.deliver_input(0, Input::RequestBlockSignature(height))?;
    cluster.run_until(5_000, |cluster| {
        get_frontend(cluster).get_block_signature(height).is_some()
    })?;
    cluster.run_until(40_000, |cluster| {
        matches!(get_frontend(cluster).get_log().read_block(height), Ok(None))
    })
}

#[test]
fn sign_block_of_a_signing_outage_before_pruning_it() -> Result<(), Violation> {
    check_signature_after_outage(false)
}

#[test]
fn sign_block_of_a_signing_outage_after_a_restart() -> Result<(), Violation> {
    check_signature_after_outage(true)
}

#[test]
fn sign_block_of_a_signing_outage_that_a_state_sync_skipped() -> Result<(), Violation> {
    // This key seed has a snapshot interval of 2 s, so pruning can precede the backfill.
    let setup = Setup {
        key_seed: 2,
        ..Setup::new(5)
    };
    let mut scenario = Scenario {
        should_prune_history: true,
        load_ms: 0,
        ..Scenario::new(0, setup)
    };
    // With small pages, the log is still short when the snapshot download completes.
    let limits = &mut scenario.limits.catch_up;
    (limits.min_page_blocks, limits.max_page_blocks) = (2, 3);
    let outdated = OperatorId(4);
    let peers = OperatorSet::from_iter((0..4).map(OperatorId));
    let get_frontend = |cluster: &Cluster| cluster.get_frontend(OperatorId(0)).unwrap();
    let mut cluster = Cluster::open(&scenario)?;
    cluster.stop_operator(outdated);
    cluster.set_filter(|envelope| match envelope.message {
        Message::Signing(_) => Delivery::Drop,
        _ => Delivery::Deliver,
    });
    cluster.run_for(20_000)?;
    let height = get_frontend(&cluster).get_status().height;
    cluster.run_for(100_000)?;
    cluster.set_filter(|_| Delivery::Deliver);
    cluster.run_until_checkpoint(&peers, 10_000)?;
    cluster.run_for(4_000)?;
    cluster.start_operator(outdated)?;
    cluster.run_until(10_000, |cluster| {
        let status = cluster.get_frontend(outdated).unwrap().get_status();
        status.rebuild_count == 1 && status.height > height
    })?;
    // The backfill is delayed by five snapshots, and every quorum now includes `outdated`.
    cluster.stop_operator(OperatorId(2));
    cluster.set_filter(|envelope| match envelope.message {
        Message::Sync(_) => Delivery::Drop,
        _ => Delivery::Deliver,
    });
    cluster.run_for(10_000)?;
    cluster.set_filter(|_| Delivery::Deliver);
    cluster.run_for(20_000)?;
    cluster.deliver_input(0, Input::RequestBlockSignature(height))?;
    cluster.run_until(5_000, |cluster| {
        get_frontend(cluster).get_block_signature(height).is_some()
    })
}

#[test]
fn replace_outdated_state_without_waiting_for_its_paced_snapshot() -> Result<(), Violation> {
    // This key seed has a snapshot interval of 16 s, so some stop leaves a snapshot unwritten.
    let setup = Setup {
        key_seed: 3,
        ..Setup::new(4)
    };
    let scenario = Scenario {
        should_prune_history: true,
        load_ms: 0,
        ..Scenario::new(0, setup)
    };
    let outdated = OperatorId(2);
    for stop_ms in (2_000..=16_000).step_by(2_000) {
        let mut cluster = Cluster::open(&scenario)?;
        cluster.run_for(stop_ms)?;
        cluster.stop_operator(outdated);
        cluster.run_for(80_000)?;
        cluster.start_operator(outdated)?;
        cluster.run_until(5_000, |cluster| {
            let status = cluster.get_frontend(outdated).unwrap().get_status();
            status.signing && status.rebuild_count == 1
        })?;
    }
    Ok(())
}

#[test]
fn keep_blocks_of_a_period_whose_signing_has_timed_out() -> Result<(), Violation> {
    let scenario = Scenario {
        should_prune_history: true,
        load_ms: 0,
        ..Scenario::new(0, Setup::new(4))
    };
    let get_frontend = |cluster: &Cluster| cluster.get_frontend(OperatorId(0)).unwrap();
    let mut cluster = Cluster::open(&scenario)?;
    let period = Period(Period::from_timestamp(cluster.get_unix_ms()).0 + 2);
    cluster.set_filter(move |envelope| match envelope.message {
        Message::Signing(SigningMessage::Shares(shares)) => {
            let mut shares = shares.clone();
            shares.retain(|share| share.subject != Subject::Period(period));
            Delivery::Replace(Box::new(Message::Signing(SigningMessage::Shares(shares))))
        }
        _ => Delivery::Deliver,
    });
    // The signer keeps the statement in memory for 300 s.
    cluster.run_for(400_000)?;
    let height = get_frontend(&cluster).get_status().height;
    cluster.set_filter(|_| Delivery::Deliver);
    cluster.run_until(150_000, |cluster| {
        matches!(get_frontend(cluster).get_checkpoint(period), Ok(Some(_)))
    })?;
    cluster.run_until(180_000, |cluster| {
        matches!(get_frontend(cluster).get_log().read_block(height), Ok(None))
    })
}
