//! The memory that the records of the system table take, and its limits from protocol version 5
//! (`docs/protocol/deals.md`).
//!
//! Each payer has a *reserve* in each pool. What payers use beyond their reserves is the pool's
//! *excess*, which has a much lower limit than its total. A few payers therefore cannot take the
//! reserves of the others. See `journal/decisions/system-table-limits.md`.

use std::collections::BTreeMap;

use vidalia_types::{AccountId, Consent, DealState, Parameters, ReceiptId, SiteId, SystemRecord};

use crate::records::ReceiptTree;

/// A record with its leaf, its branch and its index entries.
pub(crate) const RECORD_BYTES: u64 = 768;
pub(crate) const DELEGATE_BYTES: u64 = 160;
/// A lock includes the `Authority` that hides the recovery key after a change of keys.
const LOCK_BYTES: u64 = 2 * RECORD_BYTES;
/// A leg or a receipt of a lock.
const LOCK_ITEM_BYTES: u64 = 96;
/// The limits of a pool are multiplied by the number of times that `account_capacity` contains this.
const ACCOUNTS_PER_LIMIT: u32 = 4_000_000;

/// The account or the site against which memory counts. Each variant has its own pool.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Payer {
    Authority(AccountId),
    /// Closed deals, and locks without a receipt.
    Deals(AccountId),
    /// Locks whose first receipt is stored at the site.
    Locks(SiteId),
}

struct PoolLimits {
    reserve_bytes: u64,
    excess_bytes: u64,
    total_bytes: u64,
}

/// In the order of `Payer::get_pool_index`.
const POOLS: [PoolLimits; 3] = [
    PoolLimits {
        reserve_bytes: 2 << 10,
        excess_bytes: 16 << 20,
        total_bytes: 112 << 20,
    },
    PoolLimits {
        reserve_bytes: 3 << 10,
        excess_bytes: 32 << 20,
        total_bytes: 128 << 20,
    },
    PoolLimits {
        reserve_bytes: 512 << 10,
        excess_bytes: 32 << 20,
        total_bytes: 96 << 20,
    },
];

impl Payer {
    fn get_pool_index(self) -> usize {
        match self {
            Self::Authority(_) => 0,
            Self::Deals(_) => 1,
            Self::Locks(_) => 2,
        }
    }
}

/// Signed numbers of bytes, by payer.
#[derive(Default)]
pub(crate) struct UsageChange(BTreeMap<Payer, i64>);

impl UsageChange {
    pub(crate) fn add_bytes(&mut self, payer: Payer, byte_count: u64, sign: i64) {
        *self.0.entry(payer).or_default() += sign * byte_count as i64;
    }

    /// Adds a lock of `account` with `item_count` legs and receipts. A locked receipt is active, so
    /// every operator has `first_receipt` in memory until the block that ends the lock is committed.
    pub(crate) fn add_lock(
        &mut self,
        (account, first_receipt): (AccountId, Option<ReceiptId>),
        item_count: usize,
        receipts: &ReceiptTree,
        sign: i64,
    ) {
        let find_site =
            |id: ReceiptId| Some(receipts.get_record(id.0 as usize)?.to_receipt(id).site);
        let payer = (first_receipt.and_then(find_site)).map_or(Payer::Deals(account), Payer::Locks);
        self.add_bytes(
            payer,
            LOCK_BYTES + LOCK_ITEM_BYTES * item_count as u64,
            sign,
        );
    }

    /// Adds `record` if `sign` is 1, and removes it if `sign` is -1.
    pub(crate) fn add_record(&mut self, record: &SystemRecord, receipts: &ReceiptTree, sign: i64) {
        match record {
            SystemRecord::Authority(authority) => {
                if !authority.delegates.is_empty() || authority.consent != Consent::default() {
                    let byte_count =
                        RECORD_BYTES + DELEGATE_BYTES * authority.delegates.len() as u64;
                    self.add_bytes(Payer::Authority(authority.account), byte_count, sign);
                }
            }
            SystemRecord::Deal(record) => match &record.state {
                DealState::Withdrawn(account) | DealState::Committed(account) => {
                    self.add_bytes(Payer::Deals(*account), RECORD_BYTES, sign);
                }
                DealState::Locked(locks) => {
                    for lock in locks {
                        let mut ids = lock.held_receipts.iter().chain(&lock.pledged_receipts);
                        let item_count = lock.leg_keys.len() + ids.clone().count();
                        self.add_lock(
                            (lock.account, ids.next().copied()),
                            item_count,
                            receipts,
                            sign,
                        );
                    }
                }
            },
            // `MAX_REGISTRAR_RECORDS` bounds these.
            SystemRecord::Registrar(_) | SystemRecord::Rekey(_) | SystemRecord::Hold(_) => {}
        }
    }

