//! Reports the latency, messages and CPU time of 100 signers at 10 blocks per second.
//!
//! `cargo run --release -p vidalia-checkpoint --example signing_benchmark`
//!
//! Time is virtual, with a round trip of 40 ms. Every operator has a client that waits for each
//! block. CPU time is the wall time of this single thread.

#[path = "../tests/common/mod.rs"]
mod common;

use std::time::Instant;

use common::{Network, corrupt_shares};
use vidalia_checkpoint::{Message, Subject};
use vidalia_types::Height;

const OPERATOR_COUNT: usize = 100;
const FAULTY_COUNT: usize = 33;
const BLOCK_INTERVAL_MS: u64 = 100;
const BLOCKS_PER_PERIOD: u64 = 20;
const BLOCK_COUNT: u64 = 60;
/// Blocks after which a waiting client causes a request.
const CLIENT_TIMEOUT_BLOCKS: u64 = 3;

/// `filter` gets the sender of each message. The last operator executes `lag_blocks` late.
fn run_scenario(name: &str, lag_blocks: u64, filter: fn(usize, &mut Message) -> bool) {
    let mut network = Network::new(OPERATOR_COUNT, 0);
    network.set_filter(move |from, _, message| filter(from, message));
    let slow = OPERATOR_COUNT - 1;
    let start = Instant::now();
    for height in 0..BLOCK_COUNT + lag_blocks + 20 {
        if height < BLOCK_COUNT {
            if height % BLOCKS_PER_PERIOD == 0 {
                let period = height / BLOCKS_PER_PERIOD;
                network.seal_periods(0..OPERATOR_COUNT, period..period + 1);
            }
            network.execute_block(0..slow, height, 1);
        }
        if let Some(height) = height
            .checked_sub(lag_blocks)
            .filter(|height| *height < BLOCK_COUNT)
        {
            network.execute_block(slow..slow + 1, height, 1);
        }
        if let Some(late) = height
            .checked_sub(CLIENT_TIMEOUT_BLOCKS)
            .filter(|late| *late < BLOCK_COUNT)
        {
            network.update_signers(0..OPERATOR_COUNT, |signer, now| {
                signer.request_signature(now, vidalia_checkpoint::Subject::Height(Height(late)))
            });
        }
        network.run_for(BLOCK_INTERVAL_MS);
    }
    let operator_seconds = (OPERATOR_COUNT as u64 * BLOCK_COUNT * BLOCK_INTERVAL_MS / 1_000) as f64;
    let cpu_ms = start.elapsed().as_secs_f64() * 1e3 / operator_seconds;
    let message_rate = network.count_sent_messages() as f64 / operator_seconds;
    let latencies_ms = (FAULTY_COUNT..OPERATOR_COUNT)
        .map(|index| &network.operators[index])
        .flat_map(|operator| {
            (0..BLOCK_COUNT).map(|height| {
                operator.signed_at_ms[&Subject::Height(Height(height))] - height * BLOCK_INTERVAL_MS
            })
        });
    let latency_ms = latencies_ms.max().unwrap_or_default();
    println!("{name:<36}{latency_ms:>16}{message_rate:>12.0}{cpu_ms:>10.1}");
}

fn main() {
    println!(
        "{:<36}{:>16}{:>12}{:>10}",
        "per operator", "max latency ms", "messages/s", "CPU ms/s"
    );
    run_scenario("healthy", 0, |_, _| true);
    run_scenario("33 send invalid shares first", 0, |from, message| {
        if from < FAULTY_COUNT {
            corrupt_shares(message);
        }
        true
    });
    run_scenario("33 are silent", 0, |from, _| from >= FAULTY_COUNT);
    run_scenario("33 are silent and one is 1 s late", 10, |from, _| {
        from >= FAULTY_COUNT
    });
}
