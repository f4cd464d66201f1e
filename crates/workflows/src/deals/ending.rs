//! What the outcome of a submission or a withdrawal means for its deal.

use vidalia_client::{Client, ProofTarget};
use vidalia_types::{Acknowledgment, Deal, Outcome};

use super::{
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

/// Returns the number of receipts that the commit of `deal` creates.
pub fn count_new_receipts(deal: &Deal) -> usize {
    let operations = deal.legs.iter().flat_map(|leg| &leg.operations);
    let counts = operations.map(|operation| operation.get_definition().count_new_receipts());
    counts.sum::<u64>() as usize
}

/// Returns the status of the deal after a request that gives it `expected` if it commits. After a
/// rejection, an earlier request may have done so.
pub async fn determine_ending(
    client: &Client,
    file: &DealFile,
    acknowledgment: &Acknowledgment,
    expected: DealStatus,
) -> DealStatus {
    if acknowledgment.result.outcome == Outcome::Committed {
        return expected;
    }
    let review = review_deal(
        client,
        file,
        ProofTarget::from_acknowledgment(acknowledgment),
    );
    (review.await).map_or(DealStatus::Unknown, |review| review.status)
}
