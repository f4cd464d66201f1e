//! A faulty member sends well-formed messages whose numbers are at their bounds.

use vidalia_checkpoint::{Message as SigningMessage, SignatureRequest, Subject};
use vidalia_consensus::{BatchQuery, Body, Progress, sign_batch};
use vidalia_replica::{Message, TimeMessage};
use vidalia_simulator::{Cluster, Delivery, OperatorSet, Scenario, Setup, Violation};
use vidalia_sync::{Item, Message as SyncMessage, catch_up};
use vidalia_types::*;

fn list_consensus_bodies(lane: OperatorId, first: u64, second: u64) -> Vec<Body> {
    let build_progress = |length| Progress {
        view: View(second),
        committed_height: Height(first),
        is_voting: true,
        work_delay_ms: first as u16,
        is_saturated: second > 0,
        held_sequences: vec![second; length],
        sent_ms: second as u16,
        echoes_ms: vec![Some(first as u16); length],
    };
    let mut certificate = QuorumCertificate::default();
    certificate.votes.signers = u128::MAX;
    certificate.data.round = Round {
        view: View(first),
        index: second,
    };
    let (view, signature) = (View(first), BlsSignature::default());
    vec![
        Body::Report(build_progress(0)),
        Body::Report(build_progress(1_000)),
        Body::Progress(build_progress(4)),
        Body::BatchRequest(vec![BatchQuery {
            lane,
            sequence: first,
            digest: None,
        }]),
        Body::Complaint { view, signature },
        Body::NewView {
            view,
            signature,
            highest: Box::new(certificate),
        },
    ]
}

fn list_other_messages(epoch: Epoch, first: u64, second: u64) -> Vec<Message> {
    let (start, end) = (Height(first), Height(second));
    let min_id = vidalia_types::RestartId::from_epoch_end(Epoch(second as u32));
    let subjects = [Subject::Height(start), Subject::Period(Period(second))];
    let signature_requests = subjects.map(|subject| SignatureRequest {
        epoch,
        subject,
        held_shares: 0,
    });
    #[rustfmt::skip]
    let (items, requests, others) = (
        [
            Item::History { start, end },
            Item::ExecutionHashes { start, end },
            Item::HistoryStart(end),
            Item::RetainedHeights(end),
            Item::SignedState(end),
            Item::StateClaim(end),
            Item::HistoryEnd(end),
            Item::RecordProof { height: start, last: end },
            Item::RetainedPeriods(Period(second)),
            Item::Terms { start: first, end: second },
            Item::Checkpoints { start: Period(first), end: Period(second) },
        ],
        [
            catch_up::Request::Blocks { first: start, last: None, min_id },
            catch_up::Request::Blocks { first: start, last: Some(end), min_id },
            catch_up::Request::Batches { height: start, indices: vec![0, 0, u16::MAX] },
        ],
        [
            Message::Signing(SigningMessage::Requests(signature_requests.into())),
            Message::CatchUp(catch_up::Message::Committed(end)),
            Message::Time(TimeMessage::Report { sent_ms: first, unix_ms: second }),
        ],
    );
    (others.into_iter())
        .chain(items.map(|item| Message::Sync(SyncMessage::Request(item))))
        .chain(requests.map(|request| Message::CatchUp(catch_up::Message::Request(request))))
        .collect()
}

#[test]
fn keep_leader_and_log_when_a_member_sends_extreme_values() -> Result<(), Violation> {
    let mut scenario = Scenario::new(0, Setup::new(4));
    scenario.load_ms = 40_000;
    let mut cluster = Cluster::open(&scenario)?;
    cluster.run_for(2_000)?;
    let get_status = |cluster: &Cluster, id| cluster.get_frontend(id).unwrap().get_status();
    let initial = get_status(&cluster, OperatorId(0));
    let consensus = initial.consensus.as_ref().unwrap();
    let mut honest = OperatorSet::from_iter((0..4).map(OperatorId));
    let has_no_role = |id: &OperatorId| *id != consensus.leader;
    let faulty = honest.iter().copied().find(has_no_role).unwrap();
    honest.remove(&faulty);
    cluster.mark_byzantine(faulty);
    // Its true reports would replace the injected ones.
    cluster.set_filter(move |envelope| match envelope.message {
        Message::Consensus(_) if envelope.from == faulty => Delivery::Drop,
        _ => Delivery::Deliver,
    });
    let governance = cluster.get_governance(faulty).unwrap();
    let epoch = governance.get_committee().epoch;
    let registry_id = cluster.get_genesis().compute_registry_id();
    let key = cluster.load_secrets(faulty).identity_key;
    let values = [0, 1, initial.height.0, 1 << 32, u64::MAX - 1, u64::MAX];
    for (first, second) in
        (values.into_iter()).flat_map(|first| values.map(|second| (first, second)))
    {
        let batch = sign_batch(&registry_id, &key, (epoch, faulty, first), vec![0; 8]);
        let messages = (list_consensus_bodies(faulty, first, second).into_iter())
            .chain([Body::Batch(batch)])
            .map(|body| Message::Consensus(vidalia_consensus::Message { epoch, body }))
            .chain(list_other_messages(epoch, first, second));
        for message in messages {
            cluster.inject_message(faulty, Recipient::All, &message)?;
        }
        // A report with an earlier `sent_ms` is ignored for 1 s.
        cluster.run_for(1_100)?;
    }
    cluster.run_for(3_000)?;
    cluster.run_until_checkpoint(&honest, 5_000)?;
    for operator in honest {
        let status = get_status(&cluster, operator);
        assert_eq!(status.consensus.as_ref().unwrap().view, consensus.view);
        assert_eq!(status.rebuild_count, 0);
        assert!(status.executed_request_count > initial.executed_request_count);
        let log = cluster.get_frontend(operator).unwrap().get_log();
        assert_eq!(log.list_gaps(), []);
    }
    cluster.check_history()
}
