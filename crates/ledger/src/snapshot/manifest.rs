//! The part of a snapshot that links its chunks to the state root.

use std::{
    io::{self, Read, Write},
    ops::Range,
};

use borsh::{BorshDeserialize, BorshSerialize};
use vidalia_merkle::{Frontier, compute_head, compute_root, hash_groups, hash_leaves};
use vidalia_storage::TermsChunk;
use vidalia_types::{
    BlockRecord, ChainPosition, Checkpoint, CountsCommitment, Hash, Height, RegistryId,
    StateSummary, TreeHead, limits::FORMAT_VERSION,
};

use super::{ChunkId, Section};
use crate::{
    LedgerError, LedgerResult, TERMS_PER_CHUNK,
    error::{check_snapshot_part, require},
    state::hash_system_leaves,
    terms::{TERMS_CHUNK_LEVEL, TERMS_GROUP_LEVEL},
    window::hash_block_record,
};

/// Describes a snapshot. Except for `checkpoint`, it is a function of the state. Each `*_roots`
/// field has one node for each chunk of its tree.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Manifest {
    /// `None` exactly at height 0.
    pub checkpoint: Option<Checkpoint>,
    pub summary: StateSummary,
    pub position: ChainPosition,
    pub governance: TreeHead,
    /// The frontier of the blocks tree before `window_blocks`.
    pub earlier_blocks: Vec<Hash>,
    pub window_blocks: Vec<BlockRecord>,
    pub governance_roots: Vec<Hash>,
    pub site_roots: Vec<Hash>,
    pub account_roots: Vec<Hash>,
    pub receipt_roots: Vec<Hash>,
    /// One node for each `TERMS_PER_CHUNK` terms.
    pub terms_roots: Vec<Hash>,
    /// Encoded without a tag, so a manifest without it has the encoding of release 0.1.0. Nothing
    /// may therefore follow an encoded manifest.
    #[borsh(serialize_with = "write_trailer", deserialize_with = "read_trailer")]
    pub counts: Option<CountsCommitment>,
    /// The head and the chunk roots of the system table, unless it is empty. Encoded as `counts` is.
    #[borsh(serialize_with = "write_trailer", deserialize_with = "read_trailer")]
    pub system_table: Option<(TreeHead, Vec<Hash>)>,
}

fn write_trailer<T: BorshSerialize>(value: &Option<T>, writer: &mut impl Write) -> io::Result<()> {
    value.iter().try_for_each(|value| value.serialize(writer))
}

fn read_trailer<T: BorshDeserialize>(reader: &mut impl Read) -> io::Result<Option<T>> {
    let mut first_byte = [0];
    (reader.read(&mut first_byte)? == 1)
        .then(|| T::deserialize_reader(&mut first_byte.chain(reader)))
        .transpose()
}

fn check_roots(
    part: &'static str,
    roots: &[Hash],
    level: u32,
    head: &TreeHead,
) -> LedgerResult<()> {
    let is_valid = head.size <= u32::MAX.into()
        && roots.len() as u64 == head.size.div_ceil(1 << level)
        && compute_root(roots.to_vec()) == head.root;
    check_snapshot_part(part, is_valid)
}

impl Manifest {
    /// Checks that the root of `summary` commits to every other field and is the root of
    /// `checkpoint`. The caller verifies the checkpoint's signature.
    pub fn verify(&self, registry_id: &RegistryId) -> LedgerResult<()> {
        self.verify_with_terms_level(registry_id, TERMS_CHUNK_LEVEL)
    }

    /// Like `verify`, with the nodes of `terms_level` in `terms_roots`.
    pub(super) fn verify_with_terms_level(
        &self,
        registry_id: &RegistryId,
        terms_level: u32,
    ) -> LedgerResult<()> {
        let summary = &self.summary;
        let (expected, actual) = (*registry_id, summary.registry_id);
        require(
            actual == expected,
            LedgerError::ForeignSnapshot { expected, actual },
        )?;
        check_snapshot_part(
            "the format version",
            summary.format_version == FORMAT_VERSION,
        )?;
        let expected_root = (summary.height != Height(0)).then(|| summary.compute_root());
        let actual_root = self.checkpoint.map(|checkpoint| checkpoint.root);
        check_snapshot_part("the checkpoint", actual_root == expected_root)?;
        let system = hash_system_leaves(
            &self.position,
            self.window_blocks.len(),
            &self.governance,
            self.counts.as_ref(),
            self.get_system_head(),
        );
        check_snapshot_part("the system tree", compute_head(system) == summary.system)?;
        let (_, blocks) = self.build_block_frontiers()?;
        check_snapshot_part("the blocks tree", blocks.compute_head() == summary.blocks)?;
        for (section, roots, head) in self.list_trees() {
            check_roots(
                "a list of chunk roots",
                roots,
                section.get_chunk_level(),
                head,
            )?;
        }
        check_roots(
            "terms_roots",
            &self.terms_roots,
            terms_level,
            &summary.terms,
        )
    }

