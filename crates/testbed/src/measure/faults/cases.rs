//! The groups of faults in `cases.json`, and the limits that apply during each fault.

use anyhow::{Context, Result};
use serde::Deserialize;
use serde_json::{Map, Value, json};
use vidalia_cli::output::get_variant_name;
use vidalia_replica::Status;
use vidalia_types::api::RegistryOperator;

use super::runner::{FaultySet, Finding, MAX_LAG_MS, RunPlan, Runner, create_probe_client};
use crate::{
    load::{DEFAULT_TIMEOUT_MS, MAX_LIFETIME_MS},
    report::{FaultWindow, Report},
};

const MAX_SUBMIT_TO_PROOF_MS: u64 = 4_000;
const MAX_RECOVERY_MS: u64 = 10_000;
const WARM_UP_MS: u64 = 4_000;
/// A period that ends this long after an outage begins cannot have collected its shares before.
const ONSET_MARGIN_MS: u64 = 500;

/// Faults that start together. The first and the last define the measured windows; a `clock_skew` of
/// 0 has no other effect.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Case {
    pub group: String,
    pub name: String,
    /// Entries of a fault file whose times count from the case's start. By default one names the
    /// faulty set and lasts for `duration_ms`.
    faults: Vec<Map<String, Value>>,
    duration_ms: u64,
    /// Until the next case. It is no multiple of the period, so that onsets fall on different phases.
    gap_ms: u64,
    /// More operators are faulty than the registry tolerates, so only the recovery has a limit.
    #[serde(default)]
    is_outage: bool,
    /// Whether the replacement of an honest leader is a miss.
    #[serde(default)]
    keeps_honest_leader: bool,
}

pub fn list_cases() -> Vec<Case> {
    serde_json::from_str(include_str!("cases.json")).expect("cases.json is valid")
}

/// Returns the faults of `cases` in sequence, and their duration.
fn schedule_cases(cases: &[&Case]) -> (Vec<Value>, u64) {
    let (mut faults, mut start_ms) = (Vec::new(), WARM_UP_MS);
    for case in cases {
        for mut fault in case.faults.iter().cloned() {
            fault.entry("operators").or_insert(json!("faulty"));
            for (name, default_ms) in [("at_ms", 0), ("until_ms", case.duration_ms)] {
                let time = fault.entry(name).or_insert(json!(default_ms));
                *time = json!(
                    time.as_i64()
                        .map(|offset_ms| start_ms.saturating_add_signed(offset_ms))
                );
            }
            faults.push(fault.into());
        }
        start_ms += case.duration_ms + case.gap_ms;
    }
    (faults, start_ms / 1_000 * 1_000)
}

/// Returns the leader at Unix time `start_ms` in an operator's `log`, and its successors until `end_ms`.
/// The log names no leader before the first view change, so that is `first_leader`.
fn list_leaders((log, first_leader): (&str, u16), start_ms: u64, end_ms: u64) -> Vec<u16> {
    let parse_line = |line: &str| {
        let time: jiff::Timestamp = line.split(' ').next()?.parse().ok()?;
        let leader = line
            .split_once("entered a view")?
            .1
            .split_once("leader=")?
            .1;
        Some((
            time.as_millisecond() as u64,
            leader.split(' ').next()?.parse().ok()?,
        ))
    };
    let mut leaders = vec![first_leader];
    for (time_ms, leader) in log
        .lines()
        .filter_map(parse_line)
        .take_while(|(time_ms, _)| *time_ms < end_ms)
    {
        if time_ms <= start_ms {
            leaders.clear();
        }
        leaders.push(leader);
    }
    leaders
}

/// Checks that nothing is signed from `at_ms` to `until_ms`, and that periods are soon on time again.
fn check_outage(report: &Report, at_ms: u64, until_ms: u64, gap_ms: u64) -> Finding {
    let phase_ms = report.start_unix_ms.next_multiple_of(1_000) - report.start_unix_ms;
    let lags = (report.seconds.iter())
        .filter_map(|second| {
            Some((
                second.second as u64 * 1_000 + phase_ms,
                second.checkpoint_lag_ms?,
            ))
        })
        .filter(|(end_ms, _)| (at_ms + ONSET_MARGIN_MS..until_ms + gap_ms).contains(end_ms));
    let first_ms = lags.clone().map(|(end_ms, lag_ms)| end_ms + lag_ms).min();
    let resumed_ms = first_ms.unwrap_or(0) as i64 - until_ms as i64;
    let late_ms = lags
        .filter(|(_, lag_ms)| *lag_ms > MAX_LAG_MS)
        .map(|(end_ms, _)| end_ms);
    let recovery_ms = late_ms.fold(until_ms, u64::max) - until_ms;
    Finding {
        text: format!(
            "first checkpoint {resumed_ms} ms and last late period {recovery_ms} ms after the end"
        ),
        is_met: resumed_ms >= 0 && recovery_ms <= MAX_RECOVERY_MS,
    }
}

