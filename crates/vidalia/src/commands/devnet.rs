//! `devnet` and `devnet-key`.

use std::{path::PathBuf, time::Duration};

use anyhow::ensure;
use serde_json::json;
use vidalia_cli::{
    failure::{CommandResult, ExitStatus, UsageError},
    output::{Output, Progress},
};
use vidalia_devnet::{ClusterLayout, ClusterPlan, LocalCluster, build_node_command};
use vidalia_system::shutdown::listen_for_shutdown;
use vidalia_types::AccountId;
use vidalia_workflows::key_file::KeyFile;

use super::runtime::block_on;

const REAP_INTERVAL: Duration = Duration::from_millis(50);

#[derive(Debug, clap::Args)]
pub struct KeyArguments {
    /// Directory of the devnet
    #[arg(long, value_name = "DIR")]
    directory: PathBuf,
    /// Id of an account of the genesis state
    #[arg(long, value_name = "I")]
    account: AccountId,
    /// File to write
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
}

pub fn run_devnet(plan: &ClusterPlan, output: Output) -> CommandResult {
    // Signal handlers come later: founding has no children, and an interrupted one is redone.
    let progress = Progress::start();
    let mut cluster = LocalCluster::open(
        plan,
        build_node_command(std::env::current_exe()?),
        &progress,
    )?;
    block_on(async {
        let shutdown = listen_for_shutdown()?;
        tokio::select! {
            biased;
            () = shutdown => Ok(ExitStatus::Success),
            result = supervise_cluster(&mut cluster, progress, output) => result,
        }
    })
}

/// Starts `cluster`, and then reports each operator that ends. Returns only on an error.
async fn supervise_cluster(
    cluster: &mut LocalCluster,
    progress: Progress,
    output: Output,
) -> CommandResult {
    let registry = cluster.start_cluster(&progress).await?;
    drop(progress);
    let text = format!(
        "{} operators are signing; stop them with Ctrl-C\nregistry   {}\ngroup key  {}",
        registry.operators.len(),
        cluster.get_registry_file().display(),
        registry.group_public_key
    );
    output.print_result(&registry, text);
    loop {
        tokio::time::sleep(REAP_INTERVAL).await;
        for (operator, status) in cluster.reap_operators() {
            let log_file = cluster.get_layout().get_log_file(operator);
            eprintln!(
                "operator {operator} ended with {status}; its log is {}",
                log_file.display()
            );
        }
    }
}

pub fn write_key(arguments: &KeyArguments, output: Output) -> CommandResult {
    let account = arguments.account;
    let account_count = ClusterLayout::open_directory(&arguments.directory)?
        .get_test_state()
        .account_count;
    ensure!(
        account.0 < account_count,
        UsageError(format!(
            "--account must be below {account_count}, got {account}"
        ))
    );
    let key_file = KeyFile::derive_test_key(account);
    key_file.save_file(&arguments.output)?;
    let json = json!({"account": account, "public_key": key_file.key.get_public_key()});
    output.print_result(
        &json,
        format_args!(
            "wrote the key of account {account} to {}",
            arguments.output.display()
        ),
    );
    Ok(ExitStatus::Success)
}
