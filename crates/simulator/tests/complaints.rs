//! Faulty members complain about every honest leader, and never about one of their own.

use vidalia_consensus::Body;
use vidalia_replica::Message;
use vidalia_simulator::{
    Cluster, Delivery, Envelope, FaultKind, LeaderMode, OperatorSet, Scenario, Setup, Violation,
};
use vidalia_types::OperatorId;

/// Returns the delay of a message on a network whose longest delay is the second parameter.
type DelayModel = fn(&Envelope, u64) -> u64;

#[rustfmt::skip]
const DELAY_MODELS: [(&str, DelayModel); 6] = [
    ("constant", |_, max_ms| max_ms),
    ("bursts", |envelope, max_ms| max_ms - envelope.unix_ms % max_ms),
    ("slow sender", |envelope, max_ms| max_ms * u64::from(envelope.from.0 == 0)),
    ("slow receiver", |envelope, max_ms| max_ms * u64::from(envelope.to.0 == 0)),
    ("bursts from one sender", |envelope, max_ms| (max_ms - envelope.unix_ms % max_ms) * u64::from(envelope.from.0 == 0)),
    ("bursts to one receiver", |envelope, max_ms| (max_ms - envelope.unix_ms % max_ms) * u64::from(envelope.to.0 == 0)),
];

/// The faulty members neither vote nor propose, and end views 200 ms before each burst.
fn sign_with_delays(
    setup: Setup,
    compute_delay_ms: DelayModel,
    max_delay_ms: u64,
) -> Result<(), Violation> {
    let operator_count = setup.operator_count;
    let mut scenario = Scenario::new(0, setup);
    let quorum = operator_count - (operator_count - 1) / 3;
    scenario.load_ms = 0;
    scenario.faulty = (quorum..operator_count).map(OperatorId).collect();
    let kind = FaultKind::SilentLeader(LeaderMode::NoProposal);
    scenario.add_fault(&scenario.faulty.clone(), 0, None, kind);
    let mut cluster = Cluster::open(&scenario)?;
    cluster.run_for(3_000)?;
    cluster.set_filter(move |envelope| match envelope.message {
        _ if envelope.to.0 >= quorum => Delivery::Deliver,
        _ if envelope.from.0 < quorum => Delivery::Delay {
            delay_ms: compute_delay_ms(envelope, max_delay_ms),
        },
        Message::Consensus(message)
            if matches!(
                message.body,
                Body::Complaint { .. } | Body::ViewCertificate(_) | Body::Progress(_)
            ) =>
        {
            let delay_ms = max_delay_ms - (envelope.unix_ms + 200) % max_delay_ms;
            Delivery::Delay { delay_ms }
        }
        _ => Delivery::Drop,
    });
    let honest = OperatorSet::from_iter((0..quorum).map(OperatorId));
    (0..2).try_for_each(|_| cluster.run_until_checkpoint(&honest, 40_000))
}

#[test]
fn sign_on_uneven_networks_while_faulty_members_only_complain() {
    let failed_names = Vec::from_iter(
        (DELAY_MODELS.into_iter())
            .filter(|(_, model)| {
                sign_with_delays(Setup::with_fixed_leaders(16), *model, 1_100).is_err()
            })
            .map(|(name, _)| name),
    );
    assert!(failed_names.is_empty(), "{failed_names:?}");
}

#[test]
fn sign_on_a_slow_network_in_another_order_of_leaders() {
    sign_with_delays(Setup::new(16), DELAY_MODELS[0].1, 1_100).unwrap();
}
