//! Receipts, accounts, sites and terms: the state that operations change.

use std::sync::Arc;

use vidalia_merkle::{LogTree, RecordTree, hash_leaves, join_tasks};
use vidalia_types::{
    Account, AccountId, Genesis, LEDGER_ACCOUNT, Outcome, Parameters, ProtocolVersion, PublicKey,
    Receipt, ReceiptId, Rules, Site, SiteId, Terms, encode, limits::MAX_SITES,
};

use crate::{
    changes::ChangeLog,
    error::require,
    extensions::{Extensions, Rejection},
    keys::check_account_keys,
    queries::{Holdings, RecentChanges, SiteIndex},
    quotas::{ActiveIndex, is_within_lifetime_limit},
    records::{AccountRecord, ReceiptTree},
    retired::Summaries,
    sites::SiteTree,
    splits::SplitIndex,
};

/// Fewest receipts that are loaded and indexed on several threads.
pub(crate) const MIN_PARALLEL_RECEIPTS: usize = 1 << 21;

/// Returns the bound of the sum of all account quotas. It leaves ids below `NO_PLEDGEE` for the
/// warehouses.
pub fn get_account_capacity(parameters: &Parameters) -> u32 {
    (parameters.account_capacity).min(u32::MAX - MAX_SITES as u32)
}

pub(crate) struct Tables {
    pub(crate) genesis: Arc<Genesis>,
    /// The rules of the block in execution.
    pub(crate) rules: Rules,
    pub(crate) receipts: ReceiptTree,
    pub(crate) summaries: Summaries,
    pub(crate) accounts: RecordTree<AccountRecord>,
    pub(crate) sites: SiteTree,
    pub(crate) terms: LogTree,
    /// Terms issued since the last commit.
    pub(crate) new_terms: Vec<Terms>,
    pub(crate) extensions: Extensions,
    /// The keys that `check_keys` has validated since its last reset. No rollback lowers it.
    pub(crate) checked_key_count: usize,
    pub(crate) splits: SplitIndex,
    pub(crate) active: ActiveIndex,
    pub(crate) site_index: SiteIndex,
    pub(crate) holdings: Holdings,
    pub(crate) recent_changes: RecentChanges,
    pub(crate) changes: ChangeLog,
}

impl Tables {
    /// Indexes `receipts`, which may be unverified.
    pub(crate) fn new(
        genesis: Arc<Genesis>,
        terms: LogTree,
        sites: Vec<Site>,
        accounts: RecordTree<AccountRecord>,
        (receipts, summaries): (ReceiptTree, Summaries),
    ) -> Self {
        let (mut active, mut site_index) = (ActiveIndex::default(), SiteIndex::default());
        let (splits, ()) = join_tasks(
            receipts.get_record_count() >= MIN_PARALLEL_RECEIPTS,
            || {
                SplitIndex::from_receipts(&receipts, &summaries, |receipt, is_part| {
                    active.add_receipt(receipt, is_part)
                })
            },
            || site_index.update(&receipts, &summaries),
        );
        Self {
            rules: genesis.get_initial_rules(),
            extensions: Extensions::new(genesis.compute_registry_id()),
            checked_key_count: 0,
            splits,
            genesis,
            receipts,
            summaries,
            accounts,
            sites: SiteTree::new(sites),
            terms,
            new_terms: Vec::new(),
            active,
            site_index,
            holdings: Holdings::default(),
            recent_changes: RecentChanges::default(),
            changes: ChangeLog::default(),
        }
    }

    /// Checks the quota and the lifetime limit of site `id` after an issue or a split. Its parts may
    /// take one in `part_divisor` of what issued receipts have not used of each.
    pub(crate) fn check_receipt_limits(
        &self,
        id: SiteId,
        part_divisor: u64,
    ) -> Result<(), Outcome> {
        let (site, active) = (self.sites.get_site(id)?, self.active.get_counts(id));
        let active_count = active.get_total() + (part_divisor - 1) * active.part_count;
        let receipt_count =
            site.receipt_count + (part_divisor - 1) * (site.receipt_count - site.next_serial);
        require(
            active_count <= site.limits.receipt_quota
                && is_within_lifetime_limit(
                    &self.rules,
                    self.sites.get_list(),
                    site,
                    receipt_count,
                ),
            Outcome::QuotaExceeded,
        )
    }

