//! The parts of request and title proofs that come from the log.

use vidalia_merkle::{append_path, hash_leaves};
use vidalia_storage::LogReader;
use vidalia_types::{Height, ReceiptId, RequestId, VersionedReceipt, decode, encode};
use vidalia_verify::{TitleEntry, TitleWalk};

use crate::{
    HistoryError, HistoryIndex, HistoryResult,
    block::{ExecutedBlock, ExecutedRequest},
    blocks_tree::BlocksTree,
    entry::Key,
    index::{MAX_HEIGHTS, Searched},
    rebuild_results,
};

/// A page of a title ends once its requests have this many bytes, or 64 short requests.
const MAX_TITLE_PAGE_BYTES: usize = 512 * 1024;
/// What a request counts toward `MAX_TITLE_PAGE_BYTES` beside its body.
const REQUEST_OVERHEAD_BYTES: usize = MAX_TITLE_PAGE_BYTES / 64;

/// A block, and the indexes of some of its results with a value for each.
struct Selection<T> {
    block: ExecutedBlock,
    matches: Vec<(usize, T)>,
}

fn select_requests<T>(
    log: &LogReader,
    height: Height,
    select: impl Fn(&ExecutedRequest) -> Option<T>,
) -> HistoryResult<Selection<T>> {
    let block = ExecutedBlock::read(log, height)?;
    let (mut matches, mut indexes) = (Vec::new(), 0..);
    block.visit_requests(|request| matches.extend(indexes.next().zip(select(request))));
    Ok(Selection { block, matches })
}

/// Proves the requests whose results are at `indexes` of `block`.
fn prove_requests(
    block: &ExecutedBlock,
    indexes: &[usize],
    tree: &mut BlocksTree,
) -> HistoryResult<Vec<TitleEntry>> {
    if indexes.is_empty() {
        return Ok(Vec::new());
    }
    let record = block.execution.digest.record;
    let build_error = || HistoryError::Ambiguous(record.height);
    let results = rebuild_results(&block.execution, &block.batches).ok_or_else(build_error)?;
    let leaves = hash_leaves(results.iter().map(encode));
    let requests = Vec::from_iter(block.execution.iterate_requests(&block.batches));
    let block_path = tree.read_path(record.height)?;
    let prove_request = |&index: &usize| {
        let (mut path, (raw, _)) = (Vec::new(), requests[index]);
        append_path(leaves.clone(), index, &mut path);
        let request = vidalia_verify::ExecutedRequest {
            key: raw.get_public_key(),
            body: decode(raw.get_body()).map_err(|_| build_error())?,
            result: results[index],
            index: index as u64,
            path,
            block: record,
        };
        let block_path = block_path.clone();
        Ok(TitleEntry {
            request,
            block_path,
        })
    };
    indexes.iter().map(prove_request).collect()
}

impl HistoryIndex {
    /// Proves request `id` in the tree of the blocks up to `tree_height`. Returns `None` only if
    /// none of those blocks has its result.
    pub fn prove_request(
        &self,
        id: &RequestId,
        tree_height: Height,
    ) -> HistoryResult<Option<TitleEntry>> {
        let (heights, searched) = self.find_heights(&[Key::from_request(id)], Height(0))?;
        for height in heights.into_iter().filter(|height| *height <= tree_height) {
            let select = |request: &ExecutedRequest| (request.compute_id() == *id).then_some(());
            let Selection { block, matches } = select_requests(&self.log, height, select)?;
            if let Some((index, ())) = matches.first() {
                let mut tree = BlocksTree::new(&self.log, tree_height);
                return Ok(prove_requests(&block, &[*index], &mut tree)?.pop());
            }
        }
        match searched {
            _ if searched.heights.start > Height(1) => Err(searched.build_missing_error(Height(1))),
            _ if searched.heights.end <= tree_height => Err(HistoryError::Behind(tree_height)),
            _ => Ok(None),
        }
    }

