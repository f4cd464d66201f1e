//! Lanes: each operator's numbered sequence of batches, and their dissemination.

mod backlog;
mod equal_share;
mod intake;
mod own;
mod recent;
mod repair;
mod store;
mod verification;

pub(crate) use equal_share::{EqualShare, compute_service_ms};
pub(crate) use intake::{InFlight, Intake, compute_quota, is_within_batch_limit};
pub use intake::{compute_batch_limit, compute_request_weight};
pub(crate) use own::OwnLane;
pub use own::sign_batch;
pub(crate) use recent::RecentRequests;
pub(crate) use repair::Repair;
pub(crate) use store::{Lanes, Slot, WINDOW_BATCHES};
pub use verification::VerifiedBatches;
pub(crate) use verification::Verifier;
