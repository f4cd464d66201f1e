//! The pledges that each account has locked, after any recent block.

use std::collections::{BTreeMap, VecDeque};

use vidalia_types::{AccountId, Block, DealId, DealRecord, Height, LockedPledges, PledgeLock};

/// Time for which an ended lock is kept. It exceeds the age of the oldest state with proofs.
const RETENTION_MS: u64 = 100_000;
/// Memory of the ended locks, beyond which the oldest are dropped earlier.
const MAX_ENDED_BYTES: usize = 64 << 20;
/// Memory of an ended lock without its receipts.
const ENTRY_BYTES: usize = 320;

/// The account, the deal and the first height of a lock.
type LockKey = (AccountId, DealId, Height);

pub(crate) struct LockLog {
    /// The lowest height of which all locks are known.
    first_height: Height,
    last_height: Height,
    /// Each lock, with the height of the block that ended it.
    locks: BTreeMap<LockKey, (LockedPledges, Option<Height>)>,
    /// The ended locks in order, each with the timestamp and the height of its end.
    ends: VecDeque<(u64, Height, LockKey)>,
    ended_bytes: usize,
}

fn estimate_bytes(pledges: &LockedPledges) -> usize {
    ENTRY_BYTES + size_of_val(&pledges.receipts[..])
}

fn list_pledges(record: Option<&DealRecord>) -> BTreeMap<AccountId, LockedPledges> {
    let Some(record) = record else {
        return BTreeMap::new();
    };
    let lock = PledgeLock {
        deal: record.id,
        deadline_ms: record.deadline_ms,
    };
    let entries = (record.get_locks().iter()).filter(|entry| !entry.pledged_receipts.is_empty());
    BTreeMap::from_iter(entries.map(|entry| {
        let receipts = entry.pledged_receipts.clone();
        (entry.account, LockedPledges { lock, receipts })
    }))
}

impl LockLog {
    /// `records` are the locked deals after the block at `height`.
    pub(crate) fn new(height: Height, records: &[DealRecord]) -> Self {
        let pledges = records.iter().flat_map(|record| list_pledges(Some(record)));
        Self {
            first_height: height,
            last_height: height,
            locks: BTreeMap::from_iter(
                pledges.map(|(account, pledges)| {
                    ((account, pledges.lock.deal, height), (pledges, None))
                }),
            ),
            ends: VecDeque::new(),
            ended_bytes: 0,
        }
    }

    /// `changes` has the previous and the new record of each deal that `block` has changed.
    pub(crate) fn record_block<'a>(
        &mut self,
        block: &Block,
        changes: impl Iterator<Item = [Option<&'a DealRecord>; 2]>,
    ) {
        let height = block.height;
        for [previous, mut current] in changes.map(|records| records.map(list_pledges)) {
            for (account, pledges) in previous {
                if current.get(&account) == Some(&pledges) {
                    current.remove(&account);
                    continue;
                }
                let deal = pledges.lock.deal;
                let range = (account, deal, Height(0))..(account, deal, height);
                let (key, (_, end)) =
                    (self.locks.range_mut(range).next_back()).expect("each lock has an entry");
                *end = Some(height);
                self.ended_bytes += estimate_bytes(&pledges);
                self.ends.push_back((block.timestamp_ms, height, *key));
            }
            for (account, pledges) in current {
                (self.locks).insert((account, pledges.lock.deal, height), (pledges, None));
            }
        }
        self.last_height = height;
        while let Some(&(end_ms, end_height, key)) = self.ends.front()
            && (end_ms.abs_diff(block.timestamp_ms) > RETENTION_MS
                || self.ended_bytes > MAX_ENDED_BYTES)
        {
            self.ends.pop_front();
            let (pledges, _) = self.locks.remove(&key).expect("each end has an entry");
            self.ended_bytes -= estimate_bytes(&pledges);
            self.first_height = end_height;
        }
    }

    pub(super) fn list_locks(
        &self,
        account: AccountId,
        height: Height,
    ) -> Option<Vec<LockedPledges>> {
        (self.first_height..=self.last_height)
            .contains(&height)
            .then_some(())?;
        let range =
            (account, DealId([0; 32]), Height(0))..=(account, DealId([u8::MAX; 32]), height);
        let locks = (self.locks.range(range)).filter(|((.., start), (_, end))| {
            *start <= height && end.is_none_or(|end| height < end)
        });
        Some(Vec::from_iter(
            locks.map(|(_, (pledges, _))| pledges.clone()),
        ))
    }
}

#[cfg(test)]
mod tests {
    use vidalia_types::{DealLock, DealState, ReceiptId, RestartDocument};

    use super::*;

    #[test]
    fn drop_oldest_ended_locks_beyond_the_memory_limit() {
        let lock = DealLock {
            account: AccountId(1),
            leg_keys: Vec::new(),
            held_receipts: Vec::new(),
            pledged_receipts: vec![ReceiptId(0); MAX_ENDED_BYTES / 16],
            is_inherited: false,
        };
        let record = DealRecord {
            id: DealId([0; 32]),
            deadline_ms: 0,
            state: DealState::Locked(vec![lock]),
        };
        let mut log = LockLog::new(Height(0), &[]);
        let mut block = RestartDocument::default().build_block();
        let (start, end) = ([None, Some(&record)], [Some(&record), None]);
        for (change, height) in [start, end, start, end].into_iter().zip(1..) {
            block.height = Height(height);
            log.record_block(&block, [change].into_iter());
        }
        assert_eq!((log.first_height, log.locks.len()), (Height(2), 1));
    }
}
