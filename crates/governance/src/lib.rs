//! The replicated state machine behind `Operation::Governance`: who the operators are, which
//! sharing of the group key they hold, and in which order they lead.
//!
//! Execution is deterministic and does no curve arithmetic on dealings. Operators verify and
//! combine dealings in the background and record their conclusions here; a conclusion takes
//! effect once enough operators share it that one of them is honest.
//! `docs/protocol/governance.md` specifies the rules.
#![warn(
    clippy::disallowed_types,
    clippy::disallowed_methods,
    clippy::float_arithmetic,
    clippy::unwrap_used
)]

mod activation;
mod ceremony;
mod ceremony_state;
mod epochs;
mod error;
mod genesis;
mod governance;
mod identity;
mod leader_state;
mod leaders;
mod leaves;
mod operation;
mod parameters;
mod proposal_state;
mod proposals;
mod restart;
mod roster;
mod summary;
#[cfg(any(test, feature = "testing"))]
pub mod testing;
#[cfg(test)]
mod tests;

pub use ceremony_state::{CeremonyState, DealingEntry};
pub use epochs::{KEY_REGISTRATION_MS, compute_max_final_height};
pub use error::GovernanceError;
pub use genesis::{GenesisError, validate_genesis};
pub use governance::{EXPENSIVE_OPERATION_INTERVAL_MS, Governance, SiteTable};
pub use identity::{
    IdentityDocument, IdentityError, compute_fingerprint, sign_identity, validate_identity,
};
pub use leaves::LeavesError;
pub use operation::*;
pub use proposal_state::ProposalStatus;
pub use proposals::MAX_PROPOSAL_LIFETIME_MS;
pub use summary::*;
