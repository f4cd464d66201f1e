//! Recovers the results of a block whose execution record has log format 1.
//!
//! That format omits two things: which operation of a rejected request failed, and which approval
//! added a site and so took an account id. The record has the root of the results, so a search
//! over both finds the results that execution produced.

use std::collections::BTreeMap;

use vidalia_merkle::{hash_groups, hash_leaves};
use vidalia_storage::LogReader;
use vidalia_types::{
    AccountId, Batch, ExecutionRecord, Hash, Height, Operation, Outcome, ReceiptId, RequestBody,
    RequestResult, ResultDetail, ResultDetails, encode, hash_leaf, hash_node,
};

use crate::{HistoryError, HistoryResult, requests::decode_executed_requests};

/// Most leaves that one search changes.
const MAX_LEAF_UPDATES: usize = 1 << 17;

pub(crate) struct Reconstruction {
    results: Vec<RequestResult>,
    first_account: AccountId,
    /// The number of created accounts, by index in `results`.
    account_counts: BTreeMap<usize, u32>,
    /// The indexes of the approvals that may have added a site.
    approvals: Vec<usize>,
    /// The index and the operation count of each rejected request with several operations.
    rejections: Vec<(usize, usize)>,
    /// The results tree from its leaves up, during a search.
    levels: Vec<Vec<Hash>>,
    update_count: usize,
}

/// Returns the id of the proposal that `body` proposes or approves in protocol version 1.
fn find_approved_proposal(body: &RequestBody) -> Option<Hash> {
    let [Operation::Governance(payload)] = body.operations.as_slice() else {
        return None;
    };
    match payload.0.split_first()? {
        (0, proposal) => Some(hash_leaf(proposal)),
        (1, id) => id.try_into().ok().map(Hash),
        _ => None,
    }
}

/// Returns the numbers of receipts and of accounts that the committed `operations` create.
fn count_created(operations: &[Operation]) -> (u64, u32) {
    let definitions = operations.iter().map(Operation::get_definition);
    definitions.fold((0, 0), |(receipts, accounts), definition| {
        (
            receipts + definition.count_new_receipts(),
            accounts + definition.new_account_count,
        )
    })
}

impl Reconstruction {
    /// Starts from the assumption that no site was added and each rejection has operation index 0.
    pub(crate) fn new(
        requests: &[(RequestResult, RequestBody)],
        mut next_receipt: ReceiptId,
        first_account: AccountId,
    ) -> Self {
        let mut results = Vec::from_iter(requests.iter().map(|(result, _)| *result));
        let (mut account_counts, mut rejections) = (BTreeMap::new(), Vec::new());
        // No approval commits after the one that closes its proposal.
        let mut last_approvals = BTreeMap::new();
        for (index, (result, body)) in requests.iter().enumerate() {
            if result.outcome != Outcome::Committed {
                rejections
                    .extend(Some((index, body.operations.len())).filter(|(_, count)| *count > 1));
                continue;
            }
            last_approvals.extend(find_approved_proposal(body).map(|id| (id, index)));
            let (receipt_count, account_count) = count_created(&body.operations);
            if receipt_count > 0 {
                results[index].first_receipt = next_receipt;
                next_receipt.0 = next_receipt.0.wrapping_add(receipt_count);
            }
            account_counts.extend((account_count > 0).then_some((index, account_count)));
        }
        let mut reconstruction = Self {
            results,
            first_account,
            account_counts,
            approvals: last_approvals.into_values().collect(),
            rejections,
            levels: Vec::new(),
            update_count: 0,
        };
        reconstruction.assign_account_ids();
        reconstruction
    }

    pub(crate) fn into_results(self) -> Vec<RequestResult> {
        self.results
    }

    /// Changes the results to those that have `root`. Returns false, and leaves them unchanged, if
    /// it does not find them within `MAX_LEAF_UPDATES`.
    pub(crate) fn search_root(&mut self, root: Hash) -> bool {
        let leaves = hash_leaves(self.results.iter().map(encode));
        let hash_level =
            |level: &Vec<Hash>| (level.len() > 1).then(|| hash_groups(level.clone(), 1));
        self.levels = std::iter::successors(Some(leaves), hash_level).collect();
        let approvals = self.approvals.iter().map(|index| (*index, 2));
        let unknowns = Vec::from_iter(approvals.chain(self.rejections.iter().copied()));
        (0..=unknowns.len()).any(|change_count| self.try_changes(root, &unknowns, change_count))
    }

