//! Measures the CPU time and the one-way latency of the transport in a full mesh of processes.
//!
//! Usage: `transport_load OPERATOR_COUNT COALESCING_INTERVAL_US BASE_PORT`. Each operator
//! broadcasts a 4,000-byte `Lane` message every 100 ms and a 100-byte `Control` message every
//! 50 ms, at a random phase.

use std::{
    error::Error,
    process::{Command, Stdio},
    time::{Duration, Instant},
};

use borsh::{BorshDeserialize, BorshSerialize};
use rustix::time::{ClockId, clock_gettime};
use vidalia_crypto::SigningKey;
use vidalia_node::{
    listener::bind_listener,
    transport::{Peer, PeerMessage, Transport, TransportSettings},
};
use vidalia_types::{Channel, OperatorId, Recipient, RegistryId};

const WARMUP: Duration = Duration::from_secs(5);
const MEASUREMENT: Duration = Duration::from_secs(5);
const COOLDOWN: Duration = Duration::from_secs(2);

#[derive(BorshSerialize, BorshDeserialize)]
struct LoadMessage {
    channel: Channel,
    sent_at_us: u64,
    padding: Vec<u8>,
}

impl PeerMessage for LoadMessage {
    fn get_channel(&self) -> Channel {
        self.channel
    }
}

fn read_clock_us(clock: ClockId) -> u64 {
    let time = clock_gettime(clock);
    time.tv_sec as u64 * 1_000_000 + time.tv_nsec as u64 / 1_000
}

/// Exchanges messages for `duration` and returns the latency of each received one.
fn run_load(
    transport: &mut Transport<LoadMessage>,
    duration: Duration,
) -> std::io::Result<Vec<u64>> {
    let start = Instant::now();
    let mut schedules = [(Channel::Lane, 4_000, 100), (Channel::Control, 100, 50)].map(
        |(channel, size, interval_ms)| {
            let interval = Duration::from_millis(interval_ms);
            (
                start + interval.mul_f64(rand::random()),
                interval,
                channel,
                size,
            )
        },
    );
    let (mut messages, mut latencies_us) = (Vec::new(), Vec::new());
    while start.elapsed() < duration {
        for (due_at, interval, channel, size) in &mut schedules {
            if *due_at <= Instant::now() {
                *due_at += *interval;
                let sent_at_us = read_clock_us(ClockId::Monotonic);
                let message = LoadMessage {
                    channel: *channel,
                    sent_at_us,
                    padding: vec![0; *size],
                };
                transport.queue_message(Recipient::All, message);
            }
        }
        transport.exchange_messages(schedules[0].0.min(schedules[1].0), &mut messages)?;
        let now_us = read_clock_us(ClockId::Monotonic);
        latencies_us.extend(
            messages
                .drain(..)
                .map(|(_, message)| now_us - message.sent_at_us),
        );
    }
    Ok(latencies_us)
}

/// Prints the CPU time, message count, and median and 99th percentile latency of operator `id`.
fn run_operator(
    operator_count: u16,
    interval_us: u16,
    base_port: u16,
    id: u16,
) -> Result<(), Box<dyn Error>> {
    let runtime = tokio::runtime::Builder::new_multi_thread()
        .worker_threads(1)
        .enable_all()
        .build()?;
    let _context = runtime.enter();
    let settings = TransportSettings {
        registry_id: RegistryId::default(),
        operator: OperatorId(id),
        identity_seed: &[id as u8; 32],
        coalescing_interval: Duration::from_micros(interval_us.into()),
        bulk_thread_count: 1,
    };
    let listener = bind_listener(([127, 0, 0, 1], base_port + id).into())?;
    let mut transport = Transport::start(&settings, listener, runtime.handle())?;
    let build_peer = |id: u16| Peer {
        is_former: false,
        is_history_source: false,
        address: format!("127.0.0.1:{}", base_port + id),
        alternative_addresses: Vec::new(),
        identity_key: SigningKey::from_seed(&[id as u8; 32]).get_public_key(),
    };
    transport.set_peers(
        (0..operator_count)
            .map(|id| (OperatorId(id), build_peer(id)))
            .collect(),
    );
    run_load(&mut transport, WARMUP)?;
    let start_cpu_us = read_clock_us(ClockId::ProcessCPUTime);
    let mut latencies_us = run_load(&mut transport, MEASUREMENT)?;
    let cpu_us = read_clock_us(ClockId::ProcessCPUTime) - start_cpu_us;
    run_load(&mut transport, COOLDOWN)?;
    latencies_us.sort_unstable();
    let count = latencies_us.len();
    println!(
        "[{cpu_us}, {count}, {}, {}]",
        latencies_us[count / 2],
        latencies_us[count * 99 / 100]
    );
    Ok(())
}

fn main() -> Result<(), Box<dyn Error>> {
    let arguments: Vec<_> = std::env::args().skip(1).collect();
    let numbers = arguments
        .iter()
        .map(|argument| argument.parse())
        .collect::<Result<Vec<u16>, _>>()?;
    let operator_count = match numbers[..] {
        [operator_count, interval_us, base_port, id] => {
            return run_operator(operator_count, interval_us, base_port, id);
        }
        [operator_count, _, _] => operator_count,
        _ => return Err("expected OPERATOR_COUNT COALESCING_INTERVAL_US BASE_PORT".into()),
    };
    let executable = std::env::current_exe()?;
    let spawn_child = |id: u16| {
        Command::new(&executable)
            .args(&arguments)
            .arg(id.to_string())
            .stdout(Stdio::piped())
            .spawn()
    };
    let mut means = [0.0; 4];
    for child in (0..operator_count)
        .map(spawn_child)
        .collect::<Result<Vec<_>, _>>()?
    {
        let values: [f64; 4] = serde_json::from_slice(&child.wait_with_output()?.stdout)?;
        for (mean, value) in means.iter_mut().zip(values) {
            *mean += value / f64::from(operator_count);
        }
    }
    let [cpu_us, count, median_us, tail_us] = means;
    let seconds = MEASUREMENT.as_secs_f64();
    println!(
        "per operator: {:.0} messages/s each way, {:.3} cores, {:.1} us per message, latency p50 {median_us:.0} us, p99 {tail_us:.0} us",
        count / seconds,
        cpu_us / seconds / 1e6,
        cpu_us / count,
    );
    Ok(())
}
