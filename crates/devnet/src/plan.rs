//! The options from which a local cluster is founded.

use std::{num::NonZero, path::PathBuf};

use anyhow::{Result, ensure};
use vidalia_cli::failure::UsageError;
use vidalia_node::config::DEFAULT_API_PORT;
use vidalia_types::{Genesis, ParameterOverride, Parameters, TestState, limits::MAX_OPERATORS};

use crate::get_port_count;

/// Requests that one core verifies, logs and executes per second, with half of its time left for
/// the transport and for clients.
const REQUESTS_PER_CORE_SECOND: u64 = 140_000;
/// What the single execution thread of an operator sustains with slack.
const MAX_REQUESTS_PER_SECOND: u64 = 200_000;
/// A local operator that has not reported its share after this time is not running.
const SWITCH_DEADLINE_MS: u64 = 20_000;

/// The options of a local cluster. An option that is `None` has its default in a new cluster, and
/// any value in an existing one.
#[derive(Clone, Debug, Default, clap::Args)]
pub struct ClusterPlan {
    /// Directory of the cluster; an existing cluster is resumed
    #[arg(long, value_name = "DIR")]
    pub directory: PathBuf,
    /// Number of operators [default: 4]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(1..=MAX_OPERATORS as i64))]
    pub operators: Option<u16>,
    /// Number of receipts at genesis; receipt i is held by account i mod A [default: 10000]
    #[arg(long, value_name = "R")]
    pub receipts: Option<u64>,
    /// Keep this many receipts active, nine tenths of them the newest; cancel the others [default: all]
    #[arg(long, value_name = "N")]
    pub active_receipts: Option<u64>,
    /// Number of accounts at genesis [default: 1000]
    #[arg(long, value_name = "A")]
    pub accounts: Option<u32>,
    /// Length of each receipt's terms [default: 470]
    #[arg(long, value_name = "B")]
    pub terms_bytes: Option<u32>,
    /// Generate random terms instead of realistic text
    #[arg(long)]
    pub incompressible_terms: bool,
    /// First of the ports P to P + 4N [default: 7000]
    #[arg(long, value_name = "P", value_parser = clap::value_parser!(u16).range(1..))]
    pub base_port: Option<u16>,
    /// Set a genesis parameter, such as round_interval_ms=50; repeatable
    #[arg(long = "parameter", value_name = "NAME=VALUE")]
    pub parameters: Vec<ParameterOverride>,
    /// Delete blocks that precede both snapshots
    #[arg(long)]
    pub prune_history: bool,
}

pub(super) fn get_machine_cpu_count() -> usize {
    std::thread::available_parallelism().map_or(1, NonZero::get)
}

impl ClusterPlan {
    /// Returns the number of operators of a new cluster.
    pub fn get_operator_count(&self) -> u16 {
        self.operators.unwrap_or(4)
    }

    pub(super) fn get_base_port(&self) -> Result<u16, UsageError> {
        let base_port = self.base_port.unwrap_or(DEFAULT_API_PORT);
        let maximum = u16::MAX - (get_port_count(self.get_operator_count()) - 1);
        let error = || {
            UsageError(format!(
                "--base-port must be at most {maximum}, got {base_port}"
            ))
        };
        (base_port <= maximum)
            .then_some(base_port)
            .ok_or_else(error)
    }

    pub(super) fn build_test_state(&self) -> TestState {
        TestState {
            receipt_count: self.receipts.unwrap_or(10_000),
            account_count: self.accounts.unwrap_or(1_000),
            terms_bytes: self.terms_bytes.unwrap_or(470),
            has_incompressible_terms: self.incompressible_terms,
            active_receipt_count: self.active_receipts,
        }
    }

    /// Returns parameters under which this machine, which runs every operator, is not overloaded.
    pub(super) fn build_parameters(&self) -> Result<Parameters> {
        let machine_rate = REQUESTS_PER_CORE_SECOND * get_machine_cpu_count() as u64;
        let receipt_count = self.build_test_state().receipt_count;
        let parameters = Parameters {
            max_requests_per_second: MAX_REQUESTS_PER_SECOND
                .min(machine_rate / u64::from(self.get_operator_count())),
            switch_deadline_ms: SWITCH_DEADLINE_MS,
            receipt_capacity: (Parameters::default().receipt_capacity)
                .max(receipt_count.saturating_add(receipt_count / 4)),
            ..Parameters::default()
        };
        Ok(parameters.apply_overrides(&self.parameters)?)
    }

    /// Fails if an option contradicts the `genesis`, `state` or `base_port` of an existing cluster.
    pub(super) fn check_compatibility(
        &self,
        genesis: &Genesis,
        state: TestState,
        base_port: u16,
    ) -> Result<()> {
        let directory = self.directory.display();
        for (option, requested, actual) in [
            (
                "--operators",
                self.operators.map(u64::from),
                genesis.operators.len() as u64,
            ),
            ("--receipts", self.receipts, state.receipt_count),
            (
                "--active-receipts",
                self.active_receipts,
                state.active_receipt_count.unwrap_or(state.receipt_count),
            ),
            (
                "--accounts",
                self.accounts.map(u64::from),
                state.account_count.into(),
            ),
            (
                "--terms-bytes",
                self.terms_bytes.map(u64::from),
                state.terms_bytes.into(),
            ),
            (
                "--base-port",
                self.base_port.map(u64::from),
                base_port.into(),
            ),
        ] {
            let error = UsageError(format!(
                "the cluster in {directory} was founded with {option} {actual}"
            ));
            ensure!(requested.is_none_or(|requested| requested == actual), error);
        }
        let error = UsageError(format!(
            "the cluster in {directory} was founded with {:?}",
            genesis.parameters
        ));
        ensure!(
            genesis.parameters.apply_overrides(&self.parameters)? == genesis.parameters,
            error
        );
        Ok(())
    }
}
