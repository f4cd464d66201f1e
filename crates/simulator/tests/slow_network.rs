//! The leader timeout grows until the honest members alone commit on a slow network.

use vidalia_consensus::Body;
use vidalia_replica::{Message, Restriction};
use vidalia_simulator::{Cluster, Delivery, OperatorSet, Scenario, Setup, Violation};
use vidalia_types::{OperatorId, ReceiptId, Recipient};

fn sign_with_delay(operator_count: u16, delay_ms: u64, timeout_ms: u64) -> Result<(), Violation> {
    let mut scenario = Scenario::new(0, Setup::new(operator_count));
    scenario.load_ms = 0;
    let mut cluster = Cluster::open(&scenario)?;
    let quorum = operator_count - (operator_count - 1) / 3;
    (quorum..operator_count).for_each(|id| cluster.stop_operator(OperatorId(id)));
    cluster.set_filter(move |_| Delivery::Delay { delay_ms });
    let running = OperatorSet::from_iter((0..quorum).map(OperatorId));
    cluster.run_until_checkpoint(&running, timeout_ms)
}

#[test]
fn sign_with_exactly_a_quorum_at_every_constant_delay() {
    let cases = [4, 7].into_iter().flat_map(|operator_count| {
        let delays_ms = (100..=1_000).step_by(50);
        delays_ms.map(move |delay_ms| (operator_count, delay_ms))
    });
    let failed_cases = Vec::from_iter(
        cases.filter(|&(count, delay_ms)| sign_with_delay(count, delay_ms, 120_000).is_err()),
    );
    assert_eq!(failed_cases, []);
}

#[test]
fn sign_with_one_way_delays_of_several_seconds() {
    let cases = [(4, 1_700), (7, 1_700), (4, 2_300), (7, 2_300), (4, 4_000)];
    let is_failure =
        |(count, delay_ms): &(u16, u64)| sign_with_delay(*count, *delay_ms, 400_000).is_err();
    assert_eq!(Vec::from_iter(cases.into_iter().filter(is_failure)), []);
}

#[test]
fn refuse_old_state_but_prove_named_periods_on_a_slow_network() -> Result<(), Violation> {
    let mut scenario = Scenario::new(0, Setup::new(4));
    scenario.load_ms = 0;
    let operators = OperatorSet::from_iter((0..4).map(OperatorId));
    // A block is seven one-way delays old when its successor executes, and older after a view change.
    for (delay_ms, expects_refusal) in [(400, false), (700, true)] {
        let mut cluster = Cluster::open(&scenario)?;
        cluster.set_filter(move |_| Delivery::Delay { delay_ms });
        cluster.run_for(10_000)?;
        cluster.run_until_checkpoint(&operators, 120_000)?;
        let frontend = cluster.get_frontend(OperatorId(0)).unwrap();
        let mut refusal_count = 0;
        for _ in 0..1_200 {
            cluster.run_for(100)?;
            let status = frontend.get_status();
            refusal_count += u32::from(
                (status.restrictions.get_restrictions()).contains(&Restriction::NoRecentBlock),
            );
            assert!(
                frontend
                    .prove_receipt(ReceiptId(0), status.latest_period)
                    .is_ok()
            );
        }
        assert_eq!(refusal_count > 0, expects_refusal, "{delay_ms} ms");
    }
    Ok(())
}

/// Which links have 2.2 s of silence every 5 s.
#[derive(Clone, Copy)]
enum Silence {
    /// Another pair of a faulty and an honest member.
    OneLink,
    /// Those of another faulty member.
    AllLinks,
}

