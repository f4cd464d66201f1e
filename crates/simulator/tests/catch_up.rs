//! Catch-up and state sync against faulty members, newcomers and former members.

use std::{cell::Cell, rc::Rc, sync::Arc};

use vidalia_ceremony::OperatorSecrets;
use vidalia_consensus::{Body, CONSENSUS_DST, Statement};
use vidalia_crypto::{Bls, SignatureScheme};
use vidalia_governance::GovernanceOperation;
use vidalia_replica::{Message, Status};
use vidalia_simulator::{
    Cluster, Delivery, DisturbanceKind, Envelope, OperatorSet, Scenario, Setup, Violation,
};
use vidalia_sync::{Message as SyncMessage, catch_up};
use vidalia_types::*;

/// Keeps snapshots from replacing block catch-up.
fn disable_snapshots(genesis: &mut Genesis) {
    genesis.parameters.snapshot_interval_periods = 40_000;
}

fn build_set(ids: impl IntoIterator<Item = u16>) -> OperatorSet {
    ids.into_iter().map(OperatorId).collect()
}

fn get_status(cluster: &Cluster, operator: OperatorId) -> Arc<Status> {
    cluster.get_frontend(operator).unwrap().get_status()
}

fn get_body<'a>(envelope: &Envelope<'a>) -> Option<&'a Body> {
    match envelope.message {
        Message::Consensus(message) => Some(&message.body),
        _ => None,
    }
}

fn drop_if(is_dropped: bool) -> Delivery {
    if is_dropped {
        Delivery::Drop
    } else {
        Delivery::Deliver
    }
}

#[test]
fn catch_up_when_one_certificate_commits_more_blocks_than_a_page() -> Result<(), Violation> {
    let scenario = Scenario {
        load_ms: 0,
        ..Scenario::new(0, Setup::new(4))
    };
    let proposed_height = Cell::new(Height(0));
    let mut cluster = Cluster::open_with(&scenario, disable_snapshots)?;
    let (observer, offline) = (OperatorId(0), OperatorId(2));
    cluster.stop_operator(offline);
    cluster.set_filter(|envelope| match get_body(envelope) {
        Some(Body::Vote { data, .. }) => {
            proposed_height.set(data.height);
            drop_if(data.parent_round.get_next() == data.round)
        }
        _ => Delivery::Deliver,
    });
    let block_count = catch_up::CatchUpLimits::default().max_page_blocks + 5;
    cluster.run_until(4_000_000, |cluster| {
        proposed_height.get().0 > get_status(cluster, observer).height.0 + block_count
    })?;
    cluster.set_filter(|_| Delivery::Deliver);
    cluster.run_until_checkpoint(&build_set([0, 1, 3]), 30_000)?;
    cluster.stop_operator(OperatorId(3));
    cluster.start_operator(offline)?;
    cluster.run_until_checkpoint(&build_set(0..3), 15_000)
}

#[test]
fn stay_ready_while_newcomers_claim_heights_and_offer_snapshots() -> Result<(), Violation> {
    let scenario = Scenario::new(0, Setup::new(4));
    let mut cluster = Cluster::open(&scenario)?;
    let newcomers = OperatorSet::from([(); 3].map(|()| cluster.create_newcomer()));
    cluster.propose_membership(&newcomers, &OperatorSet::new());
    cluster.stop_operator(OperatorId(4));
    cluster.set_filter(move |envelope| {
        let mut message = envelope.message.clone();
        match &mut message {
            _ if !newcomers.contains(&envelope.from) => {}
            Message::Consensus(vidalia_consensus::Message {
                body: Body::Progress(progress),
                ..
            }) => progress.committed_height = Height(u64::MAX),
            Message::Sync(SyncMessage::Offers(offers)) => {
                (offers.iter_mut()).for_each(|offer| offer.summary.height = Height(u64::MAX))
            }
            Message::Forward(_) => return Delivery::Drop,
            _ => {}
        }
        Delivery::Replace(Box::new(message))
    });
    for _ in 0..150 {
        cluster.run_for(100)?;
        for status in build_set(0..4)
            .into_iter()
            .map(|member| get_status(&cluster, member))
        {
            assert!(status.is_ready && status.rebuild_count == 0, "{status:?}");
        }
    }
    assert!(get_status(&cluster, OperatorId(6)).consensus.is_some());
    cluster.check_history()
}