    /// Returns receipt `id` if it is active. Whether a retired one is in memory differs between
    /// operators, so execution must not read any.
    #[inline]
    pub(crate) fn get_active_receipt(&self, id: ReceiptId) -> Result<Receipt, Outcome> {
        require(id < self.get_next_receipt_id(), Outcome::UnknownReceipt)?;
        (self.receipts.get_record(id.0 as usize))
            .filter(|record| record.is_active())
            .map(|record| record.to_receipt(id))
            .ok_or(Outcome::ReceiptRetired)
    }

    #[inline]
    pub(crate) fn get_account(&self, id: AccountId) -> Option<Account> {
        Some(
            self.accounts
                .get_records()
                .get(id.0 as usize)?
                .to_account(id),
        )
    }

    #[inline]
    pub(crate) fn get_next_receipt_id(&self) -> ReceiptId {
        ReceiptId(self.receipts.get_record_count() as u64)
    }

    #[inline]
    pub(crate) fn get_next_account_id(&self) -> AccountId {
        AccountId(self.accounts.get_records().len() as u32)
    }

    pub(crate) fn check_keys(
        &mut self,
        id: AccountId,
        key: PublicKey,
        recovery_key: Option<PublicKey>,
    ) -> Result<(), Outcome> {
        self.checked_key_count += 1 + usize::from(recovery_key.is_some());
        check_account_keys(&self.genesis, id, key, recovery_key)
    }

    pub(crate) fn add_account(
        &mut self,
        key: PublicKey,
        recovery_key: Option<PublicKey>,
    ) -> Result<AccountId, Outcome> {
        let id = self.get_next_account_id();
        require(id < LEDGER_ACCOUNT, Outcome::QuotaExceeded)?;
        self.check_keys(id, key, recovery_key)?;
        self.accounts
            .push_record(AccountRecord::new(key, recovery_key));
        Ok(id)
    }

    #[inline]
    fn begin_request(&mut self) {
        self.sites.begin_request();
        self.splits.begin_request();
        self.active.begin_request();
        self.extensions.table.begin_request(&self.receipts);
    }

    /// Checks what the current request has added to the system table.
    pub(crate) fn check_table_limits(&self) -> Result<(), Rejection> {
        let table = &self.extensions.table;
        let change = table.compute_usage_change(&self.receipts);
        require(
            !self.rules.has_version(ProtocolVersion::V5)
                || table.get_usage().has_room(&change, &self.rules.parameters),
            (0, Outcome::QuotaExceeded),
        )
    }

    /// Runs `apply`, and reverts its changes if it fails. A nested call must precede all changes.
    #[inline]
    pub(crate) fn apply_atomically<E>(
        &mut self,
        apply: impl FnOnce(&mut Self) -> Result<(), E>,
    ) -> Result<(), E> {
        let receipts = self.receipts.create_savepoint();
        let accounts = self.accounts.create_savepoint();
        let new_terms_count = self.new_terms.len();
        let extensions = self.extensions.create_savepoint();
        self.begin_request();
        apply(self).inspect_err(|_| {
            self.receipts.roll_back(receipts);
            self.accounts.roll_back(accounts);
            self.extensions.roll_back(extensions);
            self.sites.roll_back();
            self.splits.roll_back();
            self.active.roll_back();
            self.new_terms.truncate(new_terms_count);
        })
    }

    /// Call it before the `commit` of `block`.
    pub(crate) fn record_changes(&mut self, block: &vidalia_types::Block) {
        self.recent_changes.record_block(block, &self.receipts);
        (self.changes).record_block(block.height, self.receipts.iterate_overwrites());
    }

    /// Updates all trees, and returns the terms that the caller must store.
    pub(crate) fn commit(&mut self) -> Vec<Terms> {
        self.site_index.update(&self.receipts, &self.summaries);
        self.holdings.update(&self.receipts);
        self.receipts.commit();
        self.accounts.commit();
        self.commit_without_records()
    }

    /// Like `commit`, but leaves the receipts and accounts uncommitted and updates no index.
    pub(crate) fn commit_without_records(&mut self) -> Vec<Terms> {
        self.receipts.release_savepoints();
        self.accounts.release_savepoints();
        self.begin_request();
        self.sites.commit();
        self.extensions.table.commit(&self.receipts);
        self.terms
            .append(&hash_leaves(self.new_terms.iter().map(encode)));
        std::mem::take(&mut self.new_terms)
    }
}
