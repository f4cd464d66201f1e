//! The content of a simulated file, and what of it is durable.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    sync::Arc,
};

use rand::{Rng, RngExt};

use crate::SECTOR_BYTES;

#[derive(Clone, Default)]
pub(super) struct Inode {
    /// Shared between copies of a file system until one of them writes.
    pub(super) content: Arc<Vec<u8>>,
    synced_length: usize,
    /// The durable content of each sector below `synced_length` that changed since the last sync.
    synced_sectors: BTreeMap<usize, Vec<u8>>,
    /// The sectors whose reads fail until they are written.
    unreadable_sectors: BTreeSet<usize>,
}

fn get_sectors(bytes: Range<usize>) -> Range<usize> {
    bytes.start / SECTOR_BYTES..bytes.end.div_ceil(SECTOR_BYTES)
}

impl Inode {
    /// Destroys the sector that holds the byte at `offset`.
    pub(super) fn make_unreadable(&mut self, offset: usize) {
        let sector = offset / SECTOR_BYTES;
        let content = Arc::make_mut(&mut self.content);
        if let Some(bytes) = content.chunks_mut(SECTOR_BYTES).nth(sector) {
            bytes.fill(0);
            self.unreadable_sectors.insert(sector);
        }
    }

    pub(super) fn is_readable(&self, bytes: Range<usize>) -> bool {
        self.unreadable_sectors
            .range(get_sectors(bytes))
            .next()
            .is_none()
    }

    fn save_sectors(&mut self, range: Range<usize>) {
        let end = range.end.min(self.synced_length);
        if range.start >= end {
            return;
        }
        for sector in get_sectors(range.start..end) {
            let start = sector * SECTOR_BYTES;
            let end = (start + SECTOR_BYTES).min(self.synced_length);
            self.synced_sectors
                .entry(sector)
                .or_insert_with(|| self.content[start..end].to_vec());
        }
    }

    pub(super) fn write_at(&mut self, offset: usize, bytes: &[u8]) {
        let range = offset..offset + bytes.len();
        self.save_sectors(range.clone());
        let sectors = get_sectors(range.clone());
        (self.unreadable_sectors).retain(|sector| !sectors.contains(sector));
        let content = Arc::make_mut(&mut self.content);
        content.resize(content.len().max(range.end), 0);
        content[range].copy_from_slice(bytes);
    }

    pub(super) fn truncate(&mut self, length: usize) {
        self.save_sectors(length..self.content.len());
        Arc::make_mut(&mut self.content).resize(length, 0);
    }

    pub(super) fn sync(&mut self) {
        self.synced_length = self.content.len();
        self.synced_sectors.clear();
    }

    /// Keeps an arbitrary subset of the unsynced sectors, and any length from the synced one to
    /// the current one.
    pub(super) fn lose_power(&mut self, rng: &mut impl Rng) {
        let (old_length, new_length) = (self.synced_length, self.content.len());
        if old_length == new_length && self.synced_sectors.is_empty() {
            return;
        }
        let length = match rng.random_range(0..3) {
            0 => old_length,
            1 => new_length,
            _ => rng.random_range(old_length.min(new_length)..=old_length.max(new_length)),
        };
        let loss_percent = [0, 10, 50, 100][rng.random_range(0..4)];
        let content = Arc::make_mut(&mut self.content);
        content.resize(old_length.max(new_length), 0);
        for (sector, bytes) in content.chunks_mut(SECTOR_BYTES).enumerate() {
            let start = sector * SECTOR_BYTES;
            let is_truncated = start + bytes.len() > new_length;
            if is_truncated || rng.random_range(0..100) < loss_percent {
                let synced_count = old_length.saturating_sub(start).min(bytes.len());
                bytes[synced_count..].fill(0);
                if let Some(synced) = self.synced_sectors.get(&sector) {
                    bytes[..synced.len()].copy_from_slice(synced);
                }
            }
        }
        content.truncate(length);
        self.sync();
    }
}