    /// Returns the sum of the absolute values.
    pub(crate) fn sum_bytes(&self) -> u64 {
        self.0.values().map(|change| change.unsigned_abs()).sum()
    }
}

#[derive(Clone, Copy, Default)]
struct PoolUsage {
    excess_bytes: u64,
    total_bytes: u64,
}

/// A function of the records, under every protocol version.
#[derive(Default)]
pub(crate) struct TableUsage {
    payers: BTreeMap<Payer, u64>,
    pools: [PoolUsage; POOLS.len()],
}

impl TableUsage {
    fn compute_pools(&self, change: &UsageChange) -> [PoolUsage; POOLS.len()] {
        let mut pools = self.pools;
        for (payer, difference) in &change.0 {
            let before = self.payers.get(payer).copied().unwrap_or(0);
            let (after, index) = (
                before.strict_add_signed(*difference),
                payer.get_pool_index(),
            );
            let get_excess = |bytes: u64| bytes.saturating_sub(POOLS[index].reserve_bytes);
            let pool = &mut pools[index];
            pool.excess_bytes = pool.excess_bytes + get_excess(after) - get_excess(before);
            pool.total_bytes = pool.total_bytes + after - before;
        }
        pools
    }

    /// Returns whether each sum that `change` raises stays within its limit.
    pub(crate) fn has_room(&self, change: &UsageChange, parameters: &Parameters) -> bool {
        let factor = u64::from((parameters.account_capacity / ACCOUNTS_PER_LIMIT).max(1));
        let pools = self.compute_pools(change).into_iter().zip(self.pools);
        pools.zip(POOLS).all(|((after, before), limits)| {
            after.excess_bytes <= before.excess_bytes.max(factor * limits.excess_bytes)
                && after.total_bytes <= before.total_bytes.max(factor * limits.total_bytes)
        })
    }

    pub(crate) fn apply_change(&mut self, change: &UsageChange) {
        self.pools = self.compute_pools(change);
        for (payer, difference) in &change.0 {
            let byte_count = self.payers.entry(*payer).or_default();
            *byte_count = byte_count.strict_add_signed(*difference);
            if *byte_count == 0 {
                self.payers.remove(payer);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Lets `payer` add records until it is refused or has `max_count`, and returns their number.
    fn add_records(usage: &mut TableUsage, payer: Payer, max_count: usize) -> usize {
        let mut change = UsageChange::default();
        change.add_bytes(payer, RECORD_BYTES, 1);
        let try_add = |_: &usize| {
            let has_room = usage.has_room(&change, &Parameters::default());
            has_room.then(|| usage.apply_change(&change)).is_some()
        };
        (0..max_count).take_while(try_add).count()
    }

    #[test]
    fn keep_each_reserve_until_many_payers_have_used_theirs() {
        type BuildPayer = fn(u32) -> Payer;
        let pools: [(BuildPayer, _, _, _); 3] = [
            (|id| Payer::Authority(AccountId(id)), 2, 49_152, 112),
            (|id| Payer::Deals(AccountId(id)), 4, 32_768, 128),
            (|id| Payer::Locks(SiteId(id)), 682, 128, 96),
        ];
        let mut usage = TableUsage::default();
        for (build_payer, reserved_count, payer_count, max_mib) in pools {
            let mut add_all = |id| add_records(&mut usage, build_payer(id), 2_048);
            let counts = Vec::from_iter((0..100_000).map(&mut add_all));
            assert!(
                counts[..payer_count]
                    .iter()
                    .all(|count| *count >= reserved_count)
            );
            let byte_count = counts.iter().sum::<usize>() as u64 * RECORD_BYTES;
            assert_eq!(byte_count.div_ceil(1 << 20), max_mib);
        }
    }

    #[test]
    #[should_panic(expected = "known issue: very many accounts can take the reserves of others")]
    fn keep_a_reserve_beside_a_site_with_50_000_accounts() {
        let mut usage = TableUsage::default();
        let mut add_all = |id| add_records(&mut usage, Payer::Deals(AccountId(id)), 1_024);
        assert!((0..50_000).map(&mut add_all).sum::<usize>() > 0);
        assert!(
            add_all(50_000) > 0,
            "known issue: very many accounts can take the reserves of others"
        );
    }

    #[test]
    fn multiply_the_limits_with_the_account_capacity() {
        let mut change = UsageChange::default();
        change.add_bytes(Payer::Deals(AccountId(0)), 60 << 20, 1);
        let has_room = [8, 7_999_999, 8_000_000].map(|account_capacity| {
            let parameters = Parameters {
                account_capacity,
                ..Parameters::default()
            };
            TableUsage::default().has_room(&change, &parameters)
        });
        assert_eq!(has_room, [false, false, true]);
    }
}
