//! The receipts of a lock: how they are secured, and how they are freed.

use std::collections::BTreeSet;

use vidalia_types::{
    AccountId, Cause, DERIVED_KEY, Deal, DealId, DealLock, DealRecord, DealState, LEDGER_ACCOUNT,
    LOCK_VERSION_COUNT, Operation, Outcome, ProtocolVersion, PublicKey, ReceiptId, SignerRole,
    VersionedReceipt, build_unlock_body, encode,
};

use crate::{
    extensions::{FirstIds, Rejection},
    tables::Tables,
};

/// A block ends no further deal after this many expired records and released receipts.
const MAX_EXPIRY_STEPS: usize = 4_096;

/// The first operation of a deal that names a receipt.
pub(crate) struct FirstUse {
    step_index: usize,
    account: AccountId,
    target: VersionedReceipt,
    role: SignerRole,
}

/// Lists the first use of each receipt, unless `deal` has no locking account.
pub(crate) fn list_first_uses(deal: &Deal) -> Vec<FirstUse> {
    if deal.locking_accounts.is_empty() {
        return Vec::new();
    }
    let mut named = BTreeSet::new();
    Vec::from_iter(deal.iterate_steps().filter_map(|step| {
        let definition = step.operation?.get_definition();
        let (target, rule) = definition.target.zip(definition.get_receipt_rule())?;
        named.insert(target.id).then_some(FirstUse {
            step_index: step.index,
            account: step.account,
            target,
            role: rule.role,
        })
    }))
}

impl Tables {
    /// Secures each receipt of deal `id` that a leg of `account` is the first to name. The caller
    /// stores or releases the lock.
    pub(crate) fn create_lock(
        &mut self,
        (id, first_uses): (DealId, &[FirstUse]),
        account: AccountId,
        leg_keys: Vec<PublicKey>,
    ) -> Result<DealLock, Rejection> {
        let mut lock = DealLock {
            account,
            leg_keys,
            held_receipts: Vec::new(),
            pledged_receipts: Vec::new(),
            is_inherited: false,
        };
        let mut pledges = Vec::new();
        for first in first_uses.iter().filter(|first| first.account == account) {
            let pledge = self.secure_receipt(&mut lock, first.target, first.role);
            pledges.extend(pledge.map_err(|outcome| (first.step_index, outcome))?);
        }
        if !pledges.is_empty() {
            (self.extensions).push_derived_result(account, Cause::Lock(id), pledges);
        }
        Ok(lock)
    }

    /// Adds `target` to `lock`, and returns the pledge that this has taken, if any.
    fn secure_receipt(
        &mut self,
        lock: &mut DealLock,
        target: VersionedReceipt,
        role: SignerRole,
    ) -> Result<Option<Operation>, Outcome> {
        if !role.is_holder() {
            self.authorize_receipt(&target, lock.account, role)?;
            lock.pledged_receipts.push(target.id);
            return Ok(None);
        }
        // A version below `LOCK_VERSION_COUNT` becomes one that no pledge accepts.
        let version = target.version.wrapping_sub(LOCK_VERSION_COUNT);
        let pledge = Operation::Pledge {
            receipt: VersionedReceipt { version, ..target },
            to: LEDGER_ACCOUNT,
        };
        self.change_receipt::<true>(lock.account, &pledge)?;
        lock.held_receipts.push(target.id);
        Ok(Some(pledge))
    }

    pub(crate) fn get_locks(&self, id: DealId) -> &[DealLock] {
        (self.extensions.table.find_deal(id)).map_or(&[], DealRecord::get_locks)
    }

    /// Moves the deadline of every lock to the block in execution, whose restart voids their deals.
    /// No proof then shows a void deal as locked.
    pub(crate) fn expire_all_locks(&mut self) {
        let (table, deadline_ms) = (&mut self.extensions.table, self.extensions.timestamp_ms);
        for record in table.list_locked_deals() {
            table.store_deal(DealRecord {
                deadline_ms,
                ..record
            });
        }
    }

    /// Removes the record of deal `id`, frees the receipts of its locks, and returns those locks.
    pub(crate) fn end_deal(&mut self, id: DealId) -> Vec<DealLock> {
        self.end_locks(id, Vec::new())
    }

    /// Like `end_deal`, as if the record also had `new_locks`.
    pub(crate) fn end_locks(&mut self, id: DealId, new_locks: Vec<DealLock>) -> Vec<DealLock> {
        let mut locks = match (self.extensions.table.take_deal(id)).map(|record| record.state) {
            Some(DealState::Locked(locks)) => locks,
            Some(DealState::Withdrawn(account) | DealState::Committed(account)) => {
                self.restore_recovery_key(account);
                Vec::new()
            }
            None => Vec::new(),
        };
        locks.extend(new_locks);
        if self.rules.has_version(ProtocolVersion::V5) {
            for lock in &locks {
                self.unlock_receipts(id, Some(lock.account), lock.held_receipts.iter());
            }
        } else {
            let held_receipts = locks.iter().flat_map(|lock| &lock.held_receipts);
            self.unlock_receipts(id, None, held_receipts);
        }
        for lock in locks.iter().filter(|lock| lock.is_inherited) {
            self.restore_recovery_key(lock.account);
        }
        locks
    }

    /// Releases the receipts `ids` of `deal` in one derived request, which names their `holder`.
    fn unlock_receipts<'a>(
        &mut self,
        deal: DealId,
        holder: Option<AccountId>,
        ids: impl Iterator<Item = &'a ReceiptId>,
    ) {
        // Only an unverified snapshot, which the root then refutes, can make a release fail.
        let releases = Vec::from_iter(ids.filter_map(|&id| {
            let version = self.get_active_receipt(id).ok()?.version;
            let receipt = VersionedReceipt { id, version };
            let release = Operation::Release { receipt };
            let result = self.change_receipt::<true>(LEDGER_ACCOUNT, &release);
            result.ok().map(|_| release)
        }));
        if !releases.is_empty() {
            let body = encode(&build_unlock_body(deal, holder, releases));
            (self.extensions).push_inner_result(DERIVED_KEY, body, FirstIds::default());
        }
    }

    /// Ends the deals whose deadlines the block in execution has reached, earliest first.
    pub(crate) fn end_expired_deals(&mut self) {
        let mut step_count = 0;
        while step_count < MAX_EXPIRY_STEPS
            && let Some(id) =
                (self.extensions.table).find_expired_deal(self.extensions.timestamp_ms)
        {
            let count_receipts =
                |lock: &DealLock| lock.held_receipts.len() + lock.pledged_receipts.len();
            step_count += 1 + self.end_deal(id).iter().map(count_receipts).sum::<usize>();
        }
    }
}