/// Returns the longest time without a new checkpoint in 150 s. The faulty members only complain.
fn measure_signing_gap_ms(
    seed: u64,
    operator_count: u16,
    silence: Silence,
    compute_delay_ms: fn(&Message) -> u64,
) -> Result<u64, Violation> {
    let mut scenario = Scenario::new(seed, Setup::new(operator_count));
    scenario.load_ms = 0;
    let mut cluster = Cluster::open(&scenario)?;
    let quorum = operator_count - (operator_count - 1) / 3;
    (quorum..operator_count).for_each(|id| cluster.mark_byzantine(OperatorId(id)));
    cluster.set_filter(move |envelope| {
        if envelope.from.0 < quorum {
            Delivery::Delay {
                delay_ms: compute_delay_ms(envelope.message),
            }
        } else {
            Delivery::Drop
        }
    });
    let governance = cluster.get_governance(OperatorId(0)).unwrap();
    let epoch = governance.get_committee().epoch;
    let pairs = Vec::from_iter((quorum..operator_count).flat_map(|faulty| {
        (0..quorum).map(move |honest| (OperatorId(faulty), OperatorId(honest)))
    }));
    let (mut last_period, mut signed_ms, mut max_gap_ms) = (None, 0, 0);
    for now_ms in (0..150_000).step_by(100) {
        for (index, &(faulty, honest)) in pairs.iter().enumerate() {
            let interval = now_ms / 5_000;
            let is_selected = match silence {
                Silence::OneLink => index == interval as usize % pairs.len(),
                Silence::AllLinks => {
                    faulty.0 - quorum == interval as u16 % (operator_count - quorum)
                }
            };
            if is_selected && now_ms % 5_000 < 2_200 {
                continue;
            }
            let status = cluster.get_frontend(honest).unwrap().get_status();
            let view = status.consensus.as_ref().unwrap().view;
            for view in [view, view.get_next()] {
                let signature = Default::default();
                let body = Body::Complaint { view, signature };
                let message = Message::Consensus(vidalia_consensus::Message { epoch, body });
                cluster.inject_message(faulty, Recipient::Operator(honest), &message)?;
            }
        }
        cluster.run_for(100)?;
        let status = cluster.get_frontend(OperatorId(0)).unwrap().get_status();
        if status.latest_period != last_period {
            (last_period, signed_ms) = (status.latest_period, now_ms);
        }
        max_gap_ms = max_gap_ms.max(now_ms - signed_ms);
    }
    Ok(max_gap_ms)
}

#[test]
fn keep_signing_on_a_slow_network_while_faulty_members_leave_and_return() {
    let gaps_ms = [4, 7, 10]
        .map(|count| measure_signing_gap_ms(0, count, Silence::OneLink, |_| 400).unwrap());
    assert!(gaps_ms.iter().all(|gap_ms| *gap_ms < 20_000), "{gaps_ms:?}");
}

fn compute_vote_delay_ms(message: &Message) -> u64 {
    match message {
        Message::Consensus(message)
            if matches!(message.body, Body::Vote { .. } | Body::NewView { .. }) =>
        {
            800
        }
        _ => 0,
    }
}

#[test]
fn keep_signing_with_slow_votes_and_short_round_trips_while_faulty_members_leave_and_return() {
    let gaps_ms = [4, 7, 10].map(|count| {
        measure_signing_gap_ms(0, count, Silence::OneLink, compute_vote_delay_ms).unwrap()
    });
    assert!(gaps_ms.iter().all(|gap_ms| *gap_ms < 20_000), "{gaps_ms:?}");
}

#[test]
fn keep_signing_with_slow_votes_in_every_seed() {
    for seed in 0..20 {
        let gap_ms =
            measure_signing_gap_ms(seed, 10, Silence::OneLink, compute_vote_delay_ms).unwrap();
        assert!(gap_ms < 20_000, "{gap_ms} ms in seed {seed}");
    }
}

#[test]
fn keep_signing_with_slow_votes_while_faulty_members_return_to_all_in_turn() {
    let gap_ms = measure_signing_gap_ms(0, 13, Silence::AllLinks, compute_vote_delay_ms).unwrap();
    assert!(gap_ms < 20_000, "{gap_ms} ms");
}
