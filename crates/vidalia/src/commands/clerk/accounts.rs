//! `open-account`.

use vidalia_cli::{failure::CommandResult, output::Output};
use vidalia_types::{Operation, PublicKey};

use crate::commands::{registry::SignerArguments, writes::report_acknowledgment};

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
}

pub async fn open_account(arguments: OpenArguments, output: Output) -> CommandResult {
    let operation = Operation::OpenAccount {
        key: arguments.public_key,
        recovery_key: arguments.recovery_key,
    };
    let acknowledgment = arguments
        .signer
        .open_session()?
        .submit_operations(vec![operation])
        .await?;
    Ok(report_acknowledgment(&acknowledgment, output))
}
