//! The files that the command line names.

use std::{
    fmt::Display,
    fs::File,
    io::{BufReader, BufWriter, Write},
    path::Path,
};

use anyhow::{Context, Result};
use serde::Serialize;
use vidalia_simulator::FaultPlan;
use vidalia_system::files::{FileError, read_text};

use crate::recording::History;

/// Returns `parse` of the file at `path`, which may be too large to hold as text.
pub fn read_input<T, E: Display>(
    path: &Path,
    parse: impl FnOnce(BufReader<File>) -> Result<T, E>,
) -> Result<T> {
    let file = File::open(path).map_err(|error| FileError::new(path, error))?;
    Ok(parse(BufReader::new(file)).map_err(|error| FileError::new(path, error.to_string()))?)
}

/// Returns the plan in the fault file at `path`, or an empty plan.
pub fn read_fault_plan(path: Option<&Path>) -> Result<FaultPlan, FileError> {
    let read_plan =
        |path| FaultPlan::parse(&read_text(path)?).map_err(|error| FileError::new(path, error));
    path.map_or(Ok(FaultPlan::default()), read_plan)
}

/// The report and history files, created before the run so that a wrong path costs no run.
pub struct Outputs {
    report: File,
    history: Option<File>,
}

impl Outputs {
    pub fn create(report_file: &Path, history_file: Option<&Path>) -> Result<Self> {
        let create = |path: &Path| File::create(path).map_err(|error| FileError::new(path, error));
        Ok(Self {
            report: create(report_file)?,
            history: history_file.map(create).transpose()?,
        })
    }

    pub fn write_results(mut self, report: &impl Serialize, history: &History) -> Result<()> {
        let text = serde_json::to_string_pretty(report)? + "\n";
        self.report
            .write_all(text.as_bytes())
            .context("cannot write the report")?;
        let write_history = |file| history.write_lines(BufWriter::new(file));
        self.history
            .map_or(Ok(()), write_history)
            .context("cannot write the history")
    }
}
