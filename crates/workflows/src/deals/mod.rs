//! Deals: the file that the parties pass around, its draft, and its review from proofs.

mod acts;
mod creations;
mod draft;
mod effects;
mod ending;
mod explanation;
mod file;
mod review;
mod signers;
mod signing;
mod site_rules;
#[cfg(test)]
mod vectors;

pub use acts::ActReview;
pub use creations::CreatedIds;
pub(crate) use draft::build_file;
pub use draft::{DealOptions, PartyAction, PartyStep, PartyStepError, draft_approval, draft_deal};
pub use effects::{Effect, Right};
pub use ending::{Ending, determine_ending, find_lock_obstacle, find_obstacle};
pub use explanation::{Obstacle, describe_action, describe_keys, describe_operation};
pub use file::DealFile;
pub use review::{DealReview, DealStatus, LegStanding, Party, review_deal};
pub use signing::{Signing, SigningPlan, plan_signing, sign_deal};
