//! Messages and verifications while signatures are late, in a committee of 31.

mod common;

use std::{cell::RefCell, rc::Rc};

use common::*;
use vidalia_checkpoint::*;
use vidalia_types::{Epoch, Height, OperatorId, hash_value};

const MEMBER_COUNT: usize = 31;
const FAULTY_COUNT: usize = 10;
const BLOCK_COUNT: u64 = 40;

/// The messages that were delivered, with their senders.
type Trace = Rc<RefCell<Vec<(usize, Message)>>>;

/// Returns a network and its first combiner. `filter` gets a sender's distance after that combiner.
fn create_network(filter: fn(usize, &mut Message) -> bool) -> (Network, usize, Trace) {
    let mut network = Network::new(MEMBER_COUNT, 0);
    let (combiner, trace) = (network.get_combiner(0), Trace::default());
    let writer = trace.clone();
    network.set_filter(move |from, _, message| {
        let is_delivered = filter((from + MEMBER_COUNT - combiner) % MEMBER_COUNT, message);
        (writer.borrow_mut()).extend(is_delivered.then(|| (from, message.clone())));
        is_delivered
    });
    (network, combiner, trace)
}

/// Executes a block every 100 ms and seals a period every 2 s; operator `slow` is `lag_blocks`
/// behind. Each operator has a client that requests every block 300 ms after its execution.
fn run_load(network: &mut Network, slow: usize, lag_blocks: u64) {
    for step in 0..BLOCK_COUNT + lag_blocks + 10 {
        for index in 0..MEMBER_COUNT {
            let lag = if index == slow { lag_blocks } else { 0 };
            let find_height =
                |age| (step.checked_sub(lag + age)).filter(|height| *height < BLOCK_COUNT);
            if let Some(height) = find_height(0) {
                network.execute_block(index..index + 1, height, 1);
                if height % 20 == 0 {
                    network.seal_periods(index..index + 1, height / 20..height / 20 + 1);
                }
            }
            for height in (3..60).step_by(3).filter_map(find_height) {
                network.update_signers(index..index + 1, |signer, now| {
                    signer.request_signature(now, Subject::Height(Height(height)))
                });
            }
        }
        network.run_for(100);
    }
}

fn compute_max_latency_ms(network: &Network, index: usize) -> u64 {
    let signed_at_ms = &network.operators[index].signed_at_ms;
    (0..BLOCK_COUNT)
        .map(|height| signed_at_ms[&Subject::Height(Height(height))] - 100 * height)
        .max()
        .unwrap()
}

#[test]
fn keep_combiner_and_bound_traffic_when_last_share_is_late() {
    for lag_blocks in [10, 25] {
        let (mut network, combiner, trace) =
            create_network(|distance, _| !(1..=FAULTY_COUNT).contains(&distance));
        let [slow, observer] =
            [1, 2].map(|offset| (combiner + MEMBER_COUNT - offset) % MEMBER_COUNT);
        run_load(&mut network, slow, lag_blocks);
        assert_eq!(
            compute_max_latency_ms(&network, observer),
            100 * lag_blocks + 2 * STEP_MS
        );
        let trace = trace.borrow();
        assert!(!(trace.iter()).any(|(_, message)| matches!(message, Message::CombinerTerms(_))));
        let sent_count = trace.iter().filter(|(from, _)| *from == observer).count() as u64;
        let rate = sent_count * 1_000 / network.now.monotonic_ms;
        assert!(rate <= 45, "{rate} messages per second");
    }
}

#[test]
fn deliver_every_signature_while_silent_combiner_is_replaced() {
    let (mut network, combiner, _) = create_network(|distance, _| distance >= FAULTY_COUNT);
    run_load(&mut network, combiner, 0);
    let mut order = Vec::from_iter(0..MEMBER_COUNT);
    order.sort_by_key(|index| {
        hash_value(
            "vidalia/collector/v1",
            &(Epoch(1), OperatorId(*index as u16)),
        )
        .0
    });
    let start_ms = network.now.unix_ms - network.now.monotonic_ms;
    let has_honest_collector = |time_ms: &u64| {
        let slice = ((start_ms + time_ms) / 100) as usize % MEMBER_COUNT;
        let collector = order[(MEMBER_COUNT - slice) % MEMBER_COUNT];
        (collector + MEMBER_COUNT - combiner) % MEMBER_COUNT >= FAULTY_COUNT
    };
    let find_collection_ms = |height: u64| {
        (100 * height + 200..)
            .step_by(100)
            .find(has_honest_collector)
            .unwrap()
    };
    for index in (FAULTY_COUNT..MEMBER_COUNT).map(|distance| (combiner + distance) % MEMBER_COUNT) {
        for height in 0..BLOCK_COUNT {
            // Three messages follow the collection, and a poll combines three blocks.
            let collection_ms = find_collection_ms(height);
            let earlier_count = (0..height)
                .filter(|other| find_collection_ms(*other) == collection_ms)
                .count() as u64;
            let deadline_ms = collection_ms + (3 + earlier_count / 3) * STEP_MS;
            let signed_ms = network.operators[index].signed_at_ms[&Subject::Height(Height(height))];
            assert!(
                signed_ms <= deadline_ms,
                "operator {index} got height {height} at {signed_ms} ms, after {deadline_ms} ms"
            );
        }
        assert_ne!(network.get_combiner(index), combiner);
    }
}

#[test]
fn ask_three_peers_per_retry_interval_and_all_once_per_cycle() {
    let (mut network, combiner, trace) = create_network(|_, _| true);
    let requester = (combiner + 1) % MEMBER_COUNT;
    for height in 1..=96 {
        network.execute_block(requester..requester + 1, height, 1);
        network.update_signers(requester..requester + 1, |signer, now| {
            signer.request_signature(now, Subject::Height(Height(height)))
        });
        network.run_for(100);
        if height == 3 {
            trace.borrow_mut().clear();
        }
    }
    let trace = trace.borrow();
    let requests = (trace.iter()).filter(|(_, message)| matches!(message, Message::Requests(_)));
    // Each of the three collections replaces one of 31 samples.
    assert_eq!(requests.count(), (31 - 3) * 3 + 3 * (MEMBER_COUNT - 1));
}

#[test]
fn combine_block_without_searching_for_suspects_of_periods() {
    let (mut network, combiner, _) = create_network(|distance, message| {
        if distance % 3 == 1 {
            corrupt_shares(message);
        }
        true
    });
    network.seal_periods(0..MEMBER_COUNT, 1..2);
    network.run_for(100);
    network.operators[combiner].scheme.take_verification_count();
    network.execute_block(0..MEMBER_COUNT, 1, 1);
    network.run_for(3 * STEP_MS);
    assert_eq!(network.list_height_holders(1).len(), MEMBER_COUNT);
    assert_eq!(
        network.operators[combiner].scheme.take_verification_count(),
        3
    );
}
