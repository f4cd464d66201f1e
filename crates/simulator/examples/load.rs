//! Measures latency and throughput in simulated time, under open-loop load on simulated hardware.

use std::{
    process::ExitCode,
    sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
    time::Instant,
};

use clap::Parser;
use tracing_subscriber::{EnvFilter, filter::LevelFilter};
use vidalia_simulator::{FaultKind, FaultPlan, LoadFault, LoadTest, run_load_test};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Each option without a default overrides the case's value.
#[derive(Parser)]
struct Arguments {
    #[arg(value_parser = LoadTest::CASE_NAMES, default_values = LoadTest::CASE_NAMES)]
    cases: Vec<String>,
    #[arg(long, default_value_t = 25, value_parser = clap::value_parser!(u16).range(4..=128))]
    operator_count: u16,
    #[arg(long, default_value_t = 0)]
    first_seed: u64,
    #[arg(long, default_value_t = 1)]
    seed_count: u64,
    /// Runs these seeds in place of a range.
    #[arg(long, value_delimiter = ',')]
    seeds: Vec<u64>,
    #[arg(long, default_value_t = 4)]
    thread_count: usize,
    #[arg(long)]
    requests_per_second: Option<u64>,
    #[arg(long, value_parser = clap::value_parser!(u64).range(1..=1_000))]
    request_weight: Option<u64>,
    #[arg(long, value_parser = clap::value_parser!(u64).range(100..))]
    load_ms: Option<u64>,
    #[arg(long, value_parser = clap::value_parser!(u16).range(..4))]
    copy_count: Option<u16>,
    #[arg(long)]
    cpu_millicores: Option<u64>,
    #[arg(long, value_parser = clap::value_parser!(u64).range(1..))]
    megabits_per_second: Option<u64>,
    #[arg(long, value_parser = clap::value_parser!(u32).range(..=2_000))]
    loss_basis_points: Option<u32>,
    /// The time that work takes on the slowest machine, in percent.
    #[arg(long)]
    max_cost_percent: Option<u64>,
    /// The machines that their host freezes for nearly half of the time.
    #[arg(long)]
    starved_machine_count: Option<usize>,
    #[arg(long)]
    packet_ns: Option<u64>,
    #[arg(long)]
    snapshot_megabytes: Option<u64>,
    #[arg(long, value_parser = clap::value_parser!(u64).range(1..))]
    snapshot_sync_megabytes: Option<u64>,
    #[arg(long)]
    onset_ms: Option<u64>,
    /// Makes the first this many leaders faulty.
    #[arg(long)]
    faulty_leader_count: Option<usize>,
    /// Adds a Byzantine fault of the fault file, such as `faulty_lane/flood_voters`.
    #[arg(long, value_name = "KIND/MODE", value_parser = parse_fault)]
    fault: Vec<FaultKind>,
    /// Also prints one line for each interval of this length.
    #[arg(long, value_parser = clap::value_parser!(u64).range(100..))]
    timeline_ms: Option<u64>,
    /// Also prints the mean duration of each stage of an acknowledgment.
    #[arg(long)]
    stages: bool,
}

fn parse_fault(text: &str) -> Result<FaultKind, String> {
    let (kind, mode) = text.split_once('/').ok_or("expected KIND/MODE")?;
    let file = serde_json::json!({"faults": [{"kind": kind, "mode": mode, "operators": []}]});
    let mut plan = FaultPlan::parse(&file.to_string()).map_err(|error| error.to_string())?;
    let kind = plan
        .faults
        .pop()
        .map(|fault| fault.kind)
        .filter(FaultKind::is_byzantine);
    kind.ok_or("expected a Byzantine kind and one of its modes".to_owned())
}

fn build_test(arguments: &Arguments, name: &str, seed: u64) -> LoadTest {
    let mut test =
        LoadTest::find_case(name, arguments.operator_count).expect("clap checks the name");
    for (field, value) in [
        (&mut test.seed, Some(seed)),
        (&mut test.requests_per_second, arguments.requests_per_second),
        (&mut test.request_weight, arguments.request_weight),
        (&mut test.onset_ms, arguments.onset_ms),
        (&mut test.load_ms, arguments.load_ms),
        (&mut test.hardware.packet_ns, arguments.packet_ns),
        (
            &mut test.hardware.cost_percents.1,
            arguments.max_cost_percent,
        ),
        (
            &mut test.hardware.snapshot_megabytes,
            arguments.snapshot_megabytes,
        ),
        (
            &mut test.hardware.snapshot_sync_megabytes,
            arguments.snapshot_sync_megabytes,
        ),
        (&mut test.hardware.cpu_millicores, arguments.cpu_millicores),
        (
            &mut test.hardware.megabits_per_second,
            arguments.megabits_per_second,
        ),
    ] {
        *field = value.unwrap_or(*field);
    }
    test.faults
        .extend(arguments.fault.iter().cloned().map(LoadFault::Byzantine));
    if let Some(count) = arguments.starved_machine_count {
        test.hardware.starved_machine_count = count;
    }
    test.faulty_leader_count = arguments.faulty_leader_count;
    if let Some(copy_count) = arguments.copy_count {
        test.copy_counts = copy_count.into()..=copy_count.into();
    }
    test.hardware.loss_basis_points = arguments
        .loss_basis_points
        .unwrap_or(test.hardware.loss_basis_points);
    test
}

fn main() -> ExitCode {
    let arguments = Arguments::parse();
    let filter = EnvFilter::builder().with_default_directive(LevelFilter::OFF.into());
    tracing_subscriber::fmt()
        .with_env_filter(filter.from_env_lossy())
        .without_time()
        .with_ansi(false)
        .init();
    let mut seeds = arguments.seeds.clone();
    if seeds.is_empty() {
        seeds.extend(arguments.first_seed..arguments.first_seed + arguments.seed_count);
    }
    let runs = Vec::from_iter(
        arguments
            .cases
            .iter()
            .flat_map(|name| seeds.iter().map(move |seed| (name, *seed))),
    );
    let (next_index, has_failure) = (AtomicUsize::new(0), AtomicBool::new(false));
    let run_tests = || {
        while let Some((name, seed)) = runs.get(next_index.fetch_add(1, Relaxed)) {
            let start = Instant::now();
            match run_load_test(&build_test(&arguments, name, *seed)) {
                Ok(report) => {
                    let timeline = arguments
                        .timeline_ms
                        .map(|step_ms| report.format_timeline(step_ms));
                    let stages = arguments.stages.then(|| report.format_stages());
                    println!(
                        "{}{}{name}, seed {seed}: {report} ({:.1?})",
                        timeline.unwrap_or_default(),
                        stages.unwrap_or_default(),
                        start.elapsed()
                    );
                }
                Err(error) => {
                    has_failure.store(true, Relaxed);
                    println!("{name}, {error}");
                }
            }
        }
    };
    std::thread::scope(|scope| {
        (0..arguments.thread_count).for_each(|_| _ = scope.spawn(run_tests))
    });
    ExitCode::from(u8::from(has_failure.into_inner()))
}
