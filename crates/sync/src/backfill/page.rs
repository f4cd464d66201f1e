//! Verifies a page of history by hashes, against the trusted records above it.
//!
//! Parent hashes prove the blocks and their batches. The blocks tree proves each block's record,
//! which holds the previous state root and the root of the results.

use std::{ops::Range, sync::Arc};

use vidalia_history::{hash_record, parse_frontier, rebuild_results};
use vidalia_merkle::Frontier;
use vidalia_storage::{FileSystem, LogReader, Record, StorageResult, ignore_unreadable};
use vidalia_types::{
    Batch, Block, ExecutionRecord, FRONTIER_INTERVAL, Hash, Height, ParsedBatch, QuorumCertificate,
    RegistryId, ResultDetail, ResultDetails, Signature, StateRoot, StateSummary, TreeHead,
    is_frontier_height,
};

use super::{
    ancestry::{Mismatch, find_mismatch},
    blocks_tree::{TrustedHead, read_intact_execution},
    source::{HistoryEntry, MIN_PAGE_BYTES, decode_list, hash_execution},
};
use crate::{SignedState, record_proof::RecordProof};

/// What the trusted records from `height` on say about the history below.
#[derive(Clone)]
pub(crate) struct Anchor {
    pub(super) height: Height,
    registry_id: RegistryId,
    /// `None` above a signed state or at a proved record, where only `blocks_head` proves the hash of the block.
    parent: Option<Arc<QuorumCertificate>>,
    parent_state_root: StateRoot,
    /// `None` among records of log format 1 that have no frontier.
    blocks_head: Option<TrustedHead>,
}

impl Anchor {
    fn new(block: &Block, execution: &ExecutionRecord, later_head: Option<TrustedHead>) -> Self {
        Self {
            height: block.height,
            registry_id: execution.digest.registry_id,
            parent: Some(Arc::new(block.parent)),
            parent_state_root: execution.digest.record.parent_state_root,
            blocks_head: TrustedHead::extend_down(later_head, execution),
        }
    }

    /// Returns the anchor above the last block of the trusted `summary`.
    pub(super) fn from_summary(summary: &StateSummary) -> Self {
        Self {
            height: summary.height.get_next(),
            registry_id: summary.registry_id,
            parent: None,
            parent_state_root: summary.compute_root(),
            blocks_head: Some(TrustedHead::new(summary.blocks)),
        }
    }

    pub(super) fn get_blocks_head(&self) -> Option<TreeHead> {
        self.blocks_head.as_ref().map(|trusted| trusted.head)
    }

    /// Returns the anchor at `height`, if `proof` shows its record in the trusted blocks tree.
    pub(super) fn lower_to_record(&self, height: Height, proof: &RecordProof) -> Option<Self> {
        let tree = (self.get_blocks_head()).filter(|tree| proof.verify_path(height, tree))?;
        Some(Self {
            height,
            registry_id: self.registry_id,
            parent: None,
            parent_state_root: proof.record.parent_state_root,
            blocks_head: Some(TrustedHead::new(
                proof.find_frontier(tree.size)?.compute_head(),
            )),
        })
    }

    /// Returns the anchor at `height`, once `log` has executed up to the next frontier.
    pub(super) fn read(
        log: &LogReader,
        bulk: &dyn FileSystem,
        height: Height,
    ) -> StorageResult<Option<Self>> {
        let frontier_height = (height.0 - 1).next_multiple_of(FRONTIER_INTERVAL) + 1;
        if frontier_height > log.get_executed_height().0 {
            return Ok(None);
        }
        let mut head = None;
        for later_height in (height.0 + 1..=frontier_height).rev() {
            head = match read_intact_execution(log, Height(later_height))? {
                Some(execution) => TrustedHead::extend_down(head, &execution),
                None => read_signed_head(log, bulk, Height(later_height - 1))?,
            };
        }
        let block = ignore_unreadable(log.read_block(height))?.flatten();
        let records = block.zip(read_intact_execution(log, height)?);
        Ok(records.map(|((block, _), execution)| Self::new(&block, &execution, head)))
    }
}

