//! Fetches committed blocks that consensus has missed, so commits spread without the leader.
//!
//! A page is accepted if its last block is known to be committed: by a certificate, or because it
//! is an *anchor*. One certificate can commit any number of blocks. If they exceed a page, the
//! client follows parent hashes down from the certified block and keeps one anchor for each page.
//! It then fetches the pages again in ascending order.

use std::{collections::BTreeMap, sync::Arc};

use vidalia_peers::{FetchLimits, Fetcher, Verdict};
use vidalia_types::{
    Block, BlockHash, Committee, Height, OperatorId, QuorumCertificate, RegistryId, RestartId,
};

use super::{
    claims::HeightClaims,
    limits::CatchUpLimits,
    message::{BlockPage, Request},
};

/// Time for a commit that a peer reports to arrive from the leader.
const LEADER_DELAY_MS: u64 = 150;
const POLL_INTERVAL_MS: u64 = 25;
/// Number of anchors above which every second one is dropped, to be derived again when needed.
const MAX_ANCHORS: usize = 1_024;
const FETCH_LIMITS: FetchLimits = FetchLimits {
    min_timeout_ms: 250,
    max_timeout_ms: 1_000,
    max_pause_ms: 1_000,
    min_window: 2,
    max_window: 2,
    max_fanout: 4,
};

/// Names a page by its last height; `None` is the next page that ends with a certificate.
type PageId = Option<Height>;

/// A block that is known to be committed.
#[derive(Clone, Copy)]
struct Anchor {
    hash: BlockHash,
    certificate: Option<QuorumCertificate>,
}

/// Consecutive blocks that are known to be committed, of which at most the last is final.
pub struct VerifiedPage {
    pub blocks: Vec<(BlockHash, Arc<Block>)>,
    /// Commits the last of `blocks`.
    pub certificate: Option<QuorumCertificate>,
}

#[derive(Clone, Copy, Default)]
struct Source {
    /// The height that the response to the latest request for the next page must reach.
    expected_height: Height,
    /// The height of the block with this peer's next certificate, if that is beyond one page.
    distant_height: Height,
}

pub(super) struct BlockFetcher {
    registry_id: RegistryId,
    limits: CatchUpLimits,
    pub(super) fetcher: Fetcher<PageId>,
    anchors: BTreeMap<Height, Anchor>,
    /// The earliest consensus epoch whose certificates the caller accepts, if it accepts any.
    min_id: Option<RestartId>,
    sources: BTreeMap<OperatorId, Source>,
    /// The committed height while a peer is ahead, and the time from which blocks are requested.
    stall: Option<(Height, u64)>,
    next_poll_ms: u64,
}

impl BlockFetcher {
    pub(super) fn new(
        registry_id: RegistryId,
        limits: CatchUpLimits,
        (committee, operator): (&Committee, OperatorId),
        seed: [u8; 32],
    ) -> Self {
        Self {
            registry_id,
            limits,
            fetcher: Fetcher::new(FETCH_LIMITS, committee, operator, seed),
            anchors: BTreeMap::new(),
            min_id: Some(RestartId::default()),
            sources: BTreeMap::new(),
            stall: None,
            next_poll_ms: 0,
        }
    }

    pub(super) fn set_min_id(&mut self, min_id: Option<RestartId>) {
        self.min_id = min_id;
    }

    pub(super) fn clear_anchors(&mut self) {
        self.anchors.clear();
        self.sources.clear();
    }

    pub(super) fn add_anchor(
        &mut self,
        height: Height,
        hash: BlockHash,
        certificate: Option<QuorumCertificate>,
    ) {
        let anchor = self
            .anchors
            .entry(height)
            .or_insert(Anchor { hash, certificate });
        anchor.certificate = anchor.certificate.or(certificate);
        if self.anchors.len() > MAX_ANCHORS {
            // `MAX_ANCHORS` is even, so the lowest and the highest anchor stay.
            let mut is_kept = false;
            self.anchors.retain(|_, anchor| {
                is_kept = !is_kept;
                is_kept || anchor.certificate.is_some()
            });
        }
    }

    /// Returns the requests that are due for the blocks after `committed`.
    pub(super) fn poll_requests(
        &mut self,
        now_ms: u64,
        claims: &HeightClaims,
        committed: Height,
    ) -> Vec<(OperatorId, Request)> {
        if now_ms < self.next_poll_ms {
            return Vec::new();
        }
        self.next_poll_ms = now_ms + POLL_INTERVAL_MS;
        let first = committed.get_next();
        self.anchors = self.anchors.split_off(&first);
        let anchor = self.anchors.keys().next().copied();
        (self.fetcher).retain_items(|last| last.is_none() || *last == anchor);
        // The next page stays needed while the leader delivers, so that a false claim still ends
        // in a timeout.
        [None, anchor]
            .into_iter()
            .for_each(|last| self.fetcher.add_item(last));

        let is_peer_ahead = claims.iterate_holders(now_ms, first).next().is_some();
        let stall = self.stall.filter(|(height, _)| *height == committed);
        self.stall = is_peer_ahead.then(|| stall.unwrap_or((committed, now_ms + LEADER_DELAY_MS)));
        let honest_height = claims.find_honest_height(now_ms);
        let page_end = Height(committed.0 + self.limits.min_page_blocks);
        let is_due = self.min_id.is_some()
            && (honest_height > page_end || self.stall.is_some_and(|(_, due_ms)| now_ms >= due_ms));
        let is_source = |peer, last: &PageId| {
            let source = self.sources.get(&peer).copied().unwrap_or_default();
            let is_near = source.distant_height.0 <= committed.0 + self.limits.max_page_blocks;
            claims.get_height(now_ms, peer) >= last.unwrap_or(first)
                && (last.is_some() || (is_due && is_near))
        };
        let requests = (self.fetcher).poll_requests(now_ms, 4 * FETCH_LIMITS.max_fanout, is_source);
        for (peer, _) in requests.iter().filter(|(_, last)| last.is_none()) {
            let known_height = honest_height.max(claims.get_height(now_ms, *peer));
            self.sources.entry(*peer).or_default().expected_height = known_height.min(page_end);
        }
        let min_id = self.min_id.unwrap_or_default();
        let build_request = |(peer, last)| {
            (
                peer,
                Request::Blocks {
                    first,
                    last,
                    min_id,
                },
            )
        };
        requests.into_iter().map(build_request).collect()
    }

