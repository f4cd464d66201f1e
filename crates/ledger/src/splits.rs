//! The least quantity of a split's parts, from protocol version 2.
//!
//! An *issue* is an issued receipt and all parts that stem from it; they share one terms index.

use std::collections::BTreeMap;

use vidalia_types::{
    Mass, Outcome, Receipt, ReceiptId, ReceiptStatus, Site, Unit, limits::MAX_SPLIT_PARTS,
};

use crate::{error::require, records::ReceiptRecord};

/// Number of parts of one issue that may have any quantity.
const UNRESTRICTED_PART_COUNT: u64 = MAX_SPLIT_PARTS as u64;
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

/// The issues that have been split, by terms index. It is a function of the receipts.
#[derive(Default)]
pub(crate) struct SplitIndex {
    issues: BTreeMap<u32, SplitIssue>,
    /// The previous value of each entry that the current request changed.
    journal: Vec<(u32, Option<SplitIssue>)>,
}

impl SplitIndex {
    /// Also calls `visit_receipt` with each receipt and whether it is a part, which saves a pass.
    pub(crate) fn from_receipts(
        records: &[ReceiptRecord],
        mut visit_receipt: impl FnMut(&Receipt, bool),
    ) -> Self {
        let (mut index, mut issued_count) = (Self::default(), 0);
        for (record, id) in records.iter().zip((0..).map(ReceiptId)) {
            let receipt = record.to_receipt(id);
            let is_part = receipt.terms_index < issued_count;
            visit_receipt(&receipt, is_part);
            if is_part {
                index.edit_issue(&receipt).part_count += 1;
                continue;
            }
            issued_count += 1;
            if receipt.status == ReceiptStatus::Split {
                index.edit_issue(&receipt);
            }
        }
        index
    }

    /// Returns the issue of `receipt`, which is the issued receipt unless the entry exists.
    fn edit_issue(&mut self, receipt: &Receipt) -> &mut SplitIssue {
        self.issues
            .entry(receipt.terms_index)
            .or_insert(SplitIssue {
                issued_quantity: receipt.quantity,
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

/// Checks a split whose smallest part has `min_quantity` in `unit`. `issue` includes its parts,
/// which fit the quota of `site`.
pub(crate) fn check_split_limits(
    site: &Site,
    issue: SplitIssue,
    min_quantity: u64,
    unit: Unit,
) -> Result<(), Outcome> {
    let quota = site.limits.receipt_quota;
    let capacity_grams = u128::from(site.limits.capacity_tonnes) * GRAMS_PER_TONNE;
    let min_grams = u64::try_from(MIN_PART_CAPACITY_FACTOR * capacity_grams / u128::from(quota));
    require(
        issue.part_count <= UNRESTRICTED_PART_COUNT
            || min_quantity >= issue.issued_quantity / MIN_PART_DIVISOR
            || min_grams.is_ok_and(|min_grams| {
                Mass::from_quantity(min_quantity, unit)
                    >= Mass::from_quantity(min_grams, Unit::Gram)
            }),
        Outcome::QuotaExceeded,
    )
}
