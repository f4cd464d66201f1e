//! `bundle` and `split`: operations that are built from proved records.

use tokio::time::Instant;
use vidalia_book::Amount;
use vidalia_cli::{failure::CommandResult, output::Output};
use vidalia_types::{format_quantity, limits::MAX_OPERATIONS};
use vidalia_workflows::bundle::{Action, Step, build_reference, plan_bundle};

use super::{
    registry::SignerArguments,
    writes::{WriteArguments, report_outcome},
};

#[derive(Debug, clap::Args)]
pub struct BundleArguments {
    #[command(flatten)]
    signer: SignerArguments,
    /// The loan that the pledges secure
    #[arg(long, value_name = "TEXT")]
    reference: Option<String>,
    /// Operations in order: "transfer ID ACCOUNT", "pledge ID ACCOUNT", "release ID [VERSION]",
    /// "enforce ID [VERSION]", "cancel ID" or "split ID AMOUNT,…"
    #[arg(value_name = "OPERATION", required = true, num_args = 1..=MAX_OPERATIONS)]
    steps: Vec<Step>,
}

#[derive(Debug, clap::Args)]
pub struct SplitArguments {
    #[command(flatten)]
    write: WriteArguments,
    /// Amounts of the new receipts, such as 10t,5000kg; a remainder becomes one more receipt
    #[arg(long, value_name = "AMOUNT", value_delimiter = ',', required = true)]
    parts: Vec<Amount>,
}

pub async fn split_receipt(arguments: SplitArguments, output: Output) -> CommandResult {
    let WriteArguments { signer, receipt } = arguments.write;
    let steps = vec![Step {
        receipt,
        action: Action::Split(arguments.parts),
        version: None,
    }];
    submit_bundle(
        BundleArguments {
            signer,
            reference: None,
            steps,
        },
        output,
    )
    .await
}

pub async fn submit_bundle(arguments: BundleArguments, output: Output) -> CommandResult {
    let started_at = Instant::now();
    let session = arguments.signer.open_session()?;
    let reference = arguments
        .reference
        .as_deref()
        .map(build_reference)
        .transpose()?;
    let mut bundle = plan_bundle(&session.client, &arguments.steps, started_at).await?;
    bundle.operations.splice(..0, reference);
    let parts = Vec::from_iter(
        (bundle.parts.into_iter()).map(|(quantity, unit)| format_quantity(quantity, unit)),
    );
    let acknowledgment = session.submit_operations(bundle.operations).await?;
    Ok(report_outcome(&acknowledgment, &parts, output))
}
