//! Decides whether an operator may vote, sign and serve. It has no I/O and no clock, so the model
//! checks search the production type.
//!
//! [`ChainGuard`] compares the operator's chain with what it has signed and endorsed, and yields
//! [`Restriction`]s. [`ServingState`] maps those to [`Capability`] values.
#![warn(
    clippy::disallowed_types,
    clippy::disallowed_methods,
    clippy::float_arithmetic,
    clippy::unwrap_used
)]

mod ancestry;
mod chain_guard;
mod chain_reports;
mod handover;
mod serving_state;
mod signed_block;
mod witness;
mod witness_poll;

pub use ancestry::{RestartBound, is_snapshot_confirmation};
pub use chain_guard::{ChainGuard, EndorsedRestart};
pub use chain_reports::ChainReport;
pub use serving_state::{
    Capability, Restriction, ServingConditions, ServingState, is_block_recent,
};
pub use signed_block::SignedBlock;
pub use witness::{
    WitnessAnswer, build_lost_vote_state, is_vote_log_unwitnessed, select_vote_state,
};
