//! Records of the current state of a [`RecordTree`](crate::RecordTree), kept without a view.

use vidalia_types::Hash;

use crate::{Record, append_path, hash_records};

/// A copy of the base group of one record and of that group's siblings. It stays valid when the tree
/// changes, and its hashing holds no lock.
pub struct PinnedRecord<R> {
    pub(crate) index: usize,
    pub(crate) first_index: usize,
    pub(crate) records: Vec<R>,
    pub(crate) upper_path: Vec<Hash>,
}

impl<R: Record> PinnedRecord<R> {
    /// Returns the record and its path, which the caller checks against the root.
    pub fn prove_record(&self) -> (R, Vec<Hash>) {
        let (offset, mut path) = (self.index - self.first_index, Vec::with_capacity(32));
        let leaf_hashes = hash_records(self.first_index, &self.records);
        append_path(leaf_hashes, offset, &mut path);
        path.extend(&self.upper_path);
        (self.records[offset], path)
    }
}
