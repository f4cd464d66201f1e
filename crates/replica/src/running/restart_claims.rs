//! The restarts that the peers report in their progress.

use std::collections::BTreeMap;

use vidalia_consensus::Progress;
use vidalia_types::{Epoch, Height, OperatorId, RestartId};

struct RestartClaim {
    /// The consensus epoch of the last committed block.
    committed_id: RestartId,
    committed_height: Height,
    /// The consensus epoch of the view, or of a later endorsement.
    view_id: RestartId,
}

/// What each peer has last reported.
#[derive(Default)]
pub(super) struct RestartClaims(BTreeMap<OperatorId, RestartClaim>);

impl RestartClaims {
    pub fn record_progress(&mut self, peer: OperatorId, epoch: Epoch, progress: &Progress) {
        let id = RestartId {
            epoch,
            number: progress.restart_number,
        };
        let claim = RestartClaim {
            committed_id: id,
            committed_height: progress.committed_height,
            view_id: RestartId::from_view(epoch, progress.view).max(id),
        };
        self.0.insert(peer, claim);
    }

    fn iterate_peers(
        &self,
        is_match: impl Fn(&RestartClaim) -> bool,
    ) -> impl Iterator<Item = OperatorId> {
        (self.0.iter()).filter_map(move |(peer, claim)| is_match(claim).then_some(*peer))
    }

    /// Returns the peers that are in a view of consensus epoch `id`, and have endorsed no later one.
    pub fn iterate_supporters(&self, id: RestartId) -> impl Iterator<Item = OperatorId> {
        self.iterate_peers(move |claim| claim.view_id == id)
    }

    /// Returns the peers whose last committed block is below `height`, but after consensus epoch `id`.
    pub fn iterate_restarted_peers(
        &self,
        id: RestartId,
        height: Height,
    ) -> impl Iterator<Item = OperatorId> {
        self.iterate_peers(move |claim| {
            claim.committed_id > id && (Height(1)..height).contains(&claim.committed_height)
        })
    }

    /// Returns the peers whose last committed block is in consensus epoch `id`, from `min_height` on.
    pub fn iterate_followers(
        &self,
        id: RestartId,
        min_height: Height,
    ) -> impl Iterator<Item = OperatorId> {
        self.iterate_peers(move |claim| {
            claim.committed_id == id && claim.committed_height >= min_height
        })
    }
}
