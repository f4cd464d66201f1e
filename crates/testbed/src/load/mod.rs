//! Drives a running cluster through its public API.

pub mod block_reads;
pub mod clock;
pub mod cold_job;
mod deals;
mod faults;
mod leaders;
mod observer;
pub mod scheduler;
mod signer;
mod unacknowledged;

use std::collections::BTreeSet;

use anyhow::{Context, Result, bail, ensure};
use tokio::task::{JoinSet, block_in_place};
use vidalia_client::{Client, ProofTarget};
use vidalia_simulator::FaultPlan;
use vidalia_types::{
    ReceiptId, ReceiptStatus, StateSummary,
    api::{InfoResponse, MAX_READ_RECEIPTS, RegistryFile},
};

pub use self::signer::MAX_LIFETIME_MS;
use self::{
    clock::LoadClock,
    cold_job::ColdClientSettings,
    faults::{get_start_delay_ms, list_liveness_exemptions, list_lying_operators},
    observer::{OperatorMonitor, observe_checkpoints},
    scheduler::{Scheduler, SendOptions},
    signer::WorkloadSigner,
    unacknowledged::{count_unapplied_requests, list_unacknowledged_requests},
};
use crate::{
    check::check_histories,
    recording::{HISTORY_FORMAT_VERSION, Header, History, ProofRecord, ReceiptState},
    report::{Report, RunRecords},
    usage::CpuTimer,
    workload::{
        InitialStates, Workload,
        generator::{Generator, GeneratorOptions, RegistrySize},
    },
};

pub const DEFAULT_BATCH_INTERVAL_MS: u64 = 25;
pub const DEFAULT_TIMEOUT_MS: u64 = 20_000;
/// Most receipts whose final state is proved after the load.
const MAX_AUDITED_RECEIPTS: usize = 20_000;
const MAX_CONCURRENT_STATE_READS: usize = 8;

pub enum WorkloadSource {
    Generated(GeneratorOptions),
    File(Workload),
}

pub struct LoadOptions {
    pub source: WorkloadSource,
    /// Only names what is exempt; the driver injects no fault.
    pub fault_plan: FaultPlan,
    /// Lifetime of a request, and timeout of a read.
    pub timeout_ms: u64,
    pub sending: SendOptions,
    pub min_start_unix_ms: u64,
}

/// A load that is about to start.
pub struct LoadStart {
    pub client: Client,
    pub clock: LoadClock,
    pub duration_ms: u32,
}

fn list_fault_intervals(plan: &FaultPlan) -> Vec<(u64, Option<u64>)> {
    Vec::from_iter(
        plan.faults
            .iter()
            .map(|fault| (fault.at_ms, fault.until_ms)),
    )
}

/// Runs a load and checks its history. Calls `handle_start` shortly before the load starts, and
/// waits for the future that it returns before the final state is audited.
pub async fn run_load<F: Future<Output = ()>>(
    registry: RegistryFile,
    options: LoadOptions,
    handle_start: impl FnOnce(LoadStart) -> F,
) -> Result<(Report, History)> {
    let client = Client::from_registry(&registry)?;
    let plan = &options.fault_plan;
    let (state, size) = fetch_registry_state(&client).await?;
    let (workload, receipts) = build_workload(&client, size, options.source).await?;
    let (signer, start_ms) = block_in_place(|| {
        let mut signer = WorkloadSigner::new(&workload, state.registry_id, options.timeout_ms);
        let start_ms = signer.presign_writes(options.min_start_unix_ms, get_start_delay_ms(plan));
        (signer, start_ms)
    });
    let (clock, duration_ms) = (LoadClock::new(start_ms), workload.duration_ms);
    let cold = ColdClientSettings::new(&registry, options.timeout_ms);
    let client = client.with_options(cold.options);
    let exemptions = list_liveness_exemptions(plan, client.get_operator_count());
    let header = Header {
        format_version: HISTORY_FORMAT_VERSION,
        group_public_key: registry.group_public_key,
        start_height: state.height,
        start_ms,
        end_ms: clock.get_unix_ms(duration_ms),
        lying_operators: list_lying_operators(plan),
        liveness_exempt_intervals_ms: clock.convert_intervals(exemptions),
    };
    let mut history = History {
        header,
        receipts,
        ..History::default()
    };

    eprintln!("running the load for {duration_ms} ms from Unix time {start_ms} ms");
    let faults_ended = handle_start(LoadStart {
        client: client.clone(),
        clock,
        duration_ms,
    });
    let monitor = OperatorMonitor::start_polling(&client, clock, plan);
    let observer = tokio::spawn(observe_checkpoints(client.clone(), clock, duration_ms));
    let cpu_timer = CpuTimer::start();
    let scheduler = Scheduler::new(&client, cold, &workload, signer, clock, &mut history);
    let (records, block_reads) = scheduler.run_steps(options.sending).await;
    let driver_cpu_seconds = cpu_timer.get_elapsed_seconds();
    history.checkpoints = observer.await?;
    faults_ended.await;
    let audit = audit_receipts(&client, &mut history).await;
    let statistics = client.get_statistics();
    let (reports, leaders) = monitor.stop_polling(&client).await;
    history.reports = reports;

    let run = RunRecords {
        workload: &workload,
        records: &records,
        block_reads: &block_reads,
        history: &history,
        exempt_intervals_ms: &plan.latency_exempt_intervals_ms,
        fault_intervals_ms: list_fault_intervals(plan),
        timeout_ms: options.timeout_ms,
    };
    let report = block_in_place(|| Report {
        violations: check_histories(std::slice::from_ref(&history)),
        audited_receipt_count: *audit.as_ref().unwrap_or(&0),
        unacknowledged_request_count: list_unacknowledged_requests(&history).len(),
        unapplied_request_count: count_unapplied_requests(&history),
        failures: Vec::from_iter(audit.err()),
        client: statistics,
        driver_cpu_seconds,
        faults_not_run: leaders.list_faults_not_run(plan, start_ms, duration_ms.into()),
        replaced_honest_leader_count: leaders.count_replaced_honest_leaders(plan, start_ms),
        faulty_leaders: leaders.faulty_leaders,
        ..run.build_report()
    });
    Ok((report, history))
}

