//! The client: follows the commits that peers claim.

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use vidalia_consensus::CommittedBlock;
use vidalia_types::{
    Batch, BlockHash, Committee, Height, Job, OperatorId, QuorumCertificate, RegistryId, RestartId,
};

use super::{
    batches::{BatchFetcher, FetchedBatches, has_all_batches},
    blocks::{BlockFetcher, VerifiedPage},
    claims::HeightClaims,
    limits::CatchUpLimits,
    message::{BlockPage, Request},
};

/// Fetches the committed blocks and batches that consensus has missed.
pub struct CatchUpClient {
    operator: OperatorId,
    claims: HeightClaims,
    blocks: BlockFetcher,
    batches: BatchFetcher,
}

impl CatchUpClient {
    pub fn new(
        registry_id: RegistryId,
        limits: CatchUpLimits,
        committee: &Committee,
        operator: OperatorId,
        seed: [u8; 32],
    ) -> Self {
        let mut rng = ChaCha8Rng::from_seed(seed);
        let members = (committee, operator);
        Self {
            operator,
            claims: HeightClaims::new(committee),
            blocks: BlockFetcher::new(registry_id, limits, members, rng.random()),
            batches: BatchFetcher::new(
                registry_id,
                limits.fetch_window_blocks,
                members,
                rng.random(),
            ),
        }
    }

    /// Counts claims toward the thresholds of `committee`. Call it in each new epoch.
    pub fn set_committee(&mut self, committee: &Committee) {
        self.claims.set_committee(committee);
        self.blocks.fetcher.set_committee(committee, self.operator);
        self.batches.fetcher.set_committee(committee, self.operator);
    }

    /// Fetches the committed block `hash` at `height` and its ancestors without a certificate.
    pub fn require_block(&mut self, height: Height, hash: BlockHash) {
        self.blocks.add_anchor(height, hash, None);
    }

    /// Forgets the blocks that are known to be committed, because a restart may have abandoned them.
    pub fn clear_required_blocks(&mut self) {
        self.blocks.clear_anchors();
    }

    /// Requests certificates from `min_id` on, or none without it. See `Request::Blocks`.
    pub fn set_min_id(&mut self, min_id: Option<RestartId>) {
        self.blocks.set_min_id(min_id);
    }

    /// Records that `peer`, which need not be a member, claims to have committed `height`.
    pub fn record_claim(&mut self, now_ms: u64, peer: OperatorId, height: Height) {
        self.claims.record_claim(now_ms, peer, height);
        self.blocks.fetcher.add_peer(peer);
        self.batches.fetcher.add_peer(peer);
    }

    pub fn get_claims(&self) -> &HeightClaims {
        &self.claims
    }

    /// Returns the requests that are due for the blocks after `committed`.
    pub fn poll_block_requests(
        &mut self,
        now_ms: u64,
        committed: Height,
    ) -> Vec<(OperatorId, Request)> {
        self.blocks.poll_requests(now_ms, &self.claims, committed)
    }

    /// Checks `page`, which `peer` sent for the request with `last`, and returns it if consensus
    /// can commit it after `committed`. `verify_certificate` checks the signatures of a quorum.
    pub fn handle_page(
        &mut self,
        now_ms: u64,
        (peer, last): (OperatorId, Option<Height>),
        page: BlockPage,
        committed: Height,
        verify_certificate: impl FnOnce(&QuorumCertificate) -> bool,
    ) -> Option<VerifiedPage> {
        (self.blocks).handle_page(now_ms, (peer, last), page, committed, verify_certificate)
    }

    /// Returns whether `commit`, the next block, must go to `push_block` before it is executed.
    pub fn must_wait(&self, commit: &CommittedBlock) -> bool {
        self.get_waiting_block().is_some() || !has_all_batches(commit)
    }

    /// Holds `commit` until it and all earlier blocks have their batches.
    pub fn push_block(&mut self, commit: CommittedBlock) {
        self.batches.push_block(commit);
    }

    /// Returns the lowest block that is held.
    pub fn get_waiting_block(&self) -> Option<&CommittedBlock> {
        self.batches.get_first_block()
    }

    /// Removes and returns the lowest block that is held, if it has all batches.
    pub fn pop_complete_block(&mut self) -> Option<CommittedBlock> {
        self.batches.pop_complete_block()
    }

    /// Returns the requests that are due for the batches of the blocks after `executed`.
    pub fn poll_batch_requests(
        &mut self,
        now_ms: u64,
        executed: Height,
    ) -> Vec<(OperatorId, Request)> {
        self.batches.poll_requests(now_ms, &self.claims, executed)
    }

    /// Returns the job that parses `batches`, if `peer` was asked for batches of `height`.
    pub fn handle_batches(
        &mut self,
        now_ms: u64,
        peer: OperatorId,
        height: Height,
        batches: Vec<Batch>,
    ) -> Option<Job<FetchedBatches>> {
        self.batches.handle_batches(now_ms, peer, height, batches)
    }

    /// Adds the result of a job to its block, and returns that block if it is still held.
    pub fn insert_batches(
        &mut self,
        now_ms: u64,
        fetched: FetchedBatches,
    ) -> Option<&CommittedBlock> {
        self.batches.insert_batches(now_ms, fetched)
    }
}
