//! Requests for signatures on periods and blocks of any age, from a faulty member.

use std::cell::RefCell;

use vidalia_checkpoint::{MAX_MESSAGE_ITEMS, Message as SigningMessage, SignatureRequest, Subject};
use vidalia_replica::Message;
use vidalia_simulator::{Cluster, Delivery, OperatorSet, Scenario, Setup, Violation};
use vidalia_types::{Epoch, Height, OperatorId, Period, Recipient};

const FAULTY: OperatorId = OperatorId(3);
/// Longer than the signer keeps periods and digests.
const HALT_MS: u64 = 400_000;

#[test]
fn sign_only_true_statements_for_a_member_that_requests_every_subject() -> Result<(), Violation> {
    let scenario = Scenario::new(0, Setup::new(4));
    let shares = RefCell::new(Vec::new());
    let mut cluster = Cluster::open(&scenario)?;
    let operators = OperatorSet::from_iter((0..4).map(OperatorId));
    let first_period = Period::from_timestamp(cluster.get_unix_ms());
    cluster.run_for(8_000)?;
    // No share reaches an honest operator, so the last periods before the halt stay unsigned.
    cluster.set_filter(|envelope| match envelope.message {
        Message::Signing(SigningMessage::Shares(sent)) => {
            shares.borrow_mut().extend(sent.iter().copied());
            Delivery::Drop
        }
        _ => Delivery::Deliver,
    });
    cluster.run_for(8_000)?;
    operators.iter().for_each(|id| cluster.stop_operator(*id));
    let halt_period = Period::from_timestamp(cluster.get_unix_ms());
    cluster.run_for(HALT_MS)?;
    (operators.iter()).try_for_each(|id| cluster.start_operator(*id))?;
    cluster.run_for(10_000)?;
    shares.take();

    let log = cluster.get_frontend(OperatorId(0)).unwrap().get_log();
    let periods = (first_period.0..halt_period.0 + 10).chain([0, u64::MAX]);
    let heights = (0..log.get_last_height().0 + 10).chain([u64::MAX]);
    let subjects =
        (periods.map(Period).map(Subject::Period)).chain(heights.map(Height).map(Subject::Height));
    let requests = Vec::from_iter(subjects.map(|subject| SignatureRequest {
        epoch: Epoch(0),
        subject,
        held_shares: 0,
    }));
    // The first request loads a statement, and the second gets its share.
    for chunk in requests
        .chunks(MAX_MESSAGE_ITEMS)
        .flat_map(|chunk| [chunk; 2])
    {
        let message = Message::Signing(SigningMessage::Requests(chunk.to_vec()));
        cluster.inject_message(FAULTY, Recipient::All, &message)?;
        cluster.run_for(700)?;
    }

    let digests = Vec::from_iter(
        (1..=log.get_executed_height().0)
            .map(|height| log.read_execution(Height(height)).unwrap().unwrap().digest),
    );
    let mut old_subjects = Vec::new();
    for share in shares.take() {
        let expected = (digests.iter()).rfind(|digest| match share.subject {
            Subject::Period(period) => digest.record.timestamp_ms < period.get_end_ms(),
            Subject::Height(height) => digest.record.height == height,
        });
        assert_eq!(Some(share.root), expected.map(|digest| digest.state_root));
        if expected.unwrap().record.timestamp_ms < Period(halt_period.0 - 2).get_end_ms() {
            old_subjects.push(share.subject);
        }
    }
    assert!(old_subjects.contains(&Subject::Period(Period(halt_period.0 - 2))));
    assert!(old_subjects.contains(&Subject::Height(Height(1))));
    cluster.set_filter(|_| Delivery::Deliver);
    cluster.run_until_checkpoint(&operators, 5_000)
}
