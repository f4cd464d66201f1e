//! Uncommitted blocks, the highest certificate and the commit rule.

use std::{collections::BTreeMap, sync::Arc};

use vidalia_types::{
    Block, BlockHash, ChainPosition, Height, ParsedBatch, QuorumCertificate, RestartId, Round,
    VoteData,
};

/// A block for which this operator votes, and all of its batches.
pub type VotedBlock = (Arc<Block>, Vec<Arc<ParsedBatch>>);

/// A committed block and those of its batches that this operator holds.
#[derive(Clone, Debug)]
pub struct CommittedBlock {
    pub block: Arc<Block>,
    pub hash: BlockHash,
    /// Absent if the block was committed as the ancestor of another.
    pub certificate: Option<QuorumCertificate>,
    /// One entry for each of `block.batches`.
    pub batches: Vec<Option<Arc<ParsedBatch>>>,
}

struct Entry {
    block: Arc<Block>,
    /// Kept from the vote on, because the vote promises that the batches are available.
    batches: Option<Vec<Arc<ParsedBatch>>>,
}

/// Why the ancestry of a block is not known.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum AncestryError {
    Missing(BlockHash),
    /// The block does not descend from the last committed block.
    Conflicting,
}

/// The state of the chain after an uncommitted block.
pub(crate) struct Tip {
    pub position: ChainPosition,
    pub is_final: bool,
}

pub(crate) struct Chain {
    pub committed: ChainPosition,
    pub highest: QuorumCertificate,
    /// The most recent certificate that commits a block above `committed`.
    commit_target: Option<QuorumCertificate>,
    /// Commits a final block in the restart of `highest`. That block then awaits its handover.
    final_commit: Option<QuorumCertificate>,
    blocks: BTreeMap<BlockHash, Entry>,
    max_unvoted_blocks: usize,
    /// A quorum has committed a block that conflicts with `committed`.
    pub has_conflict: bool,
    /// Without it, or before it, only a handover commits: a restart may have abandoned the block.
    pub min_commit_id: Option<RestartId>,
}

impl Chain {
    pub fn new(committed: ChainPosition, max_unvoted_blocks: usize) -> Self {
        Self {
            highest: Self::build_anchor(&committed),
            committed,
            commit_target: None,
            final_commit: None,
            blocks: BTreeMap::new(),
            max_unvoted_blocks,
            has_conflict: false,
            min_commit_id: Some(RestartId::default()),
        }
    }

    /// Returns the voteless parent certificate of an epoch's first block. Once the epoch has
    /// committed a block, it is merely lower than every real certificate.
    pub fn build_anchor(position: &ChainPosition) -> QuorumCertificate {
        let data = VoteData {
            height: position.height,
            block_hash: position.block_hash,
            ..VoteData::default()
        };
        QuorumCertificate {
            data,
            ..QuorumCertificate::default()
        }
    }

    pub fn get_block(&self, hash: &BlockHash) -> Option<&Arc<Block>> {
        self.blocks.get(hash).map(|entry| &entry.block)
    }

    /// Iterates over the batches of the blocks for which this operator has voted.
    pub fn iterate_voted_batches(&self) -> impl Iterator<Item = &Arc<ParsedBatch>> {
        self.blocks
            .values()
            .filter_map(|entry| entry.batches.as_ref())
            .flatten()
    }

    /// Stores a certified `block`, or one that this operator votes for with `batches`.
    pub fn insert_block(
        &mut self,
        hash: BlockHash,
        block: Arc<Block>,
        batches: Option<Vec<Arc<ParsedBatch>>>,
    ) {
        if block.height <= self.committed.height {
            return;
        }
        let is_highest = (self.blocks.values()).all(|entry| entry.block.height < block.height);
        let entry = self.blocks.entry(hash).or_insert(Entry {
            block,
            batches: None,
        });
        entry.batches = batches.or(entry.batches.take());
        let unvoted = || {
            self.blocks
                .iter()
                .filter(|(_, entry)| entry.batches.is_none())
        };
        if is_highest
            && unvoted().count() > self.max_unvoted_blocks
            && !self.is_near_commit_target(self.max_unvoted_blocks as u64)
            && let Some(lowest) = unvoted()
                .min_by_key(|(_, entry)| entry.block.height)
                .map(|(hash, _)| *hash)
        {
            self.blocks.remove(&lowest);
        }
    }

    /// Returns whether `certificate` would raise the highest certificate or the commit target.
    pub fn is_informative(&self, certificate: &QuorumCertificate) -> bool {
        certificate.data.round > self.highest.data.round || self.is_new_commit(certificate)
    }

    fn is_new_commit(&self, certificate: &QuorumCertificate) -> bool {
        if certificate.is_final_commit() {
            return self.final_commit.is_none() && self.is_in_last_restart(certificate);
        }
        let known_round = self
            .commit_target
            .map_or(self.committed.round, |target| target.data.parent_round);
        certificate.get_committed_hash().is_some() && certificate.data.parent_round > known_round
    }

    /// Returns whether no known restart can have abandoned the block of `certificate`.
    fn is_in_last_restart(&self, certificate: &QuorumCertificate) -> bool {
        let get_id = |round: Round| RestartId::from_view(self.committed.epoch, round.view);
        get_id(certificate.data.round) >= get_id(self.highest.data.round.max(self.committed.round))
    }

    /// Records a verified `certificate`.
    pub fn record_certificate(&mut self, certificate: &QuorumCertificate) {
        if certificate.data.round > self.highest.data.round {
            self.highest = *certificate;
            self.final_commit =
                (self.final_commit).filter(|commit| self.is_in_last_restart(commit));
        }
        if self.is_new_commit(certificate) {
            match certificate.is_final_commit() {
                true => self.final_commit = Some(*certificate),
                false => self.commit_target = Some(*certificate),
            }
        }
    }

