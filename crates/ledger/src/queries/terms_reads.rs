//! The terms of the latest state in order of index, for indexes that are derived from them.

use vidalia_types::{Hash, Terms, hash_value};
use vidalia_verify::list_left_siblings;

use crate::{
    LedgerReader, LedgerResult,
    terms::{TermsGroup, get_group_range},
};

impl LedgerReader {
    pub fn get_terms_count(&self) -> u64 {
        self.shared.tables.read().terms.get_size() as u64
    }

    /// Returns the verified terms from the existing index `first` to the end of their group.
    pub fn read_terms_group(&self, first: u32) -> LedgerResult<Vec<Terms>> {
        let view = self.shared.tables.read().terms.create_view();
        let group = TermsGroup::read(&self.shared, &view, first)?;
        let end = get_group_range(first.into(), view.get_size() as u64).end;
        (u64::from(first)..end)
            .map(|index| group.decode_terms(index as u32))
            .collect()
    }

    /// Returns a hash of all terms up to the existing index `last`, which later terms do not change.
    pub fn hash_terms_prefix(&self, last: u32) -> LedgerResult<Hash> {
        let view = self.shared.tables.read().terms.create_view();
        let group = TermsGroup::read(&self.shared, &view, last)?;
        let siblings = list_left_siblings(last.into(), view.get_size() as u64, &group.path);
        let prefix = (group.decode_terms(last)?, siblings);
        Ok(hash_value("vidalia/terms-prefix/v1", &prefix))
    }
}