#[test]
fn fetch_snapshot_from_fewer_peers_than_the_former_committee_needs() -> Result<(), Violation> {
    let scenario = Scenario {
        should_prune_history: true,
        ..Scenario::new(0, Setup::new(7))
    };
    let mut cluster = Cluster::open(&scenario)?;
    let offline = OperatorId(2);
    cluster.stop_operator(offline);
    cluster.propose_membership(&OperatorSet::new(), &build_set(4..7));
    cluster.run_until(60_000, |cluster| cluster.has_switched(OperatorId(0)))?;
    cluster.run_for(20_000)?;
    (build_set(3..7).into_iter()).for_each(|operator| cluster.stop_operator(operator));
    cluster.start_operator(offline)?;
    cluster.run_until_checkpoint(&build_set(0..3), 20_000)?;
    assert_eq!(get_status(&cluster, offline).rebuild_count, 1);
    cluster.check_history()
}

#[test]
fn catch_up_on_blocks_while_an_offered_snapshot_never_arrives() -> Result<(), Violation> {
    let scenario = Scenario::new(0, Setup::new(4));
    let dropped_count = Cell::new(0);
    let mut cluster = Cluster::open(&scenario)?;
    let offline = OperatorId(2);
    cluster.stop_operator(offline);
    cluster.run_for(120_000)?;
    cluster.set_filter(|envelope| {
        if matches!(
            envelope.message,
            Message::CatchUp(catch_up::Message::Blocks { .. })
        ) {
            return Delivery::Delay { delay_ms: 150 };
        }
        let is_response = matches!(
            envelope.message,
            Message::Sync(SyncMessage::Response {
                item: vidalia_sync::Item::Manifest(_),
                ..
            })
        );
        dropped_count.update(|count| count + u32::from(is_response));
        drop_if(is_response)
    });
    cluster.start_operator(offline)?;
    cluster.run_until(15_000, |cluster| get_status(cluster, offline).signing)?;
    let status = get_status(&cluster, offline);
    assert!(
        dropped_count.get() > 0 && status.rebuild_count == 0 && status.sync.is_none(),
        "{status:?}"
    );
    cluster.check_history()
}

#[test]
fn end_download_that_blocks_overtake_while_responses_arrive() -> Result<(), Violation> {
    let (offline, mut overtaken_count) = (OperatorId(2), 0);
    for seed in 16..48 {
        let mut scenario = Scenario::new(seed, Setup::new(4));
        let slow_jobs = DisturbanceKind::SlowJobs { max_delay_ms: 100 };
        scenario.add_disturbance(&[offline].into(), 0, 60_000, slow_jobs);
        let mut cluster = Cluster::open(&scenario)?;
        cluster.stop_operator(offline);
        cluster.run_for(12_000)?;
        cluster.set_filter(move |envelope| {
            let is_blocks = matches!(envelope.message, Message::CatchUp(_))
                || matches!(get_body(envelope), Some(Body::Block(_)));
            drop_if(is_blocks && envelope.to == offline)
        });
        cluster.start_operator(offline)?;
        cluster.run_until(20_000, |cluster| {
            get_status(cluster, offline).sync.is_some()
        })?;
        let mut delay_ms = 0;
        cluster.set_filter(move |envelope| match envelope.message {
            Message::Sync(SyncMessage::Response { .. }) => {
                delay_ms += seed;
                Delivery::Delay { delay_ms }
            }
            _ => Delivery::Deliver,
        });
        cluster.run_until(20_000, |cluster| {
            let status = get_status(cluster, offline);
            status.signing && status.sync.is_none()
        })?;
        overtaken_count += u32::from(get_status(&cluster, offline).rebuild_count == 0);
    }
    assert!(overtaken_count > 0);
    Ok(())
}