    /// Returns the final block that awaits its handover, and its commit, if its ancestry is known.
    pub fn find_final_block(&self) -> Option<(&Block, QuorumCertificate)> {
        let commit = self.final_commit?;
        let (_, entry) = self.trace_ancestry(commit.data.block_hash).ok()?.pop()?;
        Some((&entry.block, commit))
    }

    /// Returns the blocks after the last committed one up to `hash`, oldest first.
    fn trace_ancestry(
        &self,
        mut hash: BlockHash,
    ) -> Result<Vec<(BlockHash, &Entry)>, AncestryError> {
        let mut ancestry = Vec::new();
        while hash != self.committed.block_hash {
            let entry = self.blocks.get(&hash).ok_or(AncestryError::Missing(hash))?;
            ancestry.push((hash, entry));
            hash = entry.block.parent.data.block_hash;
            if entry.block.height == self.committed.height.get_next()
                && hash != self.committed.block_hash
            {
                return Err(AncestryError::Conflicting);
            }
        }
        ancestry.reverse();
        Ok(ancestry)
    }

    /// Returns the state of the chain after the block that `certificate` certifies.
    pub fn compute_tip(&self, certificate: &QuorumCertificate) -> Result<Tip, AncestryError> {
        if certificate.data.height <= self.committed.height
            && certificate.data.block_hash != self.committed.block_hash
        {
            return Err(AncestryError::Conflicting);
        }
        let mut tip = Tip {
            position: self.committed.clone(),
            is_final: false,
        };
        for (hash, entry) in self.trace_ancestry(certificate.data.block_hash)? {
            tip.position.advance_to(&entry.block, hash);
            tip.is_final = entry.block.is_final;
        }
        Ok(tip)
    }

    /// Returns whether no block is known to be committed more than `max_distance` blocks above
    /// `committed`. Certified blocks do not count: any number of views may end without a commit.
    pub fn is_near_commit_target(&self, max_distance: u64) -> bool {
        let max_height = Height(self.committed.height.0 + max_distance);
        self.commit_target
            .is_none_or(|target| target.data.height <= max_height)
    }

    /// Returns a block that is needed to reach the highest certificate.
    pub fn find_missing_block(&self) -> Option<BlockHash> {
        match self.trace_ancestry(self.highest.data.block_hash) {
            Err(AncestryError::Missing(hash))
                if self.highest.data.height > self.committed.height =>
            {
                Some(hash)
            }
            _ => None,
        }
    }

    /// Commits up to the commit target if its ancestry is known. A result holds the batches only
    /// of a block for which this operator voted.
    pub fn try_commit(&mut self) -> Vec<CommittedBlock> {
        if let Some((block, commit)) = self.find_final_block()
            && commit.is_commit_of(block, commit.data.block_hash)
        {
            self.commit_target = Some(commit);
        }
        let may_commit = |QuorumCertificate { data, .. }: &QuorumCertificate| {
            let id = data.get_restart_id(self.committed.epoch);
            data.is_handover() || self.min_commit_id.is_some_and(|min_id| id >= min_id)
        };
        let Some(target) = self.commit_target.filter(may_commit) else {
            return Vec::new();
        };
        let ancestry = match self.trace_ancestry(target.data.parent_hash) {
            Ok(ancestry) => ancestry,
            Err(AncestryError::Missing(_)) => return Vec::new(),
            Err(AncestryError::Conflicting) => {
                self.has_conflict = true;
                return Vec::new();
            }
        };
        let hashes = ancestry.into_iter().map(|(hash, _)| hash).collect();
        self.commit_hashes(hashes, Some(target))
    }

    /// Commits the stored blocks `hashes`, which continue the committed chain. `certificate`
    /// commits the last one.
    fn commit_hashes(
        &mut self,
        hashes: Vec<BlockHash>,
        certificate: Option<QuorumCertificate>,
    ) -> Vec<CommittedBlock> {
        let committed: Vec<_> = hashes
            .into_iter()
            .map(|hash| (hash, &self.blocks[&hash]))
            .map(|(hash, Entry { block, batches })| CommittedBlock {
                certificate: certificate.filter(|certificate| certificate.data.parent_hash == hash),
                batches: batches
                    .as_ref()
                    .map_or(vec![None; block.batches.len()], |batches| {
                        batches.iter().cloned().map(Some).collect()
                    }),
                block: block.clone(),
                hash,
            })
            .collect();
        committed
            .iter()
            .for_each(|commit| self.committed.advance_to(&commit.block, commit.hash));
        // A final block resets `self.committed.round`, so the round of the block is compared.
        self.commit_target.take_if(|target| {
            (committed.last()).is_none_or(|commit| target.data.parent_round <= commit.block.round)
        });
        let height = self.committed.height;
        self.blocks.retain(|_, entry| entry.block.height > height);
        committed
    }

    /// Commits `blocks`, which are known to be committed and continue the committed chain, and
    /// then whatever the commit target allows. The verified `certificate` commits the last block.
    pub fn commit_blocks(
        &mut self,
        blocks: Vec<(BlockHash, Arc<Block>)>,
        certificate: Option<QuorumCertificate>,
    ) -> Vec<CommittedBlock> {
        let hashes = blocks.iter().map(|(hash, _)| *hash).collect();
        for (hash, block) in blocks {
            self.blocks.entry(hash).or_insert(Entry {
                block,
                batches: None,
            });
        }
        if let Some(certificate) = &certificate {
            self.record_certificate(certificate);
        }
        let mut committed = self.commit_hashes(hashes, certificate.or(self.commit_target));
        committed.extend(self.try_commit());
        committed
    }
}
