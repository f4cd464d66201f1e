//! Receipts as they were after one block. Their paths are copied while the tree has that state;
//! terms only grow and sites are copied on write, so those are proved later.

use std::{
    collections::{BTreeMap, btree_map::Entry},
    sync::Arc,
};

use vidalia_merkle::{LogView, Subtree};
use vidalia_types::{BlockDigest, Hash, Receipt, ReceiptId, Site, StateSummary};
use vidalia_verify::ProofPage;

use crate::{
    BlockPreference, LedgerError, LedgerReader, LedgerResult, records::ReceiptRecord,
    sites::SiteList, tables::Tables, terms::TermsGroup,
};

/// Some receipts in the state after `block`.
pub struct PinnedReceipts {
    pub block: BlockDigest,
    pub state: StateSummary,
    /// Each with the path of its subtree.
    receipts: Vec<(ReceiptId, Subtree<ReceiptRecord>, Vec<Hash>)>,
    terms: LogView,
    sites: Arc<SiteList>,
}

impl LedgerReader {
    /// Returns the height of the last block with results since the ledger was loaded.
    pub fn get_provable_height(&self) -> Option<vidalia_types::Height> {
        self.shared.block_proofs.get_last_height()
    }

    /// Copies those of the receipts `ids` that exist after the last block with results, or after an
    /// earlier one that `preference` accepts. Returns `None` if there is no block with results, or if
    /// a later one has changed a receipt, terms or a site.
    pub fn pin_receipts(
        &self,
        ids: &[ReceiptId],
        preference: Option<BlockPreference>,
    ) -> Option<PinnedReceipts> {
        self.copy_receipts(&self.shared.tables.read(), ids, preference)
    }

    /// Like `pin_receipts`, but also returns `None` instead of waiting for execution.
    pub fn try_pin_receipts(
        &self,
        ids: &[ReceiptId],
        preference: Option<BlockPreference>,
    ) -> Option<PinnedReceipts> {
        self.copy_receipts(&*self.shared.tables.try_read()?, ids, preference)
    }

    fn copy_receipts(
        &self,
        tables: &Tables,
        ids: &[ReceiptId],
        preference: Option<BlockPreference>,
    ) -> Option<PinnedReceipts> {
        let state = self.shared.block_proofs.select_state(tables, preference)?;
        let pin_receipt = |id: &ReceiptId| {
            let index = usize::try_from(id.0).ok()?;
            let (subtree, path) = tables.receipts.pin_record(state.summary.receipts, index)?;
            Some((*id, subtree, path))
        };
        Some(PinnedReceipts {
            block: state.block,
            state: state.summary,
            receipts: ids.iter().filter_map(pin_receipt).collect(),
            terms: state.terms,
            sites: state.sites,
        })
    }

    /// Proves `pinned` with its terms and sites, and checks the result against the state. There is no
    /// page without a receipt.
    pub fn prove_pinned_receipts(&self, pinned: &PinnedReceipts) -> LedgerResult<Vec<ProofPage>> {
        let Some((first_id, ..)) = pinned.receipts.first() else {
            return Ok(Vec::new());
        };
        let build_error = |id: ReceiptId| LedgerError::CorruptMemory {
            table: "receipts",
            index: id.0,
        };
        let state = &pinned.state;
        let site_levels =
            (self.shared.block_proofs).get_site_levels(&pinned.sites, state.sites.root);
        let (mut receipts, mut terms, mut sites) = Default::default();
        for (id, subtree, upper_path) in &pinned.receipts {
            let (record, mut path) = self.shared.prove_subtree(subtree, id.0)?;
            path.extend(upper_path);
            let receipt: Receipt = record.to_receipt(*id);
            let site = (pinned.sites.sites.get(receipt.site.0 as usize))
                .filter(|_| u64::from(receipt.terms_index) < state.terms.size)
                .ok_or(build_error(*id))?;
            if let Entry::Vacant(entry) = BTreeMap::entry(&mut terms, receipt.terms_index.into()) {
                let group = TermsGroup::read(&self.shared, &pinned.terms, receipt.terms_index)?;
                entry.insert((group.decode_terms(receipt.terms_index)?, group.path));
            }
            BTreeMap::entry(&mut sites, receipt.site.0.into()).or_insert_with(|| {
                let mut path = Vec::new();
                site_levels.append_path(receipt.site.0 as usize, &mut path);
                (Site::clone(site), path)
            });
            BTreeMap::insert(&mut receipts, id.0, (receipt, path));
        }
        let page = ProofPage::from_paths(state, receipts, terms, sites);
        (page.check_inclusion(state)).map_err(|_| build_error(*first_id))?;
        Ok(vec![page])
    }
}
