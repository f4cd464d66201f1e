//! Decides whether a final block with a valid commit may end the epoch (`docs/protocol/restart.md`).
//!
//! The commit stays valid if a restart abandons the block. Such a restart is ruled out by the reports
//! of a quorum, or by the next committee's certificate for a descendant of the block.

use vidalia_consensus::Body;
use vidalia_sync::catch_up::{BlockPage, Request};
use vidalia_types::{Block, BlockHash, Committee, Height, Now, OperatorId};

use super::Running;
use crate::{host::Host, restart::verify_certificate};

/// Most descendants of a final block that are requested. Every epoch has more blocks.
const MAX_DESCENDANT_COUNT: u64 = 4;

/// Returns the height of the final block whose commit certificate consensus would take from `body`.
pub(super) fn find_final_commit_height(body: &Body) -> Option<Height> {
    let data = match body {
        Body::Certificate(certificate) => certificate.data,
        Body::NewView { highest, .. } => highest.data,
        Body::ProbeReply(reply) => reply.highest.data,
        Body::Proposal(proposal) => proposal.block.parent.data,
        Body::Block(block) => block.parent.data,
        _ => return None,
    };
    (data.block_hash == data.parent_hash && data.parent_round.index > 0).then_some(data.height)
}

/// Returns the hash of the block before `page`, if `committee` has certified a block of `page`.
fn verify_descendants(host: &Host, committee: &Committee, page: &BlockPage) -> Option<BlockHash> {
    let (local, first, last) = (&host.local, page.blocks.first()?, page.blocks.last()?);
    let final_hash = first.parent.data.block_hash;
    let last_hash = page.blocks.iter().try_fold(final_hash, |hash, block| {
        (block.parent.data.block_hash == hash && block.epoch == committee.epoch)
            .then(|| block.compute_hash(&local.registry_id))
    })?;
    let certificate = (page.certificate)
        .filter(|certificate| certificate.get_committed_hash() == Some(last_hash))
        .unwrap_or(last.parent);
    verify_certificate(&*local.scheme, committee, &local.registry_id, &certificate)
        .then_some(final_hash)
}

impl Running {
    /// Returns whether a quorum of either committee has reported, since the start, a last block that
    /// follows no restart which could have abandoned the final block at `final_height`.
    fn has_unrestarted_quorum(&self, host: &Host, final_height: Height) -> bool {
        let has_quorum = |committee: &Committee| {
            let peers = (self.restart_claims)
                .iterate_unrestarted_peers(host.guard.get_restart_id(), final_height);
            (committee.count_members(peers.chain([host.local.id]))).has_quorum()
        };
        has_quorum(self.governance.get_committee())
            || (self.governance.get_running_ceremony())
                .is_some_and(|ceremony| has_quorum(&ceremony.committee))
    }

    /// A final block whose parent's state has no ceremony switches nothing: it starts a rebuild.
    pub(super) fn may_commit_final_height(&self, host: &Host, height: Height) -> bool {
        self.has_unrestarted_quorum(host, height)
            || (height == self.summary.height.get_next()
                && self.governance.get_running_ceremony().is_none())
    }

    pub(super) fn may_follow_final_block(&self, host: &Host, block: &Block) -> bool {
        let hash = block.compute_hash(&host.local.registry_id);
        self.may_commit_final_height(host, block.height)
            || (self.takeover_check.confirmed_hashes.values()).any(|confirmed| *confirmed == hash)
    }

    /// Returns whether the blocks below the refused final `block` of `peer` must be executed, because
    /// they may name the next committee, whose reports or certificate would be counted.
    pub(super) fn needs_ancestors(&self, now: Now, peer: OperatorId, block: &Block) -> bool {
        self.governance.get_running_ceremony().is_none()
            || (self.catch_up.get_claims()).get_height(now.monotonic_ms, peer) > block.height
    }

    /// Requests the first descendants of the refused final `block`, if `peer` claims any.
    pub(super) fn request_descendants(
        &mut self,
        host: &mut Host,
        now: Now,
        peer: OperatorId,
        block: &Block,
    ) {
        let peer_height = (self.catch_up.get_claims()).get_height(now.monotonic_ms, peer);
        let (first, check) = (block.height.get_next(), &mut self.takeover_check);
        let last = peer_height.min(Height(block.height.0.saturating_add(MAX_DESCENDANT_COUNT)));
        if first <= last && check.requests.try_take(now.monotonic_ms, peer, 1) {
            check.requested_heights.insert(peer, last);
            let last = Some(last);
            host.send_catch_up_request(peer, Request::Blocks { first, last });
        }
    }

    /// Requests the refused page from `peer` again if `page` confirms its final block.
    pub(super) fn handle_descendants(
        &mut self,
        host: &mut Host,
        peer: OperatorId,
        page: &BlockPage,
        committed: Height,
    ) {
        if let Some(ceremony) = self.governance.get_running_ceremony()
            && let Some(hash) = verify_descendants(host, &ceremony.committee, page)
        {
            self.takeover_check.confirmed_hashes.insert(peer, hash);
            let first = committed.get_next();
            host.send_catch_up_request(peer, Request::Blocks { first, last: None });
        }
    }
}