    /// Checks the response `page` of `peer`, and returns it if it continues from `committed`.
    pub(super) fn handle_page(
        &mut self,
        now_ms: u64,
        (peer, last): (OperatorId, PageId),
        page: BlockPage,
        committed: Height,
        verify_certificate: impl FnOnce(&QuorumCertificate) -> bool,
    ) -> Option<VerifiedPage> {
        if !self.fetcher.accept_response(now_ms, peer, &last) {
            return None;
        }
        let expected_height = last.unwrap_or(self.sources.entry(peer).or_default().expected_height);
        let is_complete = (page.blocks.last()).is_some_and(|block| {
            block.height >= expected_height || (block.is_final && block.height > committed)
        });
        let result = self.verify_page((peer, last), page, committed, verify_certificate);
        let verdict = match result {
            Ok(_) if is_complete => Verdict::Complete,
            Ok(_) => Verdict::Incomplete,
            Err(verdict) => verdict,
        };
        self.fetcher.record_verdict(now_ms, peer, &last, verdict);
        self.next_poll_ms = now_ms;
        let page = result.ok().flatten()?;
        self.stall = (page.blocks.last()).map(|(_, block)| (block.height, now_ms));
        Some(page)
    }

    /// Returns `page` if it can be committed now, or `None` if it is outdated or has become anchors.
    fn verify_page(
        &mut self,
        (peer, last): (OperatorId, PageId),
        page: BlockPage,
        committed: Height,
        verify_certificate: impl FnOnce(&QuorumCertificate) -> bool,
    ) -> Result<Option<VerifiedPage>, Verdict> {
        let bottom = page.blocks.first().ok_or(Verdict::Incomplete)?.clone();
        let is_adjacent = bottom.height <= committed.get_next();
        if !is_adjacent && (page.blocks.len() as u64) < self.limits.max_page_blocks {
            return Err(Verdict::Incomplete);
        }
        let blocks = self.link_blocks(page.blocks).ok_or(Verdict::Invalid)?;
        let ((hash, top), lower_blocks) = blocks.split_last().ok_or(Verdict::Incomplete)?;
        if last.is_some_and(|last| top.height != last) {
            return Err(Verdict::Invalid);
        }
        if top.height <= committed {
            return Ok(None);
        }
        let offered = (page.certificate).filter(|offered| offered.is_commit_of(top, *hash));
        let final_block = lower_blocks
            .iter()
            .find(|(_, block)| block.is_final && block.height > committed);
        let certificate = match self.anchors.get(&top.height) {
            // The certificate is optional here, and of this epoch only if the page is committed now.
            Some(anchor) if anchor.hash == *hash => (anchor.certificate).or_else(|| {
                (offered.filter(|_| is_adjacent && final_block.is_none()))
                    .filter(verify_certificate)
            }),
            None if last.is_none() => {
                Some(offered.filter(verify_certificate).ok_or(Verdict::Invalid)?)
            }
            _ => return Err(Verdict::Invalid),
        };
        if let Some((hash, block)) = final_block {
            self.add_anchor(block.height, *hash, None);
        } else if is_adjacent {
            return Ok(Some(VerifiedPage {
                blocks,
                certificate,
            }));
        } else {
            self.add_anchor(top.height, *hash, certificate);
            self.add_anchor(
                Height(bottom.height.0 - 1),
                bottom.parent.data.block_hash,
                None,
            );
            if last.is_none() {
                self.sources.entry(peer).or_default().distant_height = top.height;
            }
        }
        Ok(None)
    }

    /// Returns `blocks` with their hashes, if they fit a page and each is the parent of the next.
    fn link_blocks(&self, blocks: Vec<Arc<Block>>) -> Option<Vec<(BlockHash, Arc<Block>)>> {
        if blocks.len() as u64 > self.limits.max_page_blocks {
            return None;
        }
        let add_hash = |block: Arc<Block>| (block.compute_hash(&self.registry_id), block);
        let blocks = Vec::from_iter(blocks.into_iter().map(add_hash));
        let is_linked =
            (blocks.windows(2)).all(|pair| pair[1].1.parent.data.block_hash == pair[0].0);
        is_linked.then_some(blocks)
    }
}
