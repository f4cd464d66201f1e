//! The least quantity of a split's parts, from protocol version 2.
//!
//! An *issue* is an issued receipt and all parts that stem from it; they share one terms index.

use std::{collections::BTreeMap, ops::Range};

use vidalia_merkle::CHUNK_LENGTH;
use vidalia_types::{
    Mass, Outcome, ProtocolVersion, Receipt, ReceiptId, ReceiptStatus, Rules, Site, Unit,
    limits::MAX_SPLIT_PARTS,
};

use crate::{error::require, records::ReceiptTree, retired::Summaries};

/// Number of parts of one issue that may have any quantity.
const UNRESTRICTED_PART_COUNT: u64 = MAX_SPLIT_PARTS as u64;
/// From protocol version 4, half of what parts may take of a site's limits is reserved for this many
/// parts of each issue, and for parts that `MIN_PART_CAPACITY_FACTOR` allows.
const RESERVED_PART_COUNT: u64 = 4;
/// A later part is large enough if this many of it make up the issued quantity.
const MIN_PART_DIVISOR: u64 = 32;
/// It is also large enough at this multiple of the site's capacity for each receipt of its quota.
/// Splitting a full site into such parts, two at a time, uses half of the quota.
const MIN_PART_CAPACITY_FACTOR: u128 = 4;
const GRAMS_PER_TONNE: u128 = 1_000_000;

/// An issue that has been split.
#[derive(Clone, Copy)]
pub(crate) struct SplitIssue {
    issued_quantity: u64,
    /// All parts ever created, retired ones included.
    part_count: u64,
}

/// The issues that have been split, by terms index. For an issue with an active receipt it is a
/// function of the receipts; any other entry is never read.
#[derive(Default)]
pub(crate) struct SplitIndex {
    issues: BTreeMap<u32, SplitIssue>,
    /// The previous value of each entry that the current request changed.
    journal: Vec<(u32, Option<SplitIssue>)>,
}

impl SplitIndex {
    /// Also calls `visit_receipt` with each receipt in memory and, if that is active, whether it is a
    /// part. That saves a pass.
    pub(crate) fn from_receipts(
        receipts: &ReceiptTree,
        summaries: &Summaries,
        mut visit_receipt: impl FnMut(&Receipt, bool),
    ) -> Self {
        let (mut index, mut issued_count) = (Self::default(), 0u32);
        for start in (0..receipts.get_record_count()).step_by(CHUNK_LENGTH) {
            let summary = summaries.get(&(start / CHUNK_LENGTH));
            if let Some(summary) = summary {
                issued_count = issued_count.saturating_add(summary.count_issued_receipts());
                for split in &summary.splits {
                    let issue = index.edit_entry(split.terms_index, split.first_quantity);
                    issue.part_count += u64::from(split.part_count);
                }
            }
            receipts.visit_records(start..start + CHUNK_LENGTH, |id, record| {
                let receipt = record.to_receipt(ReceiptId(id as u64));
                let is_part = summary.map_or(receipt.terms_index < issued_count, |_| {
                    index.is_part(&receipt)
                });
                visit_receipt(&receipt, is_part);
                if summary.is_none() && is_part {
                    index.edit_issue(&receipt).part_count += 1;
                } else if receipt.status == ReceiptStatus::Split {
                    index.edit_issue(&receipt);
                }
                issued_count += u32::from(summary.is_none() && !is_part);
            });
        }
        index
    }

    /// Removes those of the first `limit` issues in `range` that `is_active` refuses, and returns the
    /// terms index at which to continue.
    pub(crate) fn retain_issues(
        &mut self,
        range: Range<u32>,
        limit: usize,
        is_active: impl Fn(u32) -> bool,
    ) -> u32 {
        let next = self.issues.range(range.clone()).nth(limit);
        let end = next.map_or(range.end, |(index, _)| *index);
        (self
            .issues
            .extract_if(range.start..end, |index, _| !is_active(*index)))
        .for_each(drop);
        end
    }

    /// Returns the issue of `receipt`, which is the issued receipt unless the entry exists.
    fn edit_issue(&mut self, receipt: &Receipt) -> &mut SplitIssue {
        self.edit_entry(receipt.terms_index, receipt.quantity)
    }

    fn edit_entry(&mut self, terms_index: u32, issued_quantity: u64) -> &mut SplitIssue {
        self.issues.entry(terms_index).or_insert(SplitIssue {
            issued_quantity,
            part_count: 0,
        })
    }

    /// Returns whether the active `receipt` stems from a split.
    pub(crate) fn is_part(&self, receipt: &Receipt) -> bool {
        self.issues.contains_key(&receipt.terms_index)
    }

    /// Records the split of `receipt` into `part_count` parts, and returns its issue afterwards.
    pub(crate) fn add_parts(&mut self, receipt: &Receipt, part_count: usize) -> SplitIssue {
        let previous = self.issues.get(&receipt.terms_index).copied();
        self.journal.push((receipt.terms_index, previous));
        let issue = self.edit_issue(receipt);
        issue.part_count += part_count as u64;
        *issue
    }

    #[inline]
    pub(crate) fn begin_request(&mut self) {
        self.journal.clear();
    }

    /// Reverts the changes since `begin_request`.
    pub(crate) fn roll_back(&mut self) {
        while let Some((terms_index, previous)) = self.journal.pop() {
            match previous {
                Some(issue) => self.issues.insert(terms_index, issue),
                None => self.issues.remove(&terms_index),
            };
        }
    }
}

/// Checks a split whose smallest part has `min_quantity` in `unit`, and returns the divisor of the
/// limits of `site` for its parts. `issue` includes them.
pub(crate) fn check_split_limits(
    rules: &Rules,
    site: &Site,
    issue: SplitIssue,
    (min_quantity, unit): (u64, Unit),
) -> Result<u64, Outcome> {
    if !rules.has_version(ProtocolVersion::V2) {
        return Ok(1);
    }
    let capacity_grams = u128::from(site.limits.capacity_tonnes) * GRAMS_PER_TONNE;
    let min_grams =
        (MIN_PART_CAPACITY_FACTOR * capacity_grams).checked_div(site.limits.receipt_quota.into());
    let is_heavy = min_grams
        .and_then(|grams| u64::try_from(grams).ok())
        .is_some_and(|grams| {
            Mass::from_quantity(min_quantity, unit) >= Mass::from_quantity(grams, Unit::Gram)
        });
    require(
        issue.part_count <= UNRESTRICTED_PART_COUNT
            || min_quantity >= issue.issued_quantity / MIN_PART_DIVISOR
            || is_heavy,
        Outcome::QuotaExceeded,
    )?;
    let may_use_reserve = is_heavy
        || issue.part_count <= RESERVED_PART_COUNT
        || !rules.has_version(ProtocolVersion::V4);
    Ok(if may_use_reserve { 2 } else { 4 })
}
