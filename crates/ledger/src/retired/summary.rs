//! What the indexes of splits and of sites need of a pruned chunk, so that loading reads no file.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use borsh::{BorshDeserialize, BorshSerialize};
use vidalia_merkle::CHUNK_LENGTH;
use vidalia_types::{ReceiptId, ReceiptStatus};

use crate::records::ReceiptRecord;

/// The unit in which the site index locates receipts.
pub(crate) const SITE_PAGE_LENGTH: usize = CHUNK_LENGTH / u64::BITS as usize;

/// The summary of each pruned chunk, by its index.
pub(crate) type Summaries = BTreeMap<usize, Arc<ChunkSummary>>;

#[derive(Clone, Copy, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) struct SiteSummary {
    pub(crate) site: u32,
    pub(crate) issued_count: u32,
    /// One bit for each page with a receipt of the site.
    pub(crate) pages: u64,
}

/// The receipts of a chunk that belong to one issue that has been split.
#[derive(Clone, Copy, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) struct SplitSummary {
    pub(crate) terms_index: u32,
    pub(crate) part_count: u32,
    /// The issued quantity, if the issued receipt is in the chunk.
    pub(crate) first_quantity: u64,
}

#[derive(PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) struct ChunkSummary {
    /// The number of receipts in each page that are no parts.
    pub(crate) issued_counts: Vec<u16>,
    pub(crate) sites: Vec<SiteSummary>,
    /// An issue without an active receipt may be missing.
    pub(crate) splits: Vec<SplitSummary>,
}

impl ChunkSummary {
    /// Summarizes a chunk of `records`, before which `terms_count` receipts have been issued.
    pub(super) fn new(records: &[ReceiptRecord], mut terms_count: u32) -> Self {
        let (mut sites, mut splits) = (BTreeMap::new(), BTreeMap::new());
        let mut issued_counts = vec![0; CHUNK_LENGTH / SITE_PAGE_LENGTH];
        for (offset, record) in records.iter().enumerate() {
            let (receipt, page) = (record.to_receipt(ReceiptId(0)), offset / SITE_PAGE_LENGTH);
            let is_issued = receipt.terms_index == terms_count;
            let site = sites.entry(receipt.site).or_insert(SiteSummary {
                site: receipt.site.0,
                issued_count: 0,
                pages: 0,
            });
            site.pages |= 1 << page;
            site.issued_count += u32::from(is_issued);
            issued_counts[page] += u16::from(is_issued);
            terms_count += u32::from(is_issued);
            if !is_issued || receipt.status == ReceiptStatus::Split {
                let split = splits.entry(receipt.terms_index).or_insert(SplitSummary {
                    terms_index: receipt.terms_index,
                    part_count: 0,
                    first_quantity: receipt.quantity,
                });
                split.part_count += u32::from(!is_issued);
            }
        }
        Self {
            issued_counts,
            sites: sites.into_values().collect(),
            splits: splits.into_values().collect(),
        }
    }

    /// Returns whether this summarizes `records`, which may be of a later state. No root covers a
    /// summary. An issue may be missing unless the chunk has a part and an active receipt of it.
    pub(super) fn matches_records(&self, records: &[ReceiptRecord], terms_count: u32) -> bool {
        let mut expected = Self::new(records, terms_count);
        let stored = BTreeSet::from_iter(self.splits.iter().map(|split| split.terms_index));
        let active = records.iter().filter(|record| record.is_active());
        let active =
            BTreeSet::from_iter(active.map(|record| record.to_receipt(ReceiptId(0)).terms_index));
        expected.splits.retain(|split| {
            stored.contains(&split.terms_index)
                || (split.part_count > 0 && active.contains(&split.terms_index))
        });
        *self == expected
    }

    pub(crate) fn count_issued_receipts(&self) -> u32 {
        self.issued_counts.iter().copied().map(u32::from).sum()
    }

    pub(super) fn retain_splits(&mut self, issues: &ActiveIssues) {
        self.splits
            .retain(|split| issues.contains(split.terms_index));
        self.splits.shrink_to_fit();
    }
}

/// The terms indexes of the active receipts of one state. No other issue can be split again.
#[derive(Default)]
pub(super) struct ActiveIssues(Vec<u64>);

impl ActiveIssues {
    pub(super) fn add_record(&mut self, record: &ReceiptRecord) {
        if record.is_active() {
            let index = record.to_receipt(ReceiptId(0)).terms_index as usize;
            self.0.resize(self.0.len().max(index / 64 + 1), 0);
            self.0[index / 64] |= 1 << (index % 64);
        }
    }

    pub(super) fn contains(&self, terms_index: u32) -> bool {
        (self.0.get(terms_index as usize / 64))
            .is_some_and(|bits| bits >> (terms_index % 64) & 1 == 1)
    }
}
