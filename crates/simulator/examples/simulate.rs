//! Runs the scenarios of a range of seeds on several threads. `RUST_LOG=info` shows the operators'
//! logs, and `RUST_LOG=trace` every message.

use std::{
    panic::catch_unwind,
    process::ExitCode,
    sync::atomic::{AtomicU64, Ordering::Relaxed},
    time::Instant,
};

use clap::Parser;
use tracing_subscriber::{EnvFilter, filter::LevelFilter};
use vidalia_simulator::{FIRST_MEMBERSHIP_SEED, Scenario, run_scenario, run_schedule};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// One of this many seeds is an adversarial schedule, which costs about as much as the others together.
const SCHEDULE_INTERVAL: u64 = 8;

#[derive(Parser)]
struct Arguments {
    #[arg(long, default_value_t = 0)]
    first_seed: u64,
    #[arg(long, default_value_t = 1)]
    seed_count: u64,
    /// Also runs this many seeds from 1000000000, whose schedules all propose a change of members.
    #[arg(long, default_value_t = 0)]
    membership_seed_count: u64,
    /// Fails if the members have changed in fewer of the seeds that pass.
    #[arg(long, default_value_t = 0)]
    min_change_count: u64,
    #[arg(long, default_value_t = 1)]
    thread_count: usize,
    /// Overrides the seed's committee size of 4 to 10.
    #[arg(long)]
    operator_count: Option<u16>,
    /// Starts no more seeds after this many failures.
    #[arg(long, default_value_t = 20)]
    max_failure_count: u64,
    /// Skips the seeds without key generation or resharing.
    #[arg(long)]
    only_ceremonies: bool,
    /// Runs the adversarial schedule of every seed, and no scenario.
    #[arg(long, conflicts_with_all = ["operator_count", "only_ceremonies"])]
    only_schedules: bool,
    /// Prints each scenario and its report.
    #[arg(long)]
    verbose: bool,
}

#[derive(Default)]
struct Totals {
    started_count: AtomicU64,
    passed_count: AtomicU64,
    failure_count: AtomicU64,
    change_count: AtomicU64,
    simulated_ms: AtomicU64,
    acknowledgment_count: AtomicU64,
    max_lag_ms: AtomicU64,
}

fn run_seed(arguments: &Arguments, totals: &Totals, seed: u64) {
    let scenario = Scenario::generate(seed, arguments.operator_count);
    if arguments.only_ceremonies && !scenario.has_ceremony() {
        return;
    }
    let is_schedule = arguments.only_schedules
        || seed >= FIRST_MEMBERSHIP_SEED
        || (seed % SCHEDULE_INTERVAL == 1
            && arguments.operator_count.is_none()
            && !arguments.only_ceremonies);
    if arguments.verbose && !is_schedule {
        println!("{scenario:?}");
    }
    let failure = match catch_unwind(|| {
        if is_schedule {
            run_schedule(seed)
        } else {
            run_scenario(&scenario)
        }
    }) {
        Ok(Ok(mut report)) => {
            totals.passed_count.fetch_add(1, Relaxed);
            (totals.change_count).fetch_add(report.has_changed_members.into(), Relaxed);
            totals.simulated_ms.fetch_add(report.duration_ms, Relaxed);
            totals
                .acknowledgment_count
                .fetch_add(report.acknowledgment_count, Relaxed);
            totals.max_lag_ms.fetch_max(report.max_lag_ms, Relaxed);
            (report.initial_statuses, report.statuses) = Default::default();
            if arguments.verbose {
                println!("{report:?}");
            }
            return;
        }
        Ok(Err(error)) => error.to_string(),
        Err(_) => format!("seed {seed}: panic"),
    };
    totals.failure_count.fetch_add(1, Relaxed);
    println!("{failure}");
}

fn main() -> ExitCode {
    let (arguments, totals, start) = (Arguments::parse(), Totals::default(), Instant::now());
    let filter = EnvFilter::builder().with_default_directive(LevelFilter::OFF.into());
    tracing_subscriber::fmt()
        .with_env_filter(filter.from_env_lossy())
        .without_time()
        .with_ansi(false)
        .init();
    let run_seeds = || {
        while let index = totals.started_count.fetch_add(1, Relaxed)
            && index < arguments.membership_seed_count + arguments.seed_count
            && totals.failure_count.load(Relaxed) < arguments.max_failure_count
        {
            // The longer runs start first.
            let seed = match index.checked_sub(arguments.membership_seed_count) {
                Some(index) => arguments.first_seed + index,
                None => FIRST_MEMBERSHIP_SEED + index,
            };
            run_seed(&arguments, &totals, seed);
        }
    };
    std::thread::scope(|scope| {
        (0..arguments.thread_count).for_each(|_| _ = scope.spawn(run_seeds))
    });
    let failure_count = totals.failure_count.into_inner();
    let (change_count, min_count) = (totals.change_count.into_inner(), arguments.min_change_count);
    if change_count < min_count {
        println!("expected a change of members in {min_count} seeds, got {change_count}");
    }
    println!(
        "{} passed, {failure_count} failed in {:.1?}: {change_count} changed the members, {} s simulated, {} acknowledgments, longest lag {} ms",
        totals.passed_count.into_inner(),
        start.elapsed(),
        totals.simulated_ms.into_inner() / 1_000,
        totals.acknowledgment_count.into_inner(),
        totals.max_lag_ms.into_inner(),
    );
    ExitCode::from(u8::from(failure_count > 0 || change_count < min_count))
}
