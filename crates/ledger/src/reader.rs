//! Proofs, acknowledgments and unproved reads, concurrent with execution.

use std::sync::{Arc, atomic::Ordering};

use vidalia_governance::Governance;
use vidalia_merkle::{Page, Record, append_path};
use vidalia_storage::TermsReader;
use vidalia_types::{
    ACCOUNTS_PER_COUNTS_LEAF, Account, AccountId, AccountProof, Acknowledgment, BlockDigest,
    BlsSignature, ByteString, COUNTS_COMMITMENT_INDEX, Checkpoint, CountsProof, Hash, Height,
    LeafProof, PublicKey, Receipt, ReceiptId, ReceiptProof, RequestId, Site, SiteId, SiteProof,
    limits::FORMAT_VERSION,
    signed_history::{CommitteeProof, GOVERNANCE_LEAF_INDEX},
};

use crate::{
    KeyRole, LedgerError, LedgerResult, error::require, shared_state::SharedState,
    snapshot::SnapshotWriter, terms::TermsGroup, views::StateView,
};

/// A handle for reading a `Ledger` from other threads. A call may wait for the block in execution;
/// execution waits only for copies from memory, never for hashing or I/O.
#[derive(Clone)]
pub struct LedgerReader {
    pub(crate) shared: Arc<SharedState>,
}

impl LedgerReader {
    fn find_view(&self, checkpoint: &Checkpoint) -> LedgerResult<Arc<StateView>> {
        self.shared.views.lock().find_state(checkpoint)
    }

    /// Keeps the views up to that of `checkpoint`, which is signed, until later ones are signed.
    pub fn record_checkpoint(&self, checkpoint: &Checkpoint) {
        self.shared.views.lock().record_checkpoint(checkpoint);
    }

    /// Returns the state that `checkpoint` signs.
    pub fn find_summary(
        &self,
        checkpoint: &Checkpoint,
    ) -> LedgerResult<vidalia_types::StateSummary> {
        Ok(self.find_view(checkpoint)?.summary)
    }

    /// Proves receipt `id` and its terms against `checkpoint`. Both are checked against the root.
    pub fn prove_receipt(
        &self,
        checkpoint: &Checkpoint,
        id: ReceiptId,
    ) -> LedgerResult<ReceiptProof> {
        let view = self.find_view(checkpoint)?;
        let index = usize::try_from(id.0).unwrap_or(usize::MAX);
        let page = (self.shared.tables.read().receipts).copy_page(&view.receipts, index);
        let page = page.ok_or(LedgerError::UnknownReceipt(id))?;
        let (record, mut receipt_path) = self.shared.prove_subtree(&page.subtree, id.0)?;
        page.append_upper_path(&mut receipt_path);
        let receipt = record.to_receipt(id);
        let group = TermsGroup::read(&self.shared, &view.terms, receipt.terms_index)?;
        Ok(ReceiptProof {
            format_version: FORMAT_VERSION,
            checkpoint: *checkpoint,
            state: view.summary,
            receipt,
            receipt_path,
            terms: group.decode_terms(receipt.terms_index)?,
            terms_path: group.path,
        })
    }

    /// Proves the keys of account `id` against `checkpoint`.
    pub fn prove_account(
        &self,
        checkpoint: &Checkpoint,
        id: AccountId,
    ) -> LedgerResult<AccountProof> {
        let view = self.find_view(checkpoint)?;
        let page = (self.shared.tables.read().accounts).copy_page(&view.accounts, id.0 as usize);
        let page = page.ok_or(LedgerError::UnknownAccount(id))?;
        let (record, path) = prove_record(&page, "accounts", id.0.into())?;
        Ok(build_leaf_proof(
            checkpoint,
            &view,
            record.to_account(id),
            path,
        ))
    }

