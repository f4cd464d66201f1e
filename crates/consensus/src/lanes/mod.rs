//! Lanes: each operator's numbered sequence of batches, and their dissemination.

mod backlog;
mod capacity;
mod debt;
mod neighbors;
mod own;
mod recent;
mod repair;
mod scheduler;
mod serving;
mod store;
mod verdict;
mod verification;

pub use self::{debt::LaneOutcome, verdict::VerifiedBatches};
pub(crate) use capacity::Capacity;
pub(crate) use own::OwnLane;
pub use own::sign_batch;
pub(crate) use recent::RecentRequests;
pub(crate) use repair::Repair;
pub(crate) use scheduler::{Demand, ReceivedBatch, Scheduler};
pub(crate) use store::{Lane, Lanes, Slot};