    /// Moves `walk` back over one page of the requests up to `last_height`, and returns them, oldest
    /// first, with paths in the tree of the blocks up to `tree_height`. The receipts below
    /// `generated_count` have no issue.
    pub fn prove_title_page(
        &self,
        walk: &mut TitleWalk,
        (last_height, tree_height): (Height, Height),
        generated_count: u64,
    ) -> HistoryResult<Vec<TitleEntry>> {
        let mut tree = BlocksTree::new(&self.log, tree_height);
        let (mut entries, mut byte_count) = (Vec::new(), 0);
        let (mut listing, mut searched_receipt) = (None, None);
        while let Some(reached) = walk.0
            && (reached.version > 0 || reached.id.0 >= generated_count)
            && byte_count < MAX_TITLE_PAGE_BYTES
        {
            let id = reached.id;
            let current = match listing.take() {
                Some((listed_id, listed)) if listed_id == id => listed,
                _ => self.list_receipt_heights(id, last_height.min(tree_height))?,
            };
            let (_, (heights, searched)) = listing.insert((id, current));
            let height = heights
                .pop()
                .ok_or_else(|| searched.build_missing_error(Height(1)));
            let selection = height.and_then(|height| {
                select_requests(&self.log, height, |request| {
                    let mut changes = request.changes.iter();
                    (changes.any(|change| change.receipt == Some(id) || change.parts.contains(&id)))
                        .then(|| (request.changes.to_vec(), request.raw.get_body().len()))
                })
            });
            let Selection { block, matches } = match selection {
                // The client may need only the newer requests. Its next page gets the error.
                Err(HistoryError::Pruned(_)) if !entries.is_empty() => break,
                selection => selection?,
            };
            let mut indexes = Vec::new();
            for (index, (changes, body_bytes)) in matches.into_iter().rev() {
                let steps = changes
                    .iter()
                    .rev()
                    .filter(|change| walk.try_step_back(change));
                if byte_count < MAX_TITLE_PAGE_BYTES && steps.count() > 0 {
                    indexes.push(index);
                    byte_count += REQUEST_OVERHEAD_BYTES + body_bytes;
                }
            }
            if indexes.is_empty() {
                // A search that is followed by no step shows that no block has the version.
                match searched_receipt.replace(reached) == Some(reached) {
                    true => heights.clear(),
                    false => self.skip_later_versions(heights, reached)?,
                }
            }
            entries.extend(prove_requests(&block, &indexes, &mut tree)?);
        }
        entries.reverse();
        Ok(entries)
    }

    /// Removes the last of the ascending `heights` as far as their blocks have only later versions
    /// than that of `receipt`. It reads a logarithmic number of blocks.
    fn skip_later_versions(
        &self,
        heights: &mut Vec<Height>,
        receipt: VersionedReceipt,
    ) -> HistoryResult<()> {
        let has_earlier_version = |request: &ExecutedRequest| {
            let mut changes = request.changes.iter();
            let is_earlier = changes.any(|change| {
                change.parts.contains(&receipt.id)
                    || (change.receipt == Some(receipt.id)
                        && change.version <= Some(receipt.version))
            });
            is_earlier.then_some(())
        };
        let (mut low, mut high) = (0, heights.len());
        while low < high {
            let middle = low.midpoint(high);
            match select_requests(&self.log, heights[middle], has_earlier_version)?
                .matches
                .is_empty()
            {
                true => high = middle,
                false => low = middle + 1,
            }
        }
        heights.truncate(low);
        Ok(())
    }

    /// Returns the ascending heights up to `last_height` at which the index has receipt `id`.
    fn list_receipt_heights(
        &self,
        id: ReceiptId,
        last_height: Height,
    ) -> HistoryResult<(Vec<Height>, Searched)> {
        let (mut heights, mut first) = (Vec::new(), Height(0));
        loop {
            let (page, searched) = self.find_heights(&[Key::from_receipt(id)], first)?;
            if searched.heights.end <= last_height {
                return Err(HistoryError::Behind(last_height));
            }
            heights.extend(page.iter().filter(|height| **height <= last_height));
            match page.get(MAX_HEIGHTS - 1) {
                Some(last) if *last < last_height => first = last.get_next(),
                _ => return Ok((heights, searched)),
            }
        }
    }
}