#[test]
fn erase_share_of_operator_that_is_cut_off_during_its_removal() -> Result<(), Violation> {
    for should_prune_history in [false, true] {
        let scenario = Scenario {
            should_prune_history,
            ..Scenario::new(0, Setup::new(5))
        };
        let mut cluster = Cluster::open(&scenario)?;
        let removed = OperatorId(4);
        cluster.set_filter(move |envelope| drop_if(envelope.to == removed));
        cluster.propose_membership(&OperatorSet::new(), &[removed].into());
        cluster.run_until(60_000, |cluster| cluster.has_switched(OperatorId(0)))?;
        cluster.run_for(20_000)?;
        for member in build_set(0..4) {
            cluster.stop_operator(member);
            cluster.start_operator(member)?;
        }
        assert!(get_status(&cluster, removed).ceremony.has_share);
        cluster.set_filter(|_| Delivery::Deliver);
        cluster.run_until(15_000, |cluster| {
            !get_status(cluster, removed).ceremony.has_share
        })?;
    }
    Ok(())
}

#[test]
fn execute_promptly_while_a_member_answers_batch_requests_ever_later() -> Result<(), Violation> {
    let scenario = Scenario::new(0, Setup::new(4));
    let mut cluster = Cluster::open_with(&scenario, disable_snapshots)?;
    let leader = get_status(&cluster, OperatorId(0))
        .consensus
        .as_ref()
        .unwrap()
        .leader;
    let [target, faulty] = [1, 2].map(|offset| OperatorId((leader.0 + offset) % 4));
    let start_ms = cluster.get_unix_ms();
    cluster.set_filter(
        move |envelope| match (envelope.message, get_body(envelope)) {
            (_, Some(Body::Batch(batch))) => {
                drop_if(envelope.to == target && batch.header.lane == faulty)
            }
            // The faulty member is the first to report each commit.
            (_, Some(Body::Progress(_))) if envelope.to == target && envelope.from != faulty => {
                Delivery::Delay { delay_ms: 150 }
            }
            (Message::CatchUp(catch_up::Message::Batches { height, .. }), _)
                if envelope.from == faulty =>
            {
                let delay_ms = ((envelope.unix_ms - start_ms) / 10).min(750);
                if height.0 % 40 == 0 {
                    Delivery::Drop
                } else {
                    Delivery::Delay { delay_ms }
                }
            }
            _ => Delivery::Deliver,
        },
    );
    let mut max_lag_ms = 0;
    for _ in 0..300 {
        let rejected = GovernanceOperation::RequestReshare { epoch: Epoch(0) };
        cluster.submit_governance(faulty, faulty, &rejected)?;
        cluster.run_for(100)?;
        max_lag_ms =
            max_lag_ms.max(cluster.get_unix_ms() - get_status(&cluster, target).block_timestamp_ms);
    }
    assert!((600..1_500).contains(&max_lag_ms), "{max_lag_ms} ms");
    Ok(())
}

#[test]
fn keep_running_when_a_member_adds_a_surplus_batch_to_the_requested_ones() -> Result<(), Violation>
{
    let scenario = Scenario::new(0, Setup::new(4));
    let altered_count = &Cell::new(0);
    let mut cluster = Cluster::open(&scenario)?;
    let status = get_status(&cluster, OperatorId(0));
    let leader = status.consensus.as_ref().unwrap().leader;
    let [target, faulty] = [1, 2].map(|offset| OperatorId((leader.0 + offset) % 4));
    let mut surplus_batch = None;
    cluster.set_filter(
        move |envelope| match (envelope.message, get_body(envelope)) {
            (_, Some(Body::Batch(batch))) if batch.header.lane == faulty => {
                drop_if(envelope.to == target && surplus_batch.is_some())
            }
            (_, Some(Body::Batch(batch))) => {
                surplus_batch.get_or_insert_with(|| Batch::clone(batch));
                Delivery::Deliver
            }
            // The faulty member is the first to report each commit.
            (_, Some(Body::Progress(_))) if envelope.to == target && envelope.from != faulty => {
                Delivery::Delay { delay_ms: 150 }
            }
            (Message::CatchUp(catch_up::Message::Batches { height, batches }), _)
                if envelope.from == faulty =>
            {
                altered_count.update(|count| count + 1);
                Delivery::Replace(Box::new(Message::CatchUp(catch_up::Message::Batches {
                    height: *height,
                    batches: batches.iter().chain(&surplus_batch).cloned().collect(),
                })))
            }
            _ => Delivery::Deliver,
        },
    );
    for _ in 0..50 {
        let rejected = GovernanceOperation::RequestReshare { epoch: Epoch(0) };
        cluster.submit_governance(faulty, faulty, &rejected)?;
        cluster.run_for(100)?;
    }
    assert!(altered_count.get() > 0);
    cluster.stop_operator(faulty);
    cluster.run_until_checkpoint(&[target].into(), 5_000)
}

