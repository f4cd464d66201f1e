//! What the outcome of a submission, a lock or a withdrawal means for its deal.

use vidalia_client::{Client, DealHistory, ProofTarget};
use vidalia_types::{Acknowledgment, Deal, Height, Outcome};

use super::{
    creations::CreatedIds,
    explanation::Obstacle,
    file::DealFile,
    review::{DealStatus, review_deal},
};

/// Returns why the submission, lock or withdrawal of `deal` with `acknowledgment` was rejected.
pub fn find_obstacle(deal: &Deal, acknowledgment: &Acknowledgment) -> Option<Obstacle> {
    let result = acknowledgment.result;
    (result.outcome != Outcome::Committed)
        .then(|| Obstacle::new(deal, result.operation_index.into(), result.outcome))
}

/// Like `find_obstacle` for a lock, which has also succeeded if an earlier request has made it.
pub fn find_lock_obstacle(deal: &Deal, acknowledgment: &Acknowledgment) -> Option<Obstacle> {
    // At a leg itself, `pledged` says that its account has locked.
    find_obstacle(deal, acknowledgment)
        .filter(|obstacle| obstacle.outcome != Outcome::Pledged || obstacle.operation.is_some())
}

/// The state of a deal after a submission or a withdrawal, whichever request has caused it.
#[derive(Debug)]
pub struct Ending {
    pub status: DealStatus,
    /// The block in which the deal committed, unless the operators have pruned it.
    pub commit_height: Option<Height>,
    /// What the commit has created, unless they have pruned that.
    pub created: Option<CreatedIds>,
}

impl Ending {
    fn new(status: DealStatus) -> Self {
        Self {
            status,
            commit_height: None,
            created: None,
        }
    }
}

/// Returns the state of the deal after a request that gives it `expected` if it commits. After a
/// rejection, an earlier request may have done so.
pub async fn determine_ending(
    client: &Client,
    file: &DealFile,
    acknowledgment: &Acknowledgment,
    expected: DealStatus,
) -> Ending {
    let (result, block) = (acknowledgment.result, acknowledgment.block.record);
    let mut ending = Ending::new(expected);
    if result.outcome == Outcome::Committed {
        if expected == DealStatus::Committed {
            let first_ids = (Some(result.first_receipt), Some(result.first_account));
            ending.commit_height = Some(block.height);
            ending.created = CreatedIds::new(&file.deal, first_ids);
        }
        return ending;
    }
    let target = ProofTarget::from_acknowledgment(acknowledgment);
    let Ok(review) = review_deal(client, file, target).await else {
        return Ending::new(DealStatus::Unknown);
    };
    (ending.status, ending.created) = (review.status, review.created);
    if ending.status == DealStatus::Committed
        && let Ok(DealHistory::Committed(commit)) =
            client.find_deal(&file.deal, block.timestamp_ms).await
    {
        ending.commit_height = Some(commit.height);
    }
    ending
}
