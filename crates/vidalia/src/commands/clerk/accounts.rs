//! `open-account`.

use std::path::PathBuf;

use vidalia_cli::{failure::CommandResult, output::Output};
use vidalia_types::{Operation, PublicKey};

use crate::commands::{
    deals::deal::write_approval, registry::SignerArguments, writes::report_acknowledgment,
};

#[derive(Debug, clap::Args)]
pub struct OpenArguments {
    #[command(flatten)]
    signer: SignerArguments,
    /// The owner's public key, as printed by `keygen`
    #[arg(long, value_name = "HEX")]
    public_key: PublicKey,
    /// A second public key of the owner, which can replace a lost key
    #[arg(long, value_name = "HEX")]
    recovery_key: Option<PublicKey>,
    /// Only write a deal to this file, for delegates that need several approvals
    #[arg(long, value_name = "FILE")]
    draft: Option<PathBuf>,
}

pub async fn open_account(arguments: OpenArguments, output: Output) -> CommandResult {
    let operation = Operation::OpenAccount {
        key: arguments.public_key,
        recovery_key: arguments.recovery_key,
    };
    let session = arguments.signer.open_session()?;
    if let Some(path) = &arguments.draft {
        return write_approval(&session.client, (session.account, operation), path, output).await;
    }
    let acknowledgment = session.submit_operations(vec![operation]).await?;
    Ok(report_acknowledgment(&acknowledgment, output))
}
