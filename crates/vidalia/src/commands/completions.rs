//! `completions`.

use clap_complete::Shell;
use serde_json::json;
use vidalia_cli::{
    failure::{CommandResult, ExitStatus},
    output::Output,
};

pub fn print_script(shell: Shell, mut command: clap::Command, output: Output) -> CommandResult {
    let mut script = Vec::new();
    clap_complete::generate(shell, &mut command, "vidalia", &mut script);
    let script = String::from_utf8(script)?;
    output.print_result(&json!({"script": script}), script.trim_end());
    Ok(ExitStatus::Success)
}
