//! The CPU time that an honest operator spends on each period's shares, before and during invalid ones.

use anyhow::{Context, Result, ensure};
use serde_json::json;
use vidalia_cli::output::get_variant_name;
use vidalia_types::api::RegistryOperator;

use super::runner::{FaultySet, Finding, RunPlan, Runner, create_probe_client};
use crate::{load::DEFAULT_TIMEOUT_MS, report::Distribution};

pub const GROUP_NAME: &str = "share-cost";
const MAX_COST_US: u64 = 100_000;
/// Before this time, the resumed cluster signs the periods that it missed.
const START_MS: u64 = 20_000;
const ONSET_MS: u64 = 30_000;
const END_MS: u64 = 50_000;
const MIN_SAMPLE_COUNT: usize = 14;
const METRIC_PREFIX: &str = "vidalia_checkpoint_cpu_seconds_total ";

async fn fetch_cpu_times_us(operators: Vec<RegistryOperator>) -> Result<Vec<u64>> {
    let (http, mut times_us) = (create_probe_client()?, Vec::new());
    for operator in operators {
        let url = operator
            .admin_url
            .context("the operator has no admin_url")?
            + "/metrics";
        let text = http.get(url).send().await?.text().await?;
        let value = text
            .lines()
            .find_map(|line| line.strip_prefix(METRIC_PREFIX));
        times_us.push((value.context("the metric is missing")?.parse::<f64>()? * 1e6) as u64);
    }
    Ok(times_us)
}

pub async fn measure_share_cost(runner: &Runner, faulty_set: FaultySet) -> Result<Vec<Finding>> {
    let name = &format!("{GROUP_NAME}-{}", get_variant_name(&faulty_set));
    let plan = RunPlan {
        name,
        founded: &runner.create_cluster("default", &[]).await?,
        faults: vec![json!({
            "kind": "invalid_shares", "mode": "random_valid_encoding", "send_early": true,
            "operators": "faulty", "at_ms": ONSET_MS, "until_ms": END_MS,
        })],
        faulty_set,
        rate: runner.rate,
        duration_ms: END_MS,
        timeout_ms: DEFAULT_TIMEOUT_MS,
        is_overload: false,
    };
    let mut result = runner.run_load(plan, fetch_cpu_times_us).await?;
    let interval_ms = result.report.start_unix_ms + START_MS..result.report.start_unix_ms + END_MS;
    // Samples in the middle of each period have one checkpoint between them.
    (result.samples)
        .retain(|sample| sample.unix_ms / 1_000 % 2 == 1 && interval_ms.contains(&sample.unix_ms));
    let sample_count = result.samples.len();
    ensure!(
        sample_count >= MIN_SAMPLE_COUNT,
        "{name}: expected at least {MIN_SAMPLE_COUNT} samples, got {sample_count}"
    );
    let list_costs_us = |operator: u16| {
        let get_cost_us = |index: usize| {
            let [first, last] = [index - 1, index]
                .map(|index| result.samples[index].probe_values[usize::from(operator)]);
            last.saturating_sub(first)
        };
        Vec::from_iter((1..sample_count).map(get_cost_us))
    };
    let mut costs_us = Vec::from_iter(
        runner
            .divide_operators(faulty_set)
            .1
            .into_iter()
            .map(list_costs_us),
    );
    let describe_column = |costs_us: &[Vec<u64>], index: usize| {
        let column =
            Distribution::from_samples(costs_us.iter().map(|row| row[index] / 1_000).collect());
        format!("{}/{}", column.p50, column.max)
    };
    let periods =
        Vec::from_iter((0..sample_count - 1).map(|index| describe_column(&costs_us, index)));
    // An operator learns the senders in the first period in which no peer's signature comes sooner.
    costs_us
        .iter_mut()
        .for_each(|row| row.sort_by(|left, right| right.cmp(left)));
    let limits = Finding {
        text: format!(
            "{name}: ms of the median/slowest operator: by period {}; in its costliest {}, in its second costliest {}",
            periods.join(" "),
            describe_column(&costs_us, 0),
            describe_column(&costs_us, 1)
        ),
        is_met: costs_us.iter().all(|row| row[0] <= MAX_COST_US),
    };
    Ok(vec![result.finding, limits])
}