    /// Returns the blocks tree before and after `window_blocks`.
    pub(crate) fn build_block_frontiers(&self) -> LedgerResult<(Frontier, Frontier)> {
        let earlier = (self
            .summary
            .blocks
            .size
            .checked_sub(self.window_blocks.len() as u64))
        .and_then(|size| Frontier::from_roots(size, self.earlier_blocks.clone()))
        .ok_or(LedgerError::InvalidSnapshot {
            part: "earlier_blocks",
        })?;
        let mut all = earlier.clone();
        (self.window_blocks.iter()).for_each(|record| all.push(hash_block_record(record)));
        Ok((earlier, all))
    }

    pub(crate) fn get_system_head(&self) -> Option<TreeHead> {
        self.system_table.as_ref().map(|(head, _)| *head)
    }

    fn list_trees(&self) -> Vec<(Section, &[Hash], &TreeHead)> {
        let mut trees: Vec<(_, &[Hash], _)> = vec![
            (
                Section::Governance,
                &self.governance_roots,
                &self.governance,
            ),
            (Section::Sites, &self.site_roots, &self.summary.sites),
            (
                Section::Accounts,
                &self.account_roots,
                &self.summary.accounts,
            ),
            (
                Section::Receipts,
                &self.receipt_roots,
                &self.summary.receipts,
            ),
        ];
        let table = self.system_table.iter();
        trees.extend(table.map(|(head, roots)| (Section::SystemTable, roots.as_slice(), head)));
        trees
    }

    /// Returns all chunks in ascending order, which starts with the `Governance` section.
    pub fn list_chunks(&self) -> Vec<ChunkId> {
        let hashes_level = Section::TermsHashes.get_chunk_level() + TERMS_GROUP_LEVEL;
        let hashes_roots = hash_groups(self.terms_roots.clone(), hashes_level - TERMS_CHUNK_LEVEL);
        let hash_count = self.summary.terms.size.div_ceil(1 << TERMS_GROUP_LEVEL);
        let sections = (self.list_trees().into_iter())
            .map(|(section, roots, head)| (section, roots, head.size))
            .chain([(Section::TermsHashes, hashes_roots.as_slice(), hash_count)]);
        let mut chunks = Vec::new();
        for (section, roots, item_count) in sections {
            let level = section.get_chunk_level();
            chunks.extend((0..).zip(roots).map(|(index, hash)| ChunkId {
                section,
                index,
                item_count: item_count.saturating_sub(index << level).min(1 << level) as u32,
                hash: *hash,
            }));
        }
        chunks.extend(self.window_blocks.iter().filter_map(get_results_chunk));
        chunks.sort_unstable();
        chunks
    }

    /// Returns the chunks of `section` in ascending order.
    pub fn list_section(&self, section: Section) -> Vec<ChunkId> {
        let mut chunks = self.list_chunks();
        chunks.retain(|id| id.section == section);
        chunks
    }

    /// Returns the indexes of the terms under `terms_roots[chunk_index]`.
    pub fn get_terms_range(&self, chunk_index: u64) -> Range<u64> {
        let get_start = |index: u64| {
            index
                .saturating_mul(TERMS_PER_CHUNK)
                .min(self.summary.terms.size)
        };
        get_start(chunk_index)..get_start(chunk_index.saturating_add(1))
    }

    /// Returns whether `chunk` holds exactly the terms under one of `terms_roots`.
    pub fn verify_terms_chunk(&self, chunk: &TermsChunk) -> bool {
        let chunk_index = chunk.get_range().start / TERMS_PER_CHUNK;
        let root = compute_root(hash_leaves(chunk.iterate_leaves()));
        chunk.get_range() == self.get_terms_range(chunk_index)
            && self.terms_roots.get(chunk_index as usize) == Some(&root)
    }
}

/// Returns the chunk with the results of `record`, if it has any.
pub(super) fn get_results_chunk(record: &BlockRecord) -> Option<ChunkId> {
    (record.results.size > 0).then_some(ChunkId {
        section: Section::Results,
        index: record.height.0,
        item_count: record.results.size as u32,
        hash: record.results.root,
    })
}
