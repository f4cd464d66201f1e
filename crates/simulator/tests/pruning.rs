//! Operators that prune keep the blocks of a signing outage until clients can have them signed.

use vidalia_checkpoint::{Message as SigningMessage, SignatureRequest, Subject};
use vidalia_replica::{Input, Message};
use vidalia_simulator::{Cluster, Delivery, OperatorSet, Scenario, Setup, Violation};
use vidalia_types::{Height, OperatorId, Period, Recipient, limits::MAX_CHECKPOINT_LAG_MS};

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

#[test]
fn sign_on_time_while_requests_for_unsigned_blocks_hold_pruning() -> Result<(), Violation> {
    let scenario = Scenario {
        should_prune_history: true,
        load_ms: 0,
        ..Scenario::new(0, Setup::new(4))
    };
    let (faulty, honest) = (OperatorId(3), OperatorSet::from([0, 1, 2].map(OperatorId)));
    let mut cluster = Cluster::open(&scenario)?;
    let log = cluster.get_frontend(OperatorId(0)).unwrap().get_log();
    cluster.run_until(120_000, |_| log.get_first_height() > Height(32))?;
    let epoch = cluster
        .get_governance(faulty)
        .unwrap()
        .get_committee()
        .epoch;
    let requests = (1..=32).map(|height| SignatureRequest {
        epoch,
        subject: Subject::Height(Height(height)),
        held_shares: 0,
    });
    let request = Message::Signing(SigningMessage::Requests(requests.collect()));
    let mut first_heights = Vec::new();
    // The requests hold pruning from when the digests leave the memory until 11 minutes after the start.
    for _ in 0..360 {
        cluster.inject_message(faulty, Recipient::All, &request)?;
        let period = Period::from_timestamp(cluster.get_unix_ms() - MAX_CHECKPOINT_LAG_MS + 200);
        cluster
            .run_for(period.get_end_ms() + MAX_CHECKPOINT_LAG_MS - 100 - cluster.get_unix_ms())?;
        for operator in &honest {
            let frontend = cluster.get_frontend(*operator).unwrap();
            assert!(frontend.get_recent_checkpoint(period).is_some(), "{period}");
        }
        first_heights.push(log.get_first_height());
    }
    assert_eq!(first_heights[270], first_heights[60]);
    assert!(first_heights[359].0 > first_heights[270].0 + 1_000);
    Ok(())
}

/// Lets only operator 1 prune, and runs until it has neither the first 32 blocks nor their digests.
fn prune_at_one_operator(scenario: &Scenario) -> Result<Cluster<'_>, Violation> {
    let mut cluster = Cluster::open(scenario)?;
    cluster.get_settings(OperatorId(1)).should_prune_history = true;
    cluster.restart_process(OperatorId(1))?;
    cluster.run_for(130_000)?;
    assert!(get_first_height(&cluster) > Height(32));
    Ok(cluster)
}

fn get_first_height(cluster: &Cluster) -> Height {
    let frontend = cluster.get_frontend(OperatorId(1)).unwrap();
    frontend.get_log().get_first_height()
}

/// Has operator 0 request one of `heights` every 2 s, and checks that operator 1 keeps pruning.
fn check_pruning_during_requests(
    cluster: &mut Cluster,
    heights: impl Iterator<Item = u64>,
) -> Result<(), Violation> {
    let governance = cluster.get_governance(OperatorId(0)).unwrap();
    let start_height = get_first_height(cluster);
    for height in heights {
        let request = SignatureRequest {
            epoch: governance.get_committee().epoch,
            subject: Subject::Height(Height(height)),
            held_shares: 0,
        };
        let message = Message::Signing(SigningMessage::Requests(vec![request]));
        cluster.inject_message(OperatorId(0), Recipient::All, &message)?;
        cluster.run_for(2_000)?;
        assert!(get_first_height(cluster) >= start_height);
    }
    assert!(get_first_height(cluster) > start_height);
    Ok(())
}

#[test]
fn keep_pruning_while_other_members_answer_requests_for_old_blocks() -> Result<(), Violation> {
    let scenario = Scenario {
        load_ms: 0,
        ..Scenario::new(0, Setup::new(4))
    };
    check_pruning_during_requests(&mut prune_at_one_operator(&scenario)?, 1..=20)
}

#[test]
fn keep_pruning_with_little_disk_space_while_a_member_repeats_a_request() -> Result<(), Violation> {
    let scenario = Scenario {
        load_ms: 0,
        ..Scenario::new(0, Setup::new(4))
    };
    let mut cluster = prune_at_one_operator(&scenario)?;
    (cluster.get_disks(OperatorId(1)).data).set_capacity(Some(1_000_000_000));
    check_pruning_during_requests(&mut cluster, std::iter::repeat_n(1, 20))
}

#[test]
fn reset_block_time_after_the_jump_was_pruned() {
    let scenario = Scenario {
        should_prune_history: true,
        load_ms: 0,
        ..Scenario::new(0, Setup::new(4))
    };
    let operators = OperatorSet::from_iter((0..4).map(OperatorId));
    let mut cluster = Cluster::open(&scenario).unwrap();
    let start_ms = cluster.get_unix_ms();
    (cluster.start_with_future_clocks(&operators, 86_400_000)).unwrap();
    cluster.run_for(150_000).unwrap();
    operators.iter().for_each(|id| cluster.stop_operator(*id));
    // Step 1 of the runbook, with the corrected clocks.
    (operators.iter()).for_each(|id| cluster.start_operator(*id).unwrap());
    cluster.adopt_wall_clocks(&operators).unwrap();
    cluster.run_until_halted(&operators).unwrap();
    operators.iter().for_each(|id| cluster.stop_operator(*id));
    let (file, _) = cluster.restart_registry(&operators).unwrap();
    let first_signed = vidalia_types::Period::from_timestamp(start_ms + 86_400_000 - 290_000);
    assert!(file.document.excluded_periods.contains(&first_signed));
    (operators.iter()).for_each(|id| cluster.start_operator(*id).unwrap());
    cluster.run_until_checkpoint(&operators, 20_000).unwrap();
}