    /// Proves the portfolio counts of account `id` to which `checkpoint` commits. They are those of
    /// the newest earlier period with another root.
    pub fn prove_counts(
        &self,
        checkpoint: &Checkpoint,
        id: AccountId,
    ) -> LedgerResult<CountsProof> {
        let view = self.find_view(checkpoint)?;
        let commitment =
            (view.counts_commitment).ok_or(LedgerError::CountsNotActive(checkpoint.period))?;
        let counts =
            (view.counts.as_ref()).ok_or(LedgerError::ViewUnavailable(checkpoint.period))?;
        require(
            u64::from(id.0) < counts.account_count,
            LedgerError::UnknownAccount(id),
        )?;
        let index = id.0 as usize / ACCOUNTS_PER_COUNTS_LEAF;
        let page = self.shared.counts.read().copy_page(&counts.tree, index);
        let page = page.ok_or(LedgerError::UnknownAccount(id))?;
        let (record, path) = prove_record(&page, "portfolio counts", id.0.into())?;
        let mut commitment_path = Vec::new();
        append_path(
            view.system_leaves.clone(),
            COUNTS_COMMITMENT_INDEX as usize,
            &mut commitment_path,
        );
        Ok(CountsProof {
            format_version: FORMAT_VERSION,
            checkpoint: *checkpoint,
            state: view.summary,
            commitment,
            commitment_path,
            leaf: record.to_leaf(index),
            path,
        })
    }

    /// Proves the first governance leaf, which has the committee, against `checkpoint`.
    pub fn prove_committee(&self, checkpoint: &Checkpoint) -> LedgerResult<CommitteeProof> {
        self.prove_governance_leaf(checkpoint, |governance| (0, governance.encode_first_leaf()))
    }

    /// Like `prove_committee`, with the shortest leaf that has the members.
    pub fn prove_members(&self, checkpoint: &Checkpoint) -> LedgerResult<CommitteeProof> {
        self.prove_governance_leaf(checkpoint, Governance::encode_members_leaf)
    }

    fn prove_governance_leaf(
        &self,
        checkpoint: &Checkpoint,
        encode_leaf: fn(&Governance) -> (usize, Vec<u8>),
    ) -> LedgerResult<CommitteeProof> {
        let view = self.find_view(checkpoint)?;
        let (index, leaf) = encode_leaf(&view.governance.state);
        let (mut head_path, mut path) = (Vec::new(), Vec::new());
        append_path(
            view.system_leaves.clone(),
            GOVERNANCE_LEAF_INDEX as usize,
            &mut head_path,
        );
        append_path(view.governance.state.get_leaf_hashes(), index, &mut path);
        Ok(CommitteeProof {
            governance: build_leaf_proof(checkpoint, &view, view.governance.head, head_path),
            leaf: ByteString(leaf),
            path,
        })
    }

    /// Proves site `id`, with its outstanding totals, against `checkpoint`.
    pub fn prove_site(&self, checkpoint: &Checkpoint, id: SiteId) -> LedgerResult<SiteProof> {
        let view = self.find_view(checkpoint)?;
        let site = (view.sites.sites.get(id.0 as usize)).ok_or(LedgerError::UnknownSite(id))?;
        let mut path = Vec::new();
        append_path(view.sites.leaf_hashes.clone(), id.0 as usize, &mut path);
        Ok(build_leaf_proof(checkpoint, &view, Site::clone(site), path))
    }

    /// Returns the height at which request `id` executed, if that block is in the result window.
    pub fn find_result_height(&self, id: &RequestId) -> Option<Height> {
        let window = self.shared.window.read();
        let (block, _) = window.find_result(id)?;
        Some(block.digest.record.height)
    }

    /// Returns whether request `id` has succeeded in a block of the result window.
    pub fn has_committed(&self, id: &RequestId) -> bool {
        self.shared.window.read().has_committed(id)
    }

    /// Returns the acknowledgment of request `id`, given the `signature` of its block.
    pub fn build_acknowledgment(
        &self,
        id: &RequestId,
        signature: BlsSignature,
    ) -> Option<Acknowledgment> {
        let (block, index) = (self.shared.window.read().find_result(id))
            .map(|(block, index)| (block.clone(), index))?;
        block.build_acknowledgment(index, signature)
    }