/// Returns the messages that commit a child of `parent` with the votes of `voters`,
/// which are the first members.
fn forge_commit(
    registry_id: &RegistryId,
    voters: &[OperatorSecrets],
    parent: &Block,
    is_final: bool,
) -> [Message; 2] {
    let mut block = Block {
        round: parent.round.get_next(),
        height: parent.height.get_next(),
        timestamp_ms: parent.timestamp_ms + 1,
        is_final,
        activates: true,
        batches: Vec::new(),
        ..*parent
    };
    block.parent.data.block_hash = parent.compute_hash(registry_id);
    let (hash, round) = (
        block.compute_hash(registry_id),
        Round {
            view: View(1_000),
            index: 1,
        },
    );
    let (id, height) = (block.get_restart_id(), block.height);
    let data = match is_final {
        true => vidalia_types::Handover { id, height, hash }.build_vote(),
        false => VoteData::from_last_block(round, height, hash),
    };
    let statement = Statement::Vote(data).build_message(registry_id, parent.epoch);
    let sign_vote = |voter: &OperatorSecrets| Bls.sign(&voter.vote_key, CONSENSUS_DST, &statement);
    let votes = Multisignature {
        signers: (1 << voters.len()) - 1,
        signature: Bls
            .aggregate(&Vec::from_iter(voters.iter().map(sign_vote)))
            .unwrap(),
    };
    [
        Body::Certificate(QuorumCertificate { data, votes }),
        Body::Block(Arc::new(block)),
    ]
    .map(|body| {
        Message::Consensus(vidalia_consensus::Message {
            epoch: parent.epoch,
            body,
        })
    })
}

const VICTIM: OperatorId = OperatorId(6);

fn build_bls_scenario() -> Scenario {
    Scenario::new(
        0,
        Setup {
            has_real_signatures: true,
            ..Setup::new(7)
        },
    )
}

/// Returns a commit of the next block of `VICTIM` that a quorum of founders forges.
fn forge_next_block(cluster: &Cluster, is_final: bool) -> [Message; 2] {
    let voters = [0, 1, 2, 3, 4].map(|id| cluster.load_secrets(OperatorId(id)));
    let log = cluster.get_frontend(VICTIM).unwrap().get_log();
    let (parent, _) = log.read_block(log.get_last_height()).unwrap().unwrap();
    forge_commit(
        &cluster.get_genesis().compute_registry_id(),
        &voters,
        &parent,
        is_final,
    )
}

/// Starts `VICTIM`, which for one second receives only answers to its probe, and `messages` from `sender`.
fn start_victim(
    cluster: &mut Cluster,
    sender: OperatorId,
    messages: &[Message],
) -> Result<(), Violation> {
    cluster.start_operator(VICTIM)?;
    cluster.set_filter(|envelope| {
        drop_if(envelope.to == VICTIM && !matches!(envelope.message, Message::Ancestry(_)))
    });
    for message in messages.iter().cycle().take(10) {
        cluster.inject_message(sender, Recipient::Operator(VICTIM), message)?;
        cluster.run_for(100)?;
    }
    cluster.set_filter(|_| Delivery::Deliver);
    Ok(())
}

#[test]
fn ignore_block_that_former_operators_certify_for_an_old_disk() -> Result<(), Violation> {
    let scenario = build_bls_scenario();
    let mut cluster = Cluster::open_with(&scenario, disable_snapshots)?;
    let (forged, old_disks) = (
        forge_next_block(&cluster, false),
        cluster.get_disks(VICTIM).copy_files(),
    );
    let added = OperatorSet::from([(); 2].map(|()| cluster.create_newcomer()));
    cluster.propose_membership(&added, &build_set(0..5));
    cluster.run_until(60_000, |cluster| cluster.has_switched(VICTIM))?;
    cluster.run_until_checkpoint(&build_set(5..9), 10_000)?;
    cluster.stop_operator(VICTIM);
    let disks = cluster.get_disks(VICTIM);
    (disks.data, disks.bulk) = (old_disks.data, old_disks.bulk);
    // Operator 5 is faulty, and a member of both committees.
    start_victim(&mut cluster, OperatorId(5), &forged)?;
    cluster.run_until(15_000, |cluster| get_status(cluster, VICTIM).signing)?;
    cluster.check_history()
}