/// `windows` are those of the faults of `case`, and `log` is that of `list_leaders`.
fn check_case(
    case: &Case,
    report: &Report,
    windows: &[FaultWindow],
    log: (&str, u16),
    faulty: &[u16],
) -> Finding {
    let (window, last) = (&windows[0], &windows[windows.len() - 1]);
    let end_ms = window.at_ms + case.duration_ms;
    if case.is_outage {
        return check_outage(report, window.at_ms, end_ms, case.gap_ms);
    }
    // The last fault may end sooner than the case, whose longer window would dilute the p99.
    let active = if last.at_ms == window.at_ms && last.until_ms.is_some() {
        last
    } else {
        window
    };
    let (lag_ms, proof_ms) = (
        window.checkpoint_lag_ms.max,
        window
            .submit_to_proof_ms
            .p99
            .max(active.submit_to_proof_ms.p99),
    );
    let active_end_ms = active.until_ms.unwrap_or(end_ms).min(end_ms);
    let leaders = list_leaders(
        log,
        report.start_unix_ms + window.at_ms,
        report.start_unix_ms + active_end_ms,
    );
    let faulty_count = leaders
        .iter()
        .filter(|leader| faulty.contains(leader))
        .count();
    let has_replaced_honest_leader = leaders
        .iter()
        .rev()
        .skip(1)
        .any(|leader| !faulty.contains(leader));
    let needs_faulty_leader = (case.faults.iter()).any(|fault| {
        matches!(
            fault["kind"].as_str(),
            Some("silent_leader" | "equivocation")
        )
    });
    Finding {
        text: format!(
            "lag {lag_ms}, submit-to-proof p99 {proof_ms}, acknowledgment p99 {} ms; {faulty_count} of {} leaders faulty",
            window.acknowledgment_ms.p99,
            leaders.len()
        ),
        is_met: lag_ms <= MAX_LAG_MS
            && proof_ms <= MAX_SUBMIT_TO_PROOF_MS
            && (faulty_count > 0 || !needs_faulty_leader)
            && !(case.keeps_honest_leader && has_replaced_honest_leader),
    }
}

async fn fetch_leader(operators: Vec<RegistryOperator>) -> Result<Vec<u64>> {
    let response = create_probe_client()?
        .get(format!("{}/v1/status", operators[0].api_url))
        .send();
    let status: Status = serde_json::from_slice(&response.await?.bytes().await?)?;
    Ok(vec![
        status
            .consensus
            .context("consensus has not started")?
            .leader
            .0
            .into(),
    ])
}

/// Runs `cases`, which are not empty, in one load.
pub async fn measure_cases(
    runner: &Runner,
    cases: &[&Case],
    faulty_set: FaultySet,
) -> Result<Vec<Finding>> {
    let name = format!("{}-{}", cases[0].group, get_variant_name(&faulty_set));
    let (faults, duration_ms) = schedule_cases(cases);
    let has_outage = cases.iter().any(|case| case.is_outage);
    let plan = RunPlan {
        name: &name,
        founded: &runner.create_cluster("default", &[]).await?,
        faults,
        faulty_set,
        rate: runner.rate,
        duration_ms,
        timeout_ms: if has_outage {
            MAX_LIFETIME_MS
        } else {
            DEFAULT_TIMEOUT_MS
        },
        is_overload: false,
    };
    let result = runner.run_load(plan, fetch_leader).await?;
    let (faulty, honest) = runner.divide_operators(faulty_set);
    let log = std::fs::read_to_string(runner.get_log_file(&name, honest[honest.len() - 1]))?;
    let first_leader = result
        .samples
        .first()
        .context("no operator named a leader")?
        .probe_values[0] as u16;
    let (mut findings, mut windows) = (vec![result.finding], &result.report.faults[..]);
    for case in cases {
        let own = windows
            .split_off(..case.faults.len())
            .expect("each fault has a window");
        let Finding { text, is_met } =
            check_case(case, &result.report, own, (&log, first_leader), &faulty);
        findings.push(Finding {
            text: format!("{name}: {}: {text}", case.name),
            is_met,
        });
    }
    Ok(findings)
}

#[cfg(test)]
mod tests {
    use vidalia_simulator::FaultPlan;

    use super::*;
    use crate::report::Second;

    #[test]
    fn schedule_one_implemented_fault_for_each_entry() {
        let (faults, _) = schedule_cases(&Vec::from_iter(&list_cases()));
        let names = [
            "all",
            "even",
            "odd",
            "faulty",
            "one_faulty",
            "other_faulty",
            "honest",
            "one_honest",
        ];
        let sets = Map::from_iter(names.map(|name| (name.to_owned(), json!([0]))));
        let plan = FaultPlan::parse(&json!({"operator_sets": sets, "faults": faults}).to_string())
            .unwrap();
        assert_eq!(
            (plan.faults.len(), plan.faults_not_run.len()),
            (faults.len(), 0)
        );
        let intervals =
            [0, 1, 2].map(|index| (plan.faults[index].at_ms, plan.faults[index].until_ms));
        assert_eq!(
            intervals,
            [
                (4_000, Some(11_000)),
                (1_500, Some(4_000)),
                (20_300, Some(27_300))
            ]
        );
    }

    #[test]
    fn fail_outage_with_early_checkpoint_or_late_recovery() {
        for (lags, expected) in [
            ([(2, 4_000), (16, 100)], true),
            ([(2, 100), (16, 100)], false),
            ([(2, 4_000), (16, 3_001)], false),
        ] {
            let build_second = |(second, lag_ms)| Second {
                second,
                checkpoint_lag_ms: Some(lag_ms),
                ..Second::default()
            };
            let report = Report {
                seconds: lags.map(build_second).into(),
                ..Report::default()
            };
            assert_eq!(
                check_outage(&report, 1_000, 5_000, 20_000).is_met,
                expected,
                "{lags:?}"
            );
        }
    }
}