/// Returns the blocks tree up to `height`, if `bulk` has the summary of the state that `log` names.
fn read_signed_head(
    log: &LogReader,
    bulk: &dyn FileSystem,
    height: Height,
) -> StorageResult<Option<TrustedHead>> {
    let Some(SignedState { summary, .. }) = SignedState::read_file(bulk, height)? else {
        return Ok(None);
    };
    let root = read_intact_execution(log, height)?.map(|execution| execution.digest.state_root);
    Ok((root == Some(summary.compute_root())).then(|| TrustedHead::new(summary.blocks)))
}

/// A page that is authentic, except for the execution records in `unproved`.
pub(crate) struct Page {
    /// The anchor for the next lower page.
    pub(super) anchor: Anchor,
    /// By descending height.
    pub(super) records: Vec<Record>,
    /// The index in the page and the hash of each execution record that `f + 1` members must confirm.
    pub(super) unproved: Vec<(usize, Hash)>,
    pub(super) byte_count: usize,
    /// Whether a server that has all requested heights could have sent no more.
    pub(super) is_full: bool,
}

impl Page {
    /// Compares the blocks of this page with those of `log`, and the parent of its lowest one with
    /// `lower_block` if that is at the height below it.
    pub(super) fn find_mismatch(
        &self,
        log: &LogReader,
        lower_block: Option<&Block>,
    ) -> Option<Mismatch> {
        let Anchor {
            height,
            registry_id,
            parent,
            ..
        } = &self.anchor;
        let compare_record = |record: &Record| {
            let Record::Committed { block, .. } = record else {
                return None;
            };
            let is_local = !log.is_height_archived(block.height);
            let (stored, _) = is_local.then(|| log.read_block(block.height))?.ok()??;
            if stored.get_restart_id() != block.get_restart_id() {
                return Some(Mismatch::Abandoned);
            }
            find_mismatch(log, &stored, (registry_id, block.compute_hash(registry_id)))
        };
        self.records.iter().find_map(compare_record).or_else(|| {
            let lower = lower_block.filter(|lower| lower.height.get_next() == *height)?;
            find_mismatch(log, lower, (registry_id, parent.as_ref()?.data.block_hash))
        })
    }
}

/// Returns the page in `bytes` if it continues the history from `anchor` down, within `heights`.
/// `find_frontier` may know the blocks tree before a height for which the page has none.
pub(super) fn verify_page(
    heights: Range<Height>,
    anchor: Anchor,
    bytes: &[u8],
    find_frontier: impl FnOnce(Height) -> Option<Frontier>,
) -> Option<Page> {
    let mut entries: Vec<HistoryEntry> = decode_list(bytes)?;
    let actual_heights = (entries.iter()).map(|entry| entry.execution.digest.record.height.0);
    let expected_heights = (heights.start.0..heights.end.0).rev().take(entries.len());
    if entries.is_empty() || !actual_heights.eq(expected_heights) {
        return None;
    }
    if entries
        .iter()
        .all(|entry| entry.execution.frontier.is_none())
        && let Some(head) = &anchor.blocks_head
        && let Some(frontier) = find_frontier(entries.last()?.execution.digest.record.height)
    {
        entries.last_mut()?.execution.frontier = Some(frontier.get_roots().to_vec());
        // The frontier may be wrong without a fault of the sender.
        if verify_block_records(&mut entries, head).is_none() {
            entries
                .iter_mut()
                .for_each(|entry| entry.execution.frontier = None);
        }
    }
    let lowest_with_frontier = entries
        .iter()
        .rposition(|entry| entry.execution.frontier.is_some());
    let proof = lowest_with_frontier.zip(anchor.blocks_head.as_ref());
    if let Some((index, head)) = proof {
        entries.truncate(index + 1);
        verify_block_records(&mut entries, head)?;
    } else if anchor.parent.is_none() {
        return None;
    }
    let has_proved_records = proof.is_some();
    let mut page = Page {
        anchor,
        records: Vec::new(),
        unproved: Vec::new(),
        byte_count: 0,
        is_full: false,
    };
    // The certificate that commits a block is the parent certificate of its grandchild.
    let mut certificate = None;
    for (index, entry) in entries.into_iter().enumerate() {
        page.byte_count += borsh::object_length(&entry).ok()?;
        let HistoryEntry {
            block,
            batches,
            mut execution,
        } = entry;
        let batches = verify_links(&page.anchor, &block, batches, &execution)?;
        execution
            .frontier
            .take_if(|_| !is_frontier_height(block.height));
        // A failed search is slow, so a page gets at most one.
        if !(has_proved_records
            && page.unproved.is_empty()
            && prove_results(&mut execution, &batches)?)
        {
            page.unproved.push((index, hash_execution(&execution)));
        }
        // The descendants of a final block are certified in the next epoch.
        let child_certificate =
            std::mem::replace(&mut certificate, page.anchor.parent.as_deref().copied())
                .filter(|_| !block.is_final);
        page.anchor = Anchor::new(&block, &execution, page.anchor.blocks_head);
        let block_hash = Some(execution.digest.record.block_hash);
        page.records.push(Record::Executed(execution));
        page.records.push(Record::Committed {
            block: Arc::new(block),
            batches,
            certificate: child_certificate
                .filter(|certificate| certificate.get_committed_hash() == block_hash),
        });
    }
    page.is_full = page.anchor.height == heights.start || page.byte_count >= MIN_PAGE_BYTES;
    Some(page)
}