    /// Returns the digests of the blocks in the result window, oldest first.
    pub fn get_recent_digests(&self) -> Vec<BlockDigest> {
        let window = self.shared.window.read();
        (window.get_recent_blocks().blocks.iter())
            .map(|block| block.digest)
            .collect()
    }

    /// Returns a reader of the stored terms, which does not keep the ledger in memory.
    pub fn get_terms_reader(&self) -> TermsReader {
        self.shared.terms.clone()
    }

    /// Records that this state, and no later one, must be rebuilt.
    pub fn report_corruption(&self) {
        self.shared.has_corruption.store(true, Ordering::Relaxed);
    }

    pub fn has_corruption(&self) -> bool {
        self.shared.has_corruption.load(Ordering::Relaxed)
    }

    pub fn has_receipt(&self, id: ReceiptId) -> bool {
        id < self.shared.tables.read().get_next_receipt_id()
    }

    /// Returns the latest record of receipt `id`, which may be read from disk if it is retired.
    pub fn get_receipt(&self, id: ReceiptId) -> LedgerResult<Option<Receipt>> {
        let index = id.0.min(u32::MAX.into()) as usize;
        let records = self.shared.read_receipts(index..index + 1)?;
        Ok(records.first().map(|record| record.to_receipt(id)))
    }

    /// Like `get_receipt`, but returns `None` instead of waiting for execution or the disk.
    pub fn try_get_receipt(&self, id: ReceiptId) -> Option<Receipt> {
        let receipts = &self.shared.tables.try_read()?.receipts;
        Some(
            receipts
                .get_record(usize::try_from(id.0).ok()?)?
                .to_receipt(id),
        )
    }

    pub fn get_account(&self, id: AccountId) -> Option<Account> {
        self.shared.tables.read().get_account(id)
    }

    /// Returns the role of `key` in `account` as of the last block, without waiting for execution.
    pub fn find_key_role(&self, account: AccountId, key: &PublicKey) -> Option<KeyRole> {
        self.shared.signer_keys.read().find_role(account, key)
    }

    /// Calls `read` with the signing keys, without waiting for execution.
    pub fn read_signing_keys<T>(&self, read: impl FnOnce(&crate::SigningKeys) -> T) -> T {
        read(&self.shared.signer_keys.read().signing_keys)
    }

    pub fn get_site(&self, id: SiteId) -> Option<Site> {
        self.shared.tables.read().sites.get_site(id).ok().cloned()
    }

    /// Returns the writer of the snapshot of `checkpoint`, which must have a snapshot due or be one
    /// of the three newest. It changes no file. At most one writer may be in use.
    ///
    /// The writer appends the changes to the older snapshot's file, unless that would then exceed
    /// `max_length_percent` of the length of a new file.
    pub fn start_snapshot(
        &self,
        checkpoint: &Checkpoint,
        max_length_percent: u64,
    ) -> LedgerResult<SnapshotWriter> {
        let view = self.shared.views.lock().claim_snapshot(checkpoint)?;
        SnapshotWriter::new(
            self.shared.clone(),
            view,
            Some(*checkpoint),
            max_length_percent,
        )
    }

    /// Runs all steps of `start_snapshot` without a pause, for a file of up to twice the length.
    pub fn write_snapshot(&self, checkpoint: &Checkpoint) -> LedgerResult<Height> {
        self.start_snapshot(checkpoint, 200)?.write_all_steps()
    }
}

fn prove_record<R: Record>(
    page: &Page<R>,
    table: &'static str,
    index: u64,
) -> LedgerResult<(R, Vec<Hash>)> {
    (page.prove_record()).ok_or(LedgerError::CorruptMemory { table, index })
}

fn build_leaf_proof<T>(
    checkpoint: &Checkpoint,
    view: &StateView,
    leaf: T,
    path: Vec<Hash>,
) -> LeafProof<T> {
    LeafProof {
        format_version: FORMAT_VERSION,
        checkpoint: *checkpoint,
        state: view.summary,
        leaf,
        path,
    }
}
