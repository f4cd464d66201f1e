//! The command line (`docs/cli.md`): one module for each group of commands.

mod bulk_session;
mod bundle;
mod capacity;
mod clerk;
mod completions;
mod deals;
mod demo;
mod devnet;
mod disk_timeout;
mod doctor;
mod documents;
mod escrow;
mod faults;
mod files;
mod founding;
mod gateway;
mod governance;
mod interruption;
mod keys;
mod mirror;
mod node;
mod registry;
mod request_proof_file;
mod restart;
mod runtime;
mod service;
mod status;
mod trader;
mod writes;

use std::process::ExitCode;

use clap::{CommandFactory, Parser, Subcommand};
use vidalia_cli::{failure::report_failure, output::Output};

use self::{
    clerk::{accounts, export, import, totals},
    deals::{deal, delegate, registrar},
    documents::{prove, verify},
    runtime::block_on,
    trader::{history, holdings, transfer_file},
};

/// A ledger of warehouse receipts whose state is signed by a threshold of its operators
#[derive(Debug, Parser)]
#[command(name = "vidalia", version)]
pub struct Arguments {
    /// Print the result as one JSON object
    #[arg(long, global = true)]
    json: bool,
    #[command(subcommand)]
    command: Command,
}

#[derive(Debug, Subcommand)]
enum Command {
    /// Start a temporary cluster, transfer a receipt, verify a proof of it, and stop
    Demo,
    /// Run a test registry on this machine, with one process for each operator
    Devnet(vidalia_devnet::ClusterPlan),
    /// Write the key file of an account of a devnet
    DevnetKey(devnet::KeyArguments),
    /// Transfer a receipt to another account
    Transfer(writes::RecipientArguments),
    /// Pledge a receipt to an account; it cannot move until that account releases it
    Pledge(writes::PledgeArguments),
    /// Release a pledge, as the pledgee
    Release(writes::PledgeeArguments),
    /// Take a pledged receipt, as the pledgee
    Enforce(writes::PledgeeArguments),
    /// Replace a receipt by smaller ones
    Split(bundle::SplitArguments),
    /// Apply several operations of one account, all or nothing
    Bundle(bundle::BundleArguments),
    /// Draft, review, sign and submit operations of several accounts, which commit together
    #[command(subcommand)]
    Deal(deal::DealCommand),
    /// Let further keys sign for an account, within limits
    #[command(subcommand)]
    Delegate(delegate::DelegateCommand),
    /// Accept transfers, pledges or issues only in deals that you sign
    Consent(delegate::ConsentArguments),
    /// Show the registrar and its holds, or draft one of its acts
    #[command(subcommand)]
    Registrar(registrar::RegistrarCommand),
    /// Transfer the receipts that a CSV file lists
    TransferFile(transfer_file::TransferFileArguments),
    /// List the receipts that an account holds or has in pledge
    Holdings(holdings::HoldingsArguments),
    /// Prove the chain of title of a receipt
    Title(history::TitleArguments),
    /// Look up the outcome of a request by its id
    Request(history::RequestArguments),
    /// Read the feed of all changes from a cursor
    Changes(history::ChangesArguments),
    /// Create a key file and print its public key
    Keygen(keys::GenerateArguments),
    /// Create a key file for a key that is on a PKCS#11 token or behind a signer command
    LinkKey(keys::LinkArguments),
    /// Set, change or remove the passphrase of a key file
    #[command(subcommand)]
    Passphrase(keys::PassphraseCommand),
    /// Print the public key and the account of a key file
    ShowKey(keys::ShowArguments),
    /// Record in a key file which account it signs for, after checking that with a proof
    BindKey(keys::BindArguments),
    /// Replace the key of an account
    RotateKey(keys::RotateArguments),
    /// Replace a lost or stolen key with the account's recovery key
    RecoverKey(keys::RecoverArguments),
    /// Open an account for a public key, as a warehouse
    OpenAccount(accounts::OpenArguments),
    /// Issue one receipt, as a warehouse
    Issue(import::IssueArguments),
    /// Issue the receipts of a CSV file, each exactly once, as a warehouse
    Import(import::ImportArguments),
    /// Cancel a receipt, as the warehouse that issued and now holds it
    Cancel(writes::WriteArguments),
    /// Write the proved receipts of a site to a CSV file
    Export(export::ExportArguments),
    /// Show the proved outstanding grain by site and commodity
    Totals(totals::TotalsArguments),
    /// Fetch and verify a proof of a receipt, and write it to a file
    Prove(prove::ProveArguments),
    /// Check that receipts are active, pledged to an account and at sites in good standing
    Collateral(prove::CollateralArguments),
    /// Verify a proof file offline under the group key
    Verify(verify::VerifyArguments),
    /// Create an operator: its secrets, public identity file and configuration
    Init(founding::InitArguments),
    /// Build the genesis file from the identity files of all founding operators
    Genesis(founding::GenesisArguments),
    /// Generate the initial state of a test registry in an operator's data directory
    GenesisState(node::ConfigArguments),
    /// Propose, approve and list changes of the operators and sites
    #[command(subcommand)]
    Governance(governance::GovernanceCommand),
    /// Restart a registry that has lost over a third of its disks, or has signed future periods
    #[command(subcommand)]
    Restart(restart::RestartCommand),
    /// Create the offline key of an operator's escrow, or restore its secrets with that key
    #[command(subcommand)]
    Escrow(escrow::EscrowCommand),
    /// Run an operator
    Node(node::ConfigArguments),
    /// Show whether an operator signs, how far behind it is, and which peers fail
    Status(status::StatusArguments),
    /// Check an operator's keys, disks, ports, peers and clock
    Doctor(node::ConfigArguments),
    /// Serve verified checkpoints and proofs from a cache, without keys or state
    Mirror(mirror::MirrorArguments),
    /// Print the completion script of a shell
    Completions { shell: clap_complete::Shell },
    /// Serve verified reads, prepared writes and webhooks over HTTP to programs in any language
    Gateway(gateway::GatewayArguments),
}

