//! Messages and verifications while signatures are late, in a committee of 31.

mod common;

use std::{cell::RefCell, rc::Rc};

use common::*;
use vidalia_checkpoint::*;
use vidalia_types::Height;

const MEMBER_COUNT: usize = 31;
const FAULTY_COUNT: usize = 10;
const BLOCK_COUNT: u64 = 40;

/// The messages that were delivered, with their senders.
type Trace = Rc<RefCell<Vec<(usize, Message)>>>;

/// `filter` gets the sender of each message.
fn create_network(filter: fn(usize, &mut Message) -> bool) -> (Network, Trace) {
    let (mut network, trace) = (Network::new(MEMBER_COUNT, 0), Trace::default());
    let writer = trace.clone();
    network.set_filter(move |from, _, message| {
        let is_delivered = filter(from, message);
        (writer.borrow_mut()).extend(is_delivered.then(|| (from, message.clone())));
        is_delivered
    });
    (network, trace)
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

/// Returns when the first attempt with an honest combiner has delivered the signature of `height`.
fn find_delivery_ms(network: &Network, height: u64) -> u64 {
    let has_honest_combiner = |attempt: &u64| {
        let combiners = network.list_combiners(height, *attempt);
        combiners.iter().any(|index| *index >= FAULTY_COUNT)
    };
    160 * (0..3).find(has_honest_combiner).unwrap() + 2 * STEP_MS
}

#[test]
fn sign_with_the_last_share_and_bound_traffic_while_it_is_late() {
    for lag_blocks in [0, 10, 25] {
        let (mut network, trace) = create_network(|from, _| from >= FAULTY_COUNT);
        let [slow, observer] = [MEMBER_COUNT - 1, MEMBER_COUNT - 2];
        run_load(&mut network, slow, lag_blocks);
        let list_heights = |index| (0..BLOCK_COUNT).map(move |height| (index, height));
        for (index, height) in (FAULTY_COUNT..MEMBER_COUNT).flat_map(list_heights) {
            let signed_at_ms = &network.operators[index].signed_at_ms;
            let latency_ms = signed_at_ms[&Subject::Height(Height(height))] - 100 * height;
            let max_latency_ms = 100 * lag_blocks + find_delivery_ms(&network, height);
            assert!(
                latency_ms <= max_latency_ms,
                "operator {index}, height {height}: {latency_ms} ms"
            );
        }
        let trace = trace.borrow();
        let sent_count = trace.iter().filter(|(from, _)| *from == observer).count() as u64;
        let rate = sent_count * 1_000 / network.now.monotonic_ms;
        // Each of three combiners may cost 45.
        assert!(rate <= 3 * 45, "{rate} messages per second");
    }
}

#[test]
fn ask_three_peers_per_retry_interval_and_all_once_per_cycle() {
    let ((mut network, trace), requester) = (create_network(|_, _| true), 1);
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
    let (mut network, _) = create_network(|from, message| {
        if from % 3 == 1 {
            corrupt_shares(message);
        }
        true
    });
    let mut combiners = network.list_combiners(1, 0).into_iter();
    let combiner = combiners.find(|index| index % 3 != 1).unwrap();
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
