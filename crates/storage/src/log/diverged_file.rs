//! A second copy of the `Record::Diverged` ranges. The first is in the active segment, whose damage
//! would otherwise make void execution records readable again.

use std::{ops::Range, sync::Arc};

use vidalia_types::Height;

use super::record::Summary;
use crate::{FileSystem, StorageResult, ignore_corruption, read_atomic_file, write_atomic_file};

const FILE_NAME: &str = "recovery-diverged";
const FORMAT_VERSION: u32 = 1;

pub(super) struct DivergedFile {
    /// Sealed segments in this directory survive the loss of the data directory.
    bulk: Arc<dyn FileSystem>,
    /// Empty if the file is missing or corrupt.
    ranges: Vec<Range<Height>>,
}

impl DivergedFile {
    pub(super) fn open(bulk: Arc<dyn FileSystem>) -> StorageResult<Self> {
        let ranges = ignore_corruption(read_atomic_file(&*bulk, FILE_NAME, FORMAT_VERSION))?;
        Ok(Self {
            bulk,
            ranges: ranges.flatten().unwrap_or_default(),
        })
    }

    pub(super) fn has_all_ranges(&self, summary: &Summary) -> bool {
        self.ranges.len() == summary.diverged.len()
    }

    /// Durably stores the ranges of `summary`, whose records must be durable.
    pub(super) fn store_ranges(&mut self, summary: &Summary) -> StorageResult<()> {
        if self.ranges != summary.diverged {
            write_atomic_file(&*self.bulk, FILE_NAME, FORMAT_VERSION, &summary.diverged)?;
            self.ranges.clone_from(&summary.diverged);
        }
        Ok(())
    }

    /// Adds the stored ranges, up to the last block, to `summary` if it lacks one. Only the start
    /// of a range ever changes, so its end identifies it.
    pub(super) fn restore_ranges(&self, summary: &mut Summary) {
        let list_ends =
            |ranges: &[Range<Height>]| Vec::from_iter(ranges.iter().map(|range| range.end));
        if list_ends(&summary.diverged).starts_with(&list_ends(&self.ranges)) {
            return;
        }
        let log_end = summary.last_height.get_next();
        for range in &self.ranges {
            let range = range.start.min(log_end)..range.end.min(log_end);
            if !summary.diverged.contains(&range) {
                summary.diverged.push(range);
            }
        }
    }
}
