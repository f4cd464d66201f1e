//! Honest owners that restart together remember their unordered batches.

use std::{
    cell::{Cell, RefCell},
    collections::BTreeMap,
};

use vidalia_consensus::{Body, ForkEvidence};
use vidalia_governance::GovernanceOperation;
use vidalia_replica::Message;
use vidalia_simulator::{Cluster, Delivery, Scenario, Setup, Violation};
use vidalia_types::{Epoch, OperatorId, Recipient};

const HONEST: [OperatorId; 3] = [OperatorId(0), OperatorId(1), OperatorId(2)];
const FAULTY: OperatorId = OperatorId(3);
const STEP_MS: u64 = 200;

/// Submits a request to each honest operator and runs for `STEP_MS`. Returns whether all admitted it.
fn submit_requests(cluster: &mut Cluster) -> Result<bool, Violation> {
    let operation = GovernanceOperation::RequestReshare { epoch: Epoch(0) };
    let mut are_admitted = true;
    for id in HONEST {
        are_admitted &= cluster.submit_governance(id, id, &operation)?;
    }
    cluster.run_for(STEP_MS)?;
    Ok(are_admitted)
}

/// Returns the number of forks that `FAULTY` sees, if the others restart after
/// `stalled_step_count` steps without a commit, and for how long they then refuse requests.
fn measure_forks(stalled_step_count: usize) -> Result<(usize, u64), Violation> {
    let mut scenario = Scenario::new(0, Setup::new(4));
    scenario.load_ms = 0;
    let (forks, is_stalled) = (&RefCell::new(BTreeMap::new()), &Cell::new(false));
    let first_versions = &RefCell::new(BTreeMap::new());
    let mut cluster = Cluster::open(&scenario)?;
    cluster.mark_byzantine(FAULTY);
    cluster.set_filter(move |envelope| match envelope.message {
        _ if envelope.from == FAULTY => Delivery::Drop,
        Message::Consensus(message) => match &message.body {
            Body::Vote { .. } if is_stalled.get() => Delivery::Drop,
            Body::Batch(batch) if envelope.to == FAULTY => {
                let key = (batch.header.lane, batch.header.sequence);
                let version = (batch.header, batch.signature);
                let first = *first_versions.borrow_mut().entry(key).or_insert(version);
                if first != version {
                    forks
                        .borrow_mut()
                        .insert(key, ForkEvidence([first, version]));
                }
                Delivery::Deliver
            }
            _ => Delivery::Deliver,
        },
        _ => Delivery::Deliver,
    });
    let governance = cluster.get_governance(HONEST[0]).unwrap();
    let epoch = governance.get_committee().epoch;
    cluster.run_for(4_000)?;
    is_stalled.set(true);
    for _ in 0..stalled_step_count {
        submit_requests(&mut cluster)?;
    }
    HONEST.into_iter().for_each(|id| cluster.stop_operator(id));
    is_stalled.set(false);
    for id in HONEST {
        cluster.start_operator(id)?;
    }
    cluster.run_for(10_000)?;
    let mut refusal_ms = 0;
    for _ in 0..20_000 / STEP_MS {
        let known_forks = forks.borrow().clone();
        for evidence in known_forks.values() {
            let body = Body::ForkEvidence(Box::new(*evidence));
            let message = Message::Consensus(vidalia_consensus::Message { epoch, body });
            cluster.inject_message(FAULTY, Recipient::All, &message)?;
        }
        refusal_ms += STEP_MS * u64::from(!submit_requests(&mut cluster)?);
    }
    Ok((forks.take().len(), refusal_ms))
}

#[test]
fn fork_no_honest_lane_after_a_joint_restart() {
    let results = [3, 16].map(|step_count| measure_forks(step_count).unwrap());
    assert_eq!(results, [(0, 0); 2]);
}

#[test]
fn close_lane_for_one_penalty_after_a_wipe_if_only_a_faulty_peer_has_the_last_batch() {
    let mut scenario = Scenario::new(0, Setup::new(4));
    scenario.load_ms = 0;
    let (owner, versions) = (HONEST[0], &RefCell::new(Vec::new()));
    let is_wiped = &Cell::new(false);
    let mut cluster = Cluster::open(&scenario).unwrap();
    cluster.mark_byzantine(FAULTY);
    cluster.run_for(4_000).unwrap();
    cluster.set_filter(move |envelope| match envelope.message {
        Message::Consensus(message) => match &message.body {
            Body::Batch(batch) if batch.header.lane == owner => {
                if (envelope.from, envelope.to) == (owner, FAULTY) {
                    versions.borrow_mut().push((batch.header, batch.signature));
                }
                if is_wiped.get() {
                    Delivery::Deliver
                } else {
                    Delivery::Drop
                }
            }
            Body::Proposal(_) if envelope.from == owner && !is_wiped.get() => Delivery::Drop,
            _ => Delivery::Deliver,
        },
        _ => Delivery::Deliver,
    });
    let governance = cluster.get_governance(owner).unwrap();
    let epoch = governance.get_committee().epoch;
    let operation = GovernanceOperation::RequestReshare { epoch: Epoch(0) };
    let submit_request = |cluster: &mut Cluster| {
        let is_admitted = cluster.submit_governance(owner, owner, &operation).unwrap();
        cluster.run_for(STEP_MS).unwrap();
        is_admitted
    };
    assert!(submit_request(&mut cluster));
    cluster.stop_operator(owner);
    cluster.get_disks(owner).wipe_data();
    is_wiped.set(true);
    cluster.start_operator(owner).unwrap();
    let has_new_batch = |cluster: &mut Cluster| {
        submit_request(cluster);
        versions.borrow().len() > 1
    };
    cluster.run_until(60_000, has_new_batch).unwrap();
    let evidence = ForkEvidence([0, 1].map(|index| versions.borrow()[index]));
    let body = Body::ForkEvidence(Box::new(evidence));
    let message = Message::Consensus(vidalia_consensus::Message { epoch, body });
    (cluster.inject_message(FAULTY, Recipient::All, &message)).unwrap();
    cluster.run_for(STEP_MS).unwrap();
    for _ in 0..10_000 / STEP_MS {
        submit_request(&mut cluster);
    }
    let status = cluster.get_frontend(owner).unwrap().get_status();
    assert!(status.consensus.as_ref().unwrap().is_voting);
    assert!(!submit_request(&mut cluster));
    cluster.run_for(6_000).unwrap();
    assert!(submit_request(&mut cluster));
}
