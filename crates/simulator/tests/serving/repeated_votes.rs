//! A repeated vote needs no write, but still follows the write of the first.

use std::cell::Cell;

use vidalia_consensus::Body;
use vidalia_simulator::{Cluster, Delivery};
use vidalia_types::{OperatorId, Recipient};

use crate::{
    build_idle_scenario,
    known_issues::{find_body, get_consensus_position},
};

#[test]
fn repeat_vote_without_a_write() {
    let (scenario, vote_count) = (build_idle_scenario(0, 4), Cell::new(0));
    let proposal = Cell::new(None);
    let mut cluster = Cluster::open(&scenario).unwrap();
    cluster.run_for(1_000).unwrap();
    let (_, leader) = get_consensus_position(&cluster);
    let voter = OperatorId((leader.0 + 1) % 4);
    // The voter gets one proposal, and nothing after it.
    let (mut has_proposal, proposal, vote_count) = (false, &proposal, &vote_count);
    cluster.set_filter(move |envelope| {
        let body = find_body(envelope.message);
        if has_proposal && envelope.from == voter && matches!(body, Some(Body::Vote { .. })) {
            vote_count.set(vote_count.get() + 1);
        }
        if envelope.to == voter && has_proposal {
            return Delivery::Drop;
        }
        if envelope.to == voter && matches!(body, Some(Body::Proposal(_))) {
            proposal.set(Some(envelope.message.clone()));
            has_proposal = true;
        }
        Delivery::Deliver
    });
    cluster.run_until(1_000, |_| vote_count.get() > 0).unwrap();
    cluster.run_for(100).unwrap();
    let count_writes = |cluster: &mut Cluster| cluster.get_disks(voter).data.get_operation_count();
    let (earlier_count, message) = (count_writes(&mut cluster), proposal.take().unwrap());
    vote_count.set(0);
    let recipient = Recipient::Operator(voter);
    cluster.inject_message(leader, recipient, &message).unwrap();
    cluster.run_until(1_000, |_| vote_count.get() > 0).unwrap();
    let write_count = count_writes(&mut cluster) - earlier_count;
    assert_eq!(write_count, 0);
}