impl Arguments {
    pub fn run_command(self) -> ExitCode {
        let output = if self.json {
            Output::Json
        } else {
            Output::Text
        };
        let result = match self.command {
            Command::Demo => block_on(demo::run_demo(output)),
            Command::Devnet(plan) => devnet::run_devnet(&plan, output),
            Command::DevnetKey(arguments) => devnet::write_key(&arguments, output),
            Command::Transfer(arguments) => block_on(writes::transfer_receipt(arguments, output)),
            Command::Pledge(arguments) => block_on(writes::pledge_receipt(arguments, output)),
            Command::Release(arguments) => block_on(writes::release_receipt(arguments, output)),
            Command::Enforce(arguments) => block_on(writes::enforce_pledge(arguments, output)),
            Command::Split(arguments) => block_on(bundle::split_receipt(arguments, output)),
            Command::Bundle(arguments) => block_on(bundle::submit_bundle(arguments, output)),
            Command::Deal(command) => block_on(deal::run_deal(command, output)),
            Command::Delegate(command) => block_on(delegate::run_delegate(command, output)),
            Command::Consent(arguments) => block_on(delegate::set_consent(arguments, output)),
            Command::Registrar(command) => block_on(registrar::run_registrar(command, output)),
            Command::TransferFile(arguments) => {
                block_on(transfer_file::transfer_receipts(arguments, output))
            }
            Command::Holdings(arguments) => block_on(holdings::show_holdings(arguments, output)),
            Command::Title(arguments) => block_on(history::show_title(arguments, output)),
            Command::Request(arguments) => block_on(history::show_request(arguments, output)),
            Command::Changes(arguments) => block_on(history::show_changes(arguments, output)),
            Command::Keygen(arguments) => block_on(keys::generate_key(arguments, output)),
            Command::LinkKey(arguments) => block_on(keys::link_key(arguments, output)),
            Command::Passphrase(command) => keys::change_passphrase(command, output),
            Command::Completions { shell } => {
                completions::print_script(shell, Self::command(), output)
            }
            Command::ShowKey(arguments) => keys::show_key(&arguments, output),
            Command::BindKey(arguments) => block_on(keys::bind_key(arguments, output)),
            Command::RotateKey(arguments) => block_on(keys::rotate_key(arguments, output)),
            Command::RecoverKey(arguments) => block_on(keys::recover_key(arguments, output)),
            Command::OpenAccount(arguments) => block_on(accounts::open_account(arguments, output)),
            Command::Issue(arguments) => block_on(import::issue_receipt(arguments, output)),
            Command::Import(arguments) => block_on(import::import_book(arguments, output)),
            Command::Cancel(arguments) => block_on(writes::cancel_receipt(arguments, output)),
            Command::Export(arguments) => block_on(export::export_book(arguments, output)),
            Command::Totals(arguments) => block_on(totals::show_totals(arguments, output)),
            Command::Prove(arguments) => block_on(prove::prove_receipt(arguments, output)),
            Command::Collateral(arguments) => block_on(prove::check_collateral(arguments, output)),
            Command::Verify(arguments) => verify::verify_file(&arguments, output),
            Command::Init(arguments) => founding::create_operator(arguments, output),
            Command::Genesis(arguments) => founding::write_genesis(arguments, output),
            Command::GenesisState(arguments) => founding::write_state(&arguments, output),
            Command::Governance(command) => block_on(governance::run_governance(command, output)),
            Command::Restart(command) => restart::run_restart(command, output),
            Command::Escrow(command) => escrow::run_escrow(command, output),
            Command::Node(arguments) => node::run_operator(&arguments, output),
            Command::Status(arguments) => block_on(status::show_status(arguments, output)),
            Command::Doctor(arguments) => block_on(doctor::run_checks(arguments, output)),
            Command::Gateway(arguments) => gateway::run_gateway(arguments, output),
            Command::Mirror(arguments) => mirror::run_mirror(arguments, output),
        };
        result
            .unwrap_or_else(|error| report_failure(&error, output))
            .into()
    }
}
