//! The block of the latest known epoch whose ancestors an operator with an older state accepts.
//!
//! The block in `committee.public` may be lost together with the data of all operators. Any lower
//! block that the same committee has committed proves the earlier epochs as well.

use std::collections::BTreeSet;

use rand::RngExt;
use vidalia_consensus::Progress;
use vidalia_peers::RateLimiter;
use vidalia_sync::catch_up::{BlockPage, Request};
use vidalia_types::{Epoch, Height, Now, OperatorId};

use crate::{host::Host, known_committee::KnownEpoch, restart::verify_certificate};

const REQUESTS_PER_SECOND: u64 = 1;
/// A request starts up to this far below a peer's last block, which may lack its certificate.
const MAX_REQUEST_DEPTH: u64 = 8;

pub(super) struct EpochAnchor {
    pub known: KnownEpoch,
    requests: RateLimiter<OperatorId>,
    /// The peers whose next page is checked. This bounds the signature checks.
    awaited_peers: BTreeSet<OperatorId>,
}

impl EpochAnchor {
    pub fn new(known: KnownEpoch) -> Self {
        Self {
            known,
            requests: RateLimiter::new(REQUESTS_PER_SECOND, 1),
            awaited_peers: BTreeSet::new(),
        }
    }

    /// Requests the last certified block of a `peer` whose chain ends in the known epoch, but
    /// below the anchor.
    pub fn handle_progress(
        &mut self,
        host: &mut Host,
        now: Now,
        (peer, epoch): (OperatorId, Epoch),
        progress: &Progress,
    ) {
        if epoch == self.known.committee.epoch
            && progress.committed_height < self.known.height
            && self.requests.try_take(now.monotonic_ms, peer, 1)
        {
            let depth = host.rng.random_range(0..=MAX_REQUEST_DEPTH);
            let first = Height(progress.committed_height.0.saturating_sub(depth));
            host.send_catch_up_request(peer, Request::Blocks { first, last: None });
            self.awaited_peers.insert(peer);
        }
    }

    /// Adopts the last block of `page` if it is lower and the known committee has committed it. A
    /// block from before a restart that this operator has recorded may be an abandoned one, and a
    /// restart block may be that of a superseded document.
    pub fn try_lower_block(&mut self, host: &Host, peer: OperatorId, page: &BlockPage) -> bool {
        let (Some(block), Some(certificate)) = (page.blocks.last(), &page.certificate) else {
            return false;
        };
        let (local, committee) = (&host.local, &self.known.committee);
        if !self.awaited_peers.remove(&peer)
            || block.epoch != committee.epoch
            || block.height >= self.known.height
            || block.round.is_restart()
            || block.get_restart_id() < host.signed_block_file.get_block().get_restart_id()
        {
            return false;
        }
        let hash = block.compute_hash(&local.registry_id);
        let is_committed = certificate.is_commit_of(block, hash)
            && verify_certificate(&*local.scheme, committee, &local.registry_id, certificate);
        if is_committed {
            (self.known.height, self.known.block_hash) = (block.height, hash);
        }
        is_committed
    }
}
