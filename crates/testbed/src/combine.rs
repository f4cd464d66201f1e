//! `combine`: one report from those of several drivers that ran together.

use std::path::PathBuf;

use anyhow::{Result, ensure};
use serde_json::{Value, json};
use vidalia_cli::{failure::UsageError, output::Output};
use vidalia_system::files::{read_json, write_json};

#[derive(clap::Args)]
pub struct CombineArguments {
    #[arg(required = true, value_name = "REPORT_FILE")]
    report_files: Vec<PathBuf>,
    /// Write the combined report to this file.
    #[arg(long, value_name = "FILE")]
    report: PathBuf,
}

pub fn combine_reports(arguments: &CombineArguments, output: Output) -> Result<()> {
    let mut combined = Value::Null;
    for path in &arguments.report_files {
        let report: Value = read_json(path)?;
        ensure!(
            report["submitted_count"].is_u64() || report["proofs"]["requested_count"].is_u64(),
            UsageError(format!(
                "{} is not a report of load, run or read",
                path.display()
            ))
        );
        merge_field("", &mut combined, report);
    }
    write_json(&arguments.report, &combined)?;
    output.print_result(&combined, describe_report(&combined));
    Ok(())
}

fn describe_report(report: &Value) -> String {
    let mut lines = Vec::new();
    if report.get("submitted_count").is_some() {
        lines.push(format!(
            "committed {}/s, unknown {}; worst driver: acknowledgment p99 {} ms, submit to block proof p99 {} ms, submit to proof p99 {} ms, read by nonce p99 {} ms, cold job p99 {} ms, checkpoint lag {} ms",
            report["committed_per_second"],
            report["unknown_count"],
            report["acknowledgment_ms"]["p99"],
            report["submit_to_block_proof_ms"]["p99"],
            report["submit_to_proof_ms"]["p99"],
            report["nonce_read_ms"]["p99"],
            report["cold_job_ms"]["p99"],
            report["checkpoint_lag_ms"]["max"]
        ));
    }
    if let Some(count) = report["replaced_honest_leader_count"].as_u64() {
        lines.push(format!("replaced honest leaders: {count}"));
    }
    for kind in ["checkpoints", "proofs"] {
        lines.extend(report.get(kind).map(|reads| {
            format!(
                "{kind}: verified {} of {}, refused {}; worst driver: p99 {} ms",
                reads["verified_count"],
                reads["requested_count"],
                reads["refused_count"],
                reads["latency_ms"]["p99"]
            )
        }));
    }
    lines.join("\n")
}

/// Adds counts and rates, keeps the greater of any other numbers, and joins lists of findings.
fn merge_field(name: &str, combined: &mut Value, value: Value) {
    match (&mut *combined, value) {
        (Value::Object(fields), Value::Object(others)) => {
            for (name, value) in others {
                merge_field(&name, fields.entry(&name).or_insert(Value::Null), value);
            }
        }
        (Value::Array(items), Value::Array(others)) if matches!(name, "seconds" | "faults") => {
            items.resize(items.len().max(others.len()), Value::Null);
            (items.iter_mut().zip(others)).for_each(|(item, other)| merge_field(name, item, other));
        }
        (Value::Array(items), Value::Array(mut others)) => {
            others.retain(|other| !items.contains(other));
            items.append(&mut others);
        }
        (Value::Number(left), Value::Number(right)) => {
            let [left, right] = [&*left, &right].map(|number| number.as_f64().unwrap_or_default());
            *combined = match name {
                "committed_per_second" | "driver_cpu_seconds" => json!(left + right),
                "server_count" | "receipt_count" | "replaced_honest_leader_count" => {
                    json!(left.max(right) as u64)
                }
                _ if name.ends_with("_count")
                    || matches!(name, "refused_call_ms" | "verified_per_second") =>
                {
                    json!((left + right) as u64)
                }
                _ => json!(left.max(right) as u64),
            };
        }
        (Value::Null, value) => *combined = value,
        _ => {}
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn count_a_replaced_leader_once_for_all_drivers() {
        let mut combined = Value::Null;
        for count in [None, Some(2), Some(3), None] {
            merge_field(
                "",
                &mut combined,
                json!({"replaced_honest_leader_count": count}),
            );
        }
        assert_eq!(describe_report(&combined), "replaced honest leaders: 3");
    }

    #[test]
    fn add_counts_and_keep_worst_latencies() {
        let mut combined = json!({"unknown_count": 1, "committed_per_second": 0.5, "violations": ["a"], "seconds": [{"lag_ms": null, "proof_ms": {"p99": 9, "sample_count": 2}}]});
        let other = json!({"unknown_count": 2, "committed_per_second": 1.0, "violations": ["a", "b"], "seconds": [{"lag_ms": 4, "proof_ms": {"p99": 7, "sample_count": 3}}, {"lag_ms": 5}]});
        merge_field("", &mut combined, other);
        let expected = json!({"unknown_count": 3, "committed_per_second": 1.5, "violations": ["a", "b"], "seconds": [{"lag_ms": 4, "proof_ms": {"p99": 9, "sample_count": 5}}, {"lag_ms": 5}]});
        assert_eq!(combined, expected);
    }
}
