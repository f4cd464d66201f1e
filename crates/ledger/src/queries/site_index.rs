//! The index from a site to the pages of receipts that have any of its own.
//!
//! A receipt's site never changes, so only new receipts touch the index. It has one entry for each
//! site in each chunk, and a lookup scans that site's pages of one chunk.

use std::ops::Range;

use vidalia_merkle::CHUNK_LENGTH;
use vidalia_types::{ReceiptId, SiteId, limits::MAX_SITES};

use crate::{
    records::ReceiptTree,
    retired::{SITE_PAGE_LENGTH, Summaries},
};

/// The receipts of one site in one chunk.
#[derive(Clone, Copy)]
pub(super) struct ChunkEntry {
    chunk_index: u32,
    /// The number of receipts that the site issued before the chunk.
    pub(super) first_serial: u32,
    /// One bit for each page with a receipt of the site.
    pages: u64,
}

impl ChunkEntry {
    /// Iterates over the ids of each page with a receipt of the site.
    pub(super) fn iterate_pages(self) -> impl Iterator<Item = Range<usize>> {
        let pages = (0..u64::BITS as usize).filter(move |page| self.pages >> page & 1 == 1);
        let starts = pages
            .map(move |page| self.chunk_index as usize * CHUNK_LENGTH + page * SITE_PAGE_LENGTH);
        starts.map(|start| start..start + SITE_PAGE_LENGTH)
    }

    pub(super) fn get_end_id(self) -> ReceiptId {
        ReceiptId((u64::from(self.chunk_index) + 1) * CHUNK_LENGTH as u64)
    }
}

#[derive(Default)]
struct SiteEntries {
    entries: Vec<ChunkEntry>,
    next_serial: u32,
}

#[derive(Default)]
pub(crate) struct SiteIndex {
    sites: Vec<SiteEntries>,
    /// The number of receipts that all sites issued before each page. A receipt was issued, and is
    /// not part of a split, exactly if its terms index equals this count at its own id.
    terms_counts: Vec<u32>,
    receipt_count: usize,
    terms_count: u32,
}

impl SiteIndex {
    /// Takes in the receipts that have been appended to `receipts` since the last call.
    pub(crate) fn update(&mut self, receipts: &ReceiptTree, summaries: &Summaries) {
        while self.receipt_count < receipts.get_record_count() {
            let chunk_index = self.receipt_count / CHUNK_LENGTH;
            let summary = summaries.get(&chunk_index);
            let unit = summary.map_or(SITE_PAGE_LENGTH, |_| CHUNK_LENGTH);
            let end =
                (receipts.get_record_count()).min((self.receipt_count + 1).next_multiple_of(unit));
            if let Some(summary) = summary {
                for site in &summary.sites {
                    self.add_pages(
                        SiteId(site.site),
                        chunk_index,
                        site.pages,
                        site.issued_count,
                    );
                }
                for issued_count in &summary.issued_counts {
                    self.terms_counts.push(self.terms_count);
                    self.terms_count = self.terms_count.saturating_add((*issued_count).into());
                }
            } else {
                self.add_records(receipts, self.receipt_count..end);
            }
            self.receipt_count = end;
        }
    }

    /// Takes in the receipts in `range`, which lies within one page.
    fn add_records(&mut self, receipts: &ReceiptTree, range: Range<usize>) {
        if range.start.is_multiple_of(SITE_PAGE_LENGTH) {
            self.terms_counts.push(self.terms_count);
        }
        let chunk_index = range.start / CHUNK_LENGTH;
        let page_bit = 1 << (range.start % CHUNK_LENGTH / SITE_PAGE_LENGTH);
        // The site of the latest run of receipts, and `terms_count` before that run.
        let (mut run, mut terms_count) = (None, self.terms_count);
        let mut finish_run = |run, terms_count: u32| {
            if let Some((site, first_count)) = run {
                self.add_pages(site, chunk_index, page_bit, terms_count - first_count);
            }
        };
        receipts.visit_records(range, |_, record| {
            let receipt = record.to_receipt(ReceiptId(0));
            if run.is_none_or(|(site, _)| site != receipt.site) {
                finish_run(run.replace((receipt.site, terms_count)), terms_count);
            }
            if receipt.terms_index == terms_count {
                terms_count = terms_count.saturating_add(1);
            }
        });
        finish_run(run, terms_count);
        self.terms_count = terms_count;
    }

    #[inline]
    fn add_pages(&mut self, site: SiteId, chunk_index: usize, pages: u64, issued_count: u32) {
        if site.0 as usize >= self.sites.len() {
            // Only a snapshot that will fail its verification has such a site.
            if site.0 as usize >= MAX_SITES {
                return;
            }
            self.sites
                .resize_with(site.0 as usize + 1, SiteEntries::default);
        }
        let (site, chunk_index) = (&mut self.sites[site.0 as usize], chunk_index as u32);
        match site.entries.last_mut() {
            Some(last) if last.chunk_index == chunk_index => last.pages |= pages,
            _ => site.entries.push(ChunkEntry {
                chunk_index,
                first_serial: site.next_serial,
                pages,
            }),
        }
        site.next_serial = site.next_serial.saturating_add(issued_count);
    }

    /// Returns the number of receipts that all sites issued before the page of receipt `index`.
    pub(crate) fn count_earlier_terms(&self, index: usize) -> u32 {
        self.terms_counts[index / SITE_PAGE_LENGTH]
    }

    /// Returns the entry of the chunk in which `site` issued `serial`.
    pub(super) fn find_serial(&self, site: SiteId, serial: u64) -> Option<ChunkEntry> {
        let site =
            (self.sites.get(site.0 as usize)).filter(|site| serial < site.next_serial.into())?;
        let end = (site.entries).partition_point(|entry| u64::from(entry.first_serial) <= serial);
        site.entries[..end].last().copied()
    }

    /// Returns the first entry of `site` from the chunk of `first` on.
    pub(super) fn find_next_entry(&self, site: SiteId, first: ReceiptId) -> Option<ChunkEntry> {
        let entries = &self.sites.get(site.0 as usize)?.entries;
        let start = entries.partition_point(|entry| entry.get_end_id() <= first);
        entries.get(start).copied()
    }
}

#[cfg(test)]
mod tests {
    use std::convert::Infallible;

    use vidalia_types::Receipt;
    use zerocopy::FromZeros;

    use super::*;
    use crate::records::ReceiptRecord;

    #[test]
    fn skip_invalid_sites_of_unverified_receipts() {
        let sites = [1, 1, u32::MAX, 0, MAX_SITES as u32, 1];
        let Ok(receipts) = ReceiptTree::fill_records(sites.len(), 0, 3, |_, records| {
            for ((record, site), terms_index) in records.iter_mut().zip(sites).zip(0..) {
                *record = ReceiptRecord::from_receipt(&Receipt {
                    site: SiteId(site),
                    terms_index,
                    ..ReceiptRecord::new_zeroed().to_receipt(ReceiptId(0))
                });
            }
            Ok::<_, Infallible>(())
        });
        let mut index = SiteIndex::default();
        index.update(&receipts, &Summaries::new());
        let serials = Vec::from_iter(index.sites.iter().map(|site| site.next_serial));
        assert_eq!((serials, index.terms_count), (vec![1, 3], 6));
    }
}
