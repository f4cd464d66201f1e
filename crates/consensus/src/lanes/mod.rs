//! Lanes: each operator's numbered sequence of batches, and their dissemination.

mod backlog;
mod neighbors;
mod own;
mod pacer;
mod recent;
mod repair;
mod response_pacer;
mod scheduler;
mod serving;
mod store;
mod verdict;
mod verification;
mod window_scale;

pub use self::verdict::VerifiedBatches;
pub(crate) use own::OwnLane;
pub use own::sign_batch;
pub(crate) use recent::RecentRequests;
pub(crate) use repair::Repair;
pub(crate) use scheduler::{Demand, ReceivedBatch, Scheduler};
pub(crate) use store::{Lane, Lanes, Slot};
