//! `measure faults`: the fault matrix. Each group is one load for each set of faulty operators.

mod cases;
mod overload;
mod runner;
mod share_cost;

use anyhow::{Result, ensure};
use serde_json::json;
use vidalia_cli::{failure::UsageError, output::Output};

use self::{
    cases::{Case, list_cases, measure_cases},
    overload::{OVERLOADS, measure_overload},
    runner::{FaultySet, Finding, Runner},
};

#[derive(clap::Args)]
pub struct MatrixArguments {
    /// Groups of faults [default: all].
    #[arg(value_name = "GROUP")]
    groups: Vec<String>,
    /// Sets of faulty operators.
    #[arg(
        long,
        value_name = "SET",
        value_delimiter = ',',
        default_value = "adjacent,random"
    )]
    sets: Vec<FaultySet>,
    /// Run only the faults whose name contains this text.
    #[arg(long, value_name = "TEXT")]
    filter: Option<String>,
    /// Leave out the faults whose name contains this text.
    #[arg(long, value_name = "TEXT")]
    skip: Option<String>,
    /// Times that a load has each fault.
    #[arg(long, value_name = "N", default_value_t = 1)]
    repeat: u8,
    #[command(flatten)]
    runner: Runner,
}

async fn measure_group(
    arguments: &MatrixArguments,
    group: &str,
    cases: &[Case],
) -> Result<Vec<Finding>> {
    if let Some(overload) = OVERLOADS.iter().find(|overload| overload.name == group) {
        return measure_overload(&arguments.runner, overload).await;
    }
    let is_selected = |case: &&Case| {
        let has_text = |text: &String| case.name.contains(text);
        case.group == group
            && arguments.filter.iter().all(has_text)
            && !arguments.skip.iter().any(has_text)
    };
    let cases = Vec::from_iter(cases.iter().filter(is_selected)).repeat(arguments.repeat.into());
    let mut findings = Vec::new();
    for set in &arguments.sets {
        if group == share_cost::GROUP_NAME {
            findings.extend(share_cost::measure_share_cost(&arguments.runner, *set).await?);
        } else if !cases.is_empty() {
            findings.extend(measure_cases(&arguments.runner, &cases, *set).await?);
        }
    }
    Ok(findings)
}

fn describe_findings(findings: &[Finding]) -> String {
    let describe_finding = |finding: &Finding| {
        format!(
            "{:6} {}",
            if finding.is_met { "met" } else { "MISSED" },
            finding.text
        )
    };
    Vec::from_iter(findings.iter().map(describe_finding)).join("\n")
}

pub async fn run_matrix(arguments: &MatrixArguments, output: Output) -> Result<bool> {
    let cases = list_cases();
    let mut groups = Vec::from_iter(cases.iter().map(|case| case.group.as_str()));
    groups.dedup();
    groups.push(share_cost::GROUP_NAME);
    groups.extend(OVERLOADS.map(|overload| overload.name));
    for group in &arguments.groups {
        let message = format!(
            "expected one of the groups {}, got {group:?}",
            groups.join(", ")
        );
        ensure!(groups.contains(&group.as_str()), UsageError(message));
    }
    if !arguments.groups.is_empty() {
        groups = arguments.groups.iter().map(String::as_str).collect();
    }
    let mut findings = Vec::new();
    for group in groups {
        let added = measure_group(arguments, group, &cases).await?;
        eprintln!("{}", describe_findings(&added));
        findings.extend(added);
    }
    ensure!(
        !findings.is_empty(),
        UsageError("the options select no fault".to_owned())
    );
    output.print_result(&json!({"findings": findings}), describe_findings(&findings));
    Ok(findings.iter().all(|finding| finding.is_met))
}
