//! Fuzz targets, built on the fixtures of each crate's own tests.

mod documents;
mod files;
mod history;
mod messages;
mod restart;
mod signed_block;
mod state;

type Check = Box<dyn Fn(&[u8]) -> bool + Send + Sync>;

pub struct Target {
    /// Valid inputs.
    pub seed_inputs: Vec<Vec<u8>>,
    /// Returns whether the input is accepted, and panics if it breaks an invariant.
    pub check_input: Check,
}

impl Target {
    fn new(
        seed_inputs: impl IntoIterator<Item = Vec<u8>>,
        check_input: impl Fn(&[u8]) -> bool + Send + Sync + 'static,
    ) -> Self {
        Self {
            seed_inputs: seed_inputs.into_iter().collect(),
            check_input: Box::new(check_input),
        }
    }
}

type TargetBuilder = fn() -> Target;

/// `scripts/fuzz` reads the names from these lines.
pub const TARGETS: &[(&str, TargetBuilder)] = &[
    ("messages", messages::build_message_target),
    ("requests", state::build_request_target),
    ("manifests", state::build_manifest_target),
    ("governance", state::build_governance_target),
    ("snapshots", files::build_snapshot_target),
    ("log", files::build_log_target),
    ("history", history::build_history_target),
    ("signed", signed_block::build_signed_block_target),
    ("restart", restart::build_restart_target),
    ("dealings", documents::build_dealing_target),
    ("proofs", documents::build_proof_target),
    ("acknowledgments", documents::build_acknowledgment_target),
    ("block_proofs", documents::build_block_proof_target),
    ("request_proofs", documents::build_request_proof_target),
    ("titles", documents::build_title_target),
    ("portfolios", documents::build_portfolio_target),
    ("csv", documents::build_csv_target),
];