/// Checks that the frontier of the lowest of `entries` and their block records lead to `head`, and
/// replaces the other frontiers with computed ones.
fn verify_block_records(entries: &mut [HistoryEntry], head: &TrustedHead) -> Option<()> {
    let mut frontier = parse_frontier(&entries.last()?.execution)?;
    for entry in entries.iter_mut().rev() {
        entry.execution.frontier = Some(frontier.get_roots().to_vec());
        frontier.push(hash_record(&entry.execution));
    }
    head.verify_frontier(frontier).then_some(())
}

/// Returns the parsed `batches` if they, `block` and `execution` are those that `child` names.
fn verify_links(
    child: &Anchor,
    block: &Block,
    batches: Vec<Batch>,
    execution: &ExecutionRecord,
) -> Option<Vec<Arc<ParsedBatch>>> {
    let parse_batch = |mut batch: Batch| {
        // No hash covers the owner's signature, and a committed batch does not need it.
        batch.signature = Signature::default();
        ParsedBatch::parse(&child.registry_id, batch)
            .ok()
            .map(Arc::new)
    };
    let batches: Vec<_> = batches
        .into_iter()
        .map(parse_batch)
        .collect::<Option<_>>()?;
    let (digest, block_hash) = (execution.digest, block.compute_hash(&child.registry_id));
    let request_count: usize = batches.iter().map(|batch| batch.get_request_count()).sum();
    let batch_digests = batches.iter().map(|batch| batch.get_digest());
    let is_valid = (child.parent.as_ref())
        .is_none_or(|parent| parent.data.block_hash == block_hash)
        && batch_digests.eq(block.batches.iter().map(|reference| reference.digest))
        && (digest.record.height, digest.record.block_hash) == (block.height, block_hash)
        && (digest.registry_id, digest.state_root) == (child.registry_id, child.parent_state_root)
        && execution.outcomes.len() == request_count;
    is_valid.then_some(batches)
}

/// Checks the outcomes and details of `execution` against its results root, and gives it the
/// details that execution emits. Returns false if a record of log format 1 allows no decision.
fn prove_results(execution: &mut ExecutionRecord, batches: &[Arc<ParsedBatch>]) -> Option<bool> {
    let results = rebuild_results(execution, batches.iter().map(|batch| batch.get_batch()));
    let details = results.map(|results| {
        // Only inner requests have this expiry, and each of them is one of `results`.
        let mut inner_requests = execution.details.get_inner_requests().iter();
        let inner_results = (results.iter().zip(0..))
            .filter(|(result, _)| result.expires_at_ms == vidalia_types::INNER_EXPIRY_MS);
        let proved = inner_results.map_while(|(_, index)| {
            inner_requests
                .next()
                .filter(|request| request.result_index == index)
                .cloned()
        });
        ResultDetails::from_lists(ResultDetail::from_results(&results), proved.collect())
    });
    match (&execution.details, details) {
        (ResultDetails::FirstIds { .. }, None) => return Some(false),
        (ResultDetails::FirstIds { .. }, Some(details)) => execution.details = details,
        (claimed, details) => _ = details.filter(|details| details == claimed)?,
    }
    Some(true)
}