/// Returns the current state, and the number of generated receipts and accounts.
async fn fetch_registry_state(client: &Client) -> Result<(StateSummary, RegistrySize)> {
    let test_state =
        client.fetch_agreed_json("/v1/info", |info: InfoResponse| info.get_test_state());
    let test_state = (test_state.await.context("cannot reach the registry")?)
        .context("expected a test registry, whose account keys are public")?;
    let size = RegistrySize {
        state: test_state,
        operator_count: client.get_operator_count() as u32,
    };
    let proof = client
        .fetch_proof(ReceiptId(0), ProofTarget::get_current())
        .await;
    Ok((proof.context("cannot prove receipt 0")?.state, size))
}

/// Returns the workload with its final versions, and the initial states of its receipts.
async fn build_workload(
    client: &Client,
    size: RegistrySize,
    source: WorkloadSource,
) -> Result<(Workload, Vec<ReceiptState>)> {
    let (workload, states) = match source {
        WorkloadSource::File(mut workload) => {
            let ids = workload.list_receipts();
            let states = fetch_initial_states(client, &ids).await?;
            if let Some(id) = ids.iter().find(|id| !states.contains_key(id)) {
                bail!(
                    "the workload names receipt {id}, which is not an active receipt, or is locked"
                );
            }
            workload.add_initial_versions(&states);
            (workload, states)
        }
        WorkloadSource::Generated(options) => {
            let min_count = options.partition.count;
            ensure!(
                size.count_recent_receipts(options.partition) > 0,
                "expected an active receipt for each of {min_count} partitions"
            );
            let generator = block_in_place(|| Generator::new(options, size));
            let states = fetch_initial_states(client, &generator.list_receipts()).await?;
            (block_in_place(|| generator.build_workload(&states)), states)
        }
    };
    eprintln!(
        "signing {} steps on {} receipts",
        workload.steps.len(),
        states.len()
    );
    Ok((workload, states.into_values().collect()))
}

/// Returns the states of those receipts of `ids` that are active, and neither locked nor held.
/// They are unproved; a false one
/// shows as an unexpected outcome.
async fn fetch_initial_states(client: &Client, ids: &[ReceiptId]) -> Result<InitialStates> {
    let mut states = InitialStates::with_capacity(ids.len());
    for pages in ids.chunks(MAX_READ_RECEIPTS * MAX_CONCURRENT_STATE_READS) {
        let mut reads = JoinSet::new();
        for page in pages.chunks(MAX_READ_RECEIPTS) {
            let (client, page) = (client.clone(), page.to_vec());
            reads.spawn(async move { client.fetch_unverified_receipts(&page).await });
        }
        for receipts in reads.join_all().await {
            let receipts = receipts
                .context("cannot read the receipts")?
                .into_iter()
                .flatten();
            let active = receipts.filter(|receipt| {
                receipt.status == ReceiptStatus::Active
                    && receipt.pledgee != Some(vidalia_types::LEDGER_ACCOUNT)
            });
            states.extend(active.map(|receipt| (receipt.id, ReceiptState::from(&receipt))));
        }
    }
    Ok(states)
}

/// Adds proofs of the final state of a sample of the receipts to `history`, so that the checker
/// notices a lost write that no later step touched, and of each receipt with an unacknowledged request.
/// Returns their number.
async fn audit_receipts(client: &Client, history: &mut History) -> Result<usize, String> {
    // The receipts are in the arbitrary order of a hash map.
    let sample = history.receipts.iter().take(MAX_AUDITED_RECEIPTS);
    let unacknowledged = list_unacknowledged_requests(history)
        .into_iter()
        .map(|write| write.receipt);
    let ids = BTreeSet::from_iter(sample.map(|state| state.id).chain(unacknowledged));
    let ids = Vec::from_iter(ids);
    let proofs = (client.fetch_proofs(&ids, ProofTarget::get_current()).await)
        .map_err(|error| format!("cannot prove the final state: {error}"))?;
    history.proofs.extend(proofs.iter().map(ProofRecord::from));
    Ok(proofs.len())
}