    /// Tries all nonzero values for each choice of `change_count` of `unknowns`, which are pairs of
    /// a result index and a number of possible values.
    fn try_changes(
        &mut self,
        root: Hash,
        unknowns: &[(usize, usize)],
        change_count: usize,
    ) -> bool {
        if change_count == 0 {
            return self.levels.last().is_some_and(|level| level[..] == [root]);
        }
        for (position, &(index, value_count)) in unknowns.iter().enumerate() {
            if self.update_count > MAX_LEAF_UPDATES {
                break;
            }
            for value in (1..=u8::MAX).take(value_count - 1) {
                self.set_unknown(index, value);
                if self.try_changes(root, &unknowns[position + 1..], change_count - 1) {
                    return true;
                }
            }
            self.set_unknown(index, 0);
        }
        false
    }

    /// Sets the number of accounts that approval `index` created, or the operation of a rejection.
    fn set_unknown(&mut self, index: usize, value: u8) {
        if self.results[index].outcome == Outcome::Committed {
            self.account_counts.insert(index, value.into());
            self.assign_account_ids();
        } else {
            self.results[index].operation_index = value;
            self.update_leaf(index);
        }
    }

    fn assign_account_ids(&mut self) {
        let mut next_account = self.first_account;
        for (index, count) in self.account_counts.clone() {
            self.results[index].first_account = if count > 0 {
                next_account
            } else {
                AccountId(0)
            };
            next_account.0 = next_account.0.wrapping_add(count);
            self.update_leaf(index);
        }
    }

    fn update_leaf(&mut self, mut index: usize) {
        if self.levels.is_empty() {
            return;
        }
        self.update_count += 1;
        let mut node = hash_leaf(&encode(&self.results[index]));
        for level in &mut self.levels {
            level[index] = node;
            if let Some([left, right]) = level[index & !1..].first_chunk() {
                node = hash_node(left, right);
            }
            index /= 2;
        }
    }

    /// Assigns the ids below `next_account`, if the number of added sites determines them.
    fn assign_sites_by_count(&mut self, next_account: AccountId) -> bool {
        let opened_end = self.first_account.0 + self.account_counts.values().sum::<u32>();
        let has_every_site = next_account.0 == opened_end + self.approvals.len() as u32;
        if has_every_site {
            (self.account_counts).extend(self.approvals.iter().map(|index| (*index, 1)));
            self.assign_account_ids();
        }
        has_every_site || next_account.0 == opened_end
    }
}

/// Returns the lowest account id that no block up to `height` has assigned, if `log` shows it.
fn find_next_account(log: &LogReader, mut height: Height) -> HistoryResult<Option<AccountId>> {
    while let Some(execution) = log.read_execution(height.get_next())? {
        let first_account = match execution.details {
            ResultDetails::FirstIds { first_account, .. } => Some(first_account),
            ResultDetails::Listed(details) | ResultDetails::Extended(details, _) => {
                (details.iter().map(|detail| detail.first_account)).find(|id| *id != AccountId(0))
            }
        };
        if first_account.is_some() {
            return Ok(first_account);
        }
        height = height.get_next();
    }
    Ok(None)
}

/// Returns the details of `execution`, the record of the block that has `batches`. Their ids are
/// exact; an operation index of log format 1 may be missing.
pub(crate) fn recover_ids(
    log: &LogReader,
    execution: &ExecutionRecord,
    batches: &[Batch],
) -> HistoryResult<Vec<ResultDetail>> {
    let (first_receipt, first_account) = match &execution.details {
        ResultDetails::Listed(details) | ResultDetails::Extended(details, _) => {
            return Ok(details.clone());
        }
        ResultDetails::FirstIds {
            first_receipt,
            first_account,
        } => (*first_receipt, *first_account),
    };
    let record = execution.digest.record;
    let requests = decode_executed_requests(execution, batches)
        .ok_or(HistoryError::Ambiguous(record.height))?;
    let mut reconstruction = Reconstruction::new(&requests, first_receipt, first_account);
    let is_exact = reconstruction.approvals.is_empty()
        || reconstruction.search_root(record.results.root)
        || find_next_account(log, record.height)?
            .is_some_and(|next_account| reconstruction.assign_sites_by_count(next_account));
    is_exact
        .then(|| ResultDetail::from_results(&reconstruction.results))
        .ok_or(HistoryError::Ambiguous(record.height))
}