#[test]
fn rebuild_after_certified_final_block_without_a_switch() -> Result<(), Violation> {
    let scenario = build_bls_scenario();
    let mut cluster = Cluster::open(&scenario)?;
    let forged = forge_next_block(&cluster, true);
    cluster.stop_operator(VICTIM);
    cluster.mark_byzantine(VICTIM);
    start_victim(&mut cluster, OperatorId(0), &forged)?;
    assert_eq!(get_status(&cluster, VICTIM).rebuild_count, 1);
    cluster.stop_operator(VICTIM);
    cluster.start_operator(VICTIM)?;
    cluster.run_until(30_000, |cluster| get_status(cluster, VICTIM).signing)
}

/// On a slow link, another download would take the bandwidth with which blocks gain on the chain.
#[test]
fn catch_up_by_blocks_after_a_snapshot_that_is_outdated_at_its_arrival() -> Result<(), Violation> {
    let scenario = Scenario::new(0, Setup::new(4));
    let (mut cluster, operator) = (Cluster::open(&scenario)?, OperatorId(3));
    cluster.stop_operator(operator);
    cluster.run_for(60_000)?;
    cluster.start_operator(operator)?;
    let frontend = cluster.get_frontend(operator).unwrap();
    let delay_blocks = |envelope: &vidalia_simulator::Envelope| match envelope.message {
        Message::CatchUp(_) => Delivery::Delay { delay_ms: 300 },
        _ => Delivery::Deliver,
    };
    cluster.set_filter(delay_blocks);
    cluster.run_until(30_000, |_| frontend.get_status().rebuild_count == 1)?;
    cluster.set_filter(move |envelope| match envelope.to == operator {
        true => Delivery::Drop,
        false => Delivery::Deliver,
    });
    cluster.run_for(120_000)?;
    cluster.set_filter(delay_blocks);
    cluster.run_until(120_000, |_| frontend.get_status().signing)?;
    assert_eq!(frontend.get_status().rebuild_count, 1);
    Ok(())
}

/// Returns the bytes of blocks and snapshots that an operator fetches after an outage of 60 s.
fn measure_recovery_bytes(are_snapshots_offered: bool) -> Result<usize, Violation> {
    let scenario = Scenario {
        load_ms: 1_000,
        ..Scenario::new(0, Setup::new(4))
    };
    let mut cluster = Cluster::open_with(&scenario, |genesis| {
        genesis.parameters.snapshot_interval_periods = 6;
        genesis.test_state.as_mut().unwrap().receipt_count = 65_536;
    })?;
    let operator = OperatorId(3);
    cluster.stop_operator(operator);
    cluster.run_for(60_000)?;
    let byte_count = Rc::new(Cell::new(0));
    let counter = byte_count.clone();
    cluster.set_filter(move |envelope| match envelope.message {
        Message::Sync(SyncMessage::Offers(_)) if !are_snapshots_offered => Delivery::Drop,
        Message::Sync(_) | Message::CatchUp(_) if envelope.to == operator => {
            counter.set(counter.get() + encode(envelope.message).len());
            Delivery::Delay { delay_ms: 600 }
        }
        _ => Delivery::Deliver,
    });
    cluster.start_operator(operator)?;
    cluster.run_until(120_000, |cluster| get_status(cluster, operator).signing)?;
    Ok(byte_count.get())
}

#[test]
fn download_no_snapshot_that_is_larger_than_the_missing_blocks() {
    let [block_bytes, actual_bytes] =
        [false, true].map(|is_offered| measure_recovery_bytes(is_offered).unwrap());
    assert!(
        actual_bytes <= block_bytes * 3 / 2,
        "actual_bytes {actual_bytes}, block_bytes {block_bytes}"
    );
}
