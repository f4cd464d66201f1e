//! Twice the registry's `max_requests_per_second`, with a separate probe of refusals.

use std::time::Instant;

use anyhow::Result;
use serde_json::json;
use vidalia_client::get_unix_ms;
use vidalia_types::{
    AccountId, ByteString, RequestBody, Signer, api::RegistryOperator, encode,
    limits::FORMAT_VERSION,
};

use super::runner::{
    FaultySet, Finding, MAX_LAG_MS, PROBE_TIMEOUT, RunPlan, Runner, Sample, create_probe_client,
};
use crate::report::{Distribution, Report};

const MAX_REFUSAL_MS: u64 = 250;
const MAX_MEMORY_GROWTH_PERCENT: u64 = 5;
const PROBES_PER_SECOND: usize = 10;

pub struct Overload {
    pub name: &'static str,
    seconds: u64,
    timeout_ms: u64,
    parameters: &'static [&'static str],
}

pub const OVERLOADS: [Overload; 3] = [
    Overload {
        name: "overload",
        seconds: 120,
        timeout_ms: 30_000,
        parameters: &[],
    },
    // With the default parameters, this run needs 120 GB.
    Overload {
        name: "overload-long",
        seconds: 360,
        timeout_ms: 30_000,
        parameters: &[
            "snapshot_interval_periods=30",
            "max_requests_per_second=12000",
        ],
    },
    Overload {
        name: "overload-snapshots",
        seconds: 300,
        timeout_ms: 50_000,
        parameters: &["snapshot_interval_periods=15"],
    },
];

/// Returns the durations in ms of those submissions that get `Retry-After`. They are unsigned: a full
/// lane refuses them before the signature check.
async fn probe_refusals(operators: Vec<RegistryOperator>) -> Result<Vec<u64>> {
    let (http, mut durations_ms) = (create_probe_client()?, Vec::new());
    for _ in 0..PROBES_PER_SECOND {
        let body = RequestBody {
            format_version: FORMAT_VERSION,
            signer: Signer::Account(AccountId(0)),
            expires_at_ms: get_unix_ms() + 10_000,
            nonce: 0,
            operations: Vec::new(),
        };
        let request = ByteString(encode(&([0_u8; 96], body)));
        let url = format!(
            "{}/v1/requests",
            operators[rand::random_range(..operators.len())].api_url
        );
        let start = Instant::now();
        let duration = match http
            .post(url)
            .body(json!({"request": request}).to_string())
            .send()
            .await
        {
            Ok(response) => response
                .headers()
                .contains_key("retry-after")
                .then(|| start.elapsed()),
            Err(_) => Some(PROBE_TIMEOUT),
        };
        durations_ms.extend(duration.map(|duration| duration.as_millis() as u64));
    }
    Ok(durations_ms)
}

fn check_samples(
    overload: &Overload,
    report: &Report,
    samples: &[Sample],
    min_rate: u32,
) -> Finding {
    let split_samples = |part_count: u64| {
        let interval_ms = 1_000 * overload.seconds / part_count;
        (0..part_count).map(move |index| {
            let start_ms = report.start_unix_ms + index * interval_ms;
            samples
                .iter()
                .filter(move |sample| (start_ms..start_ms + interval_ms).contains(&sample.unix_ms))
        })
    };
    // Request ids and views accumulate for 70 s, so both compared parts start later.
    let memory_mb = Vec::from_iter(
        split_samples(if overload.seconds >= 210 { 3 } else { 5 }).map(|part| {
            part.clone().map(|sample| sample.memory_mb).sum::<u64>() / part.count().max(1) as u64
        }),
    );
    let [previous_mb, last_mb] = *memory_mb.last_chunk().expect("there are 3 or more parts");
    let thirds = Vec::from_iter(
        split_samples(3)
            .map(|part| Vec::from_iter(part.flat_map(|sample| sample.probe_values.clone()))),
    );
    let refusal_counts = Vec::from_iter(thirds.iter().map(Vec::len));
    let (refusal_ms, lag_ms) = (
        Distribution::from_samples(thirds.concat()),
        report.checkpoint_lag_ms.max,
    );
    Finding {
        text: format!(
            "{}: lag {lag_ms} ms; refusals by third {refusal_counts:?}, {refusal_ms}; mean operator memory by part {memory_mb:?} MB; {:?}",
            overload.name, report.client
        ),
        is_met: lag_ms <= MAX_LAG_MS
            && refusal_ms.p99 <= MAX_REFUSAL_MS
            && 100 * last_mb <= (100 + MAX_MEMORY_GROWTH_PERCENT) * previous_mb
            && report.committed_per_second >= min_rate.into()
            // A tenth of the probes.
            && refusal_counts.iter().all(|count| *count as u64 >= overload.seconds / 3),
    }
}

pub async fn measure_overload(runner: &Runner, overload: &Overload) -> Result<Vec<Finding>> {
    let cluster_name = if overload.parameters.is_empty() {
        "default"
    } else {
        overload.name
    };
    let founded = &runner
        .create_cluster(cluster_name, overload.parameters)
        .await?;
    let plan = RunPlan {
        name: overload.name,
        founded,
        faults: Vec::new(),
        faulty_set: FaultySet::Adjacent,
        rate: 2 * founded.get_genesis().parameters.max_requests_per_second as u32,
        duration_ms: 1_000 * overload.seconds,
        timeout_ms: overload.timeout_ms,
        is_overload: true,
    };
    let result = runner.run_load(plan, probe_refusals).await?;
    let limits = check_samples(overload, &result.report, &result.samples, runner.rate);
    Ok(vec![result.finding, limits])
}
