//! Recognizes the proof that follows a write, which the read budget prefers. Any operator can, from
//! its own state, whichever one took the write.

use std::collections::HashSet;

use parking_lot::Mutex;
use vidalia_replica::Frontend;
use vidalia_types::{Period, ReceiptId};

/// A write is recent while at most this many signed periods include it.
const RECENT_PERIOD_COUNT: u64 = 2;

/// The latest period, and the receipts whose preferred proof was claimed during it.
#[derive(Default)]
pub struct RecentWrites(Mutex<(Period, HashSet<ReceiptId>)>);

impl RecentWrites {
    /// Returns true once in each period if receipt `id` has a recent write, so the rate of writes
    /// bounds that of preferred proofs. It may wait for the block in execution.
    pub fn claim_proof(&self, frontend: &Frontend, id: ReceiptId) -> bool {
        let (Some(latest), Some(ledger)) =
            (frontend.get_latest_checkpoint(), frontend.get_ledger())
        else {
            return false;
        };
        // After a start, the ledger lacks the older views.
        let compare_with_view = |age: u64| {
            let checkpoint =
                frontend.get_recent_checkpoint(Period(latest.period.0.checked_sub(age)?))?;
            ledger.has_receipt_changed(&checkpoint, id).ok()
        };
        let has_changed = (1..=RECENT_PERIOD_COUNT).rev().find_map(compare_with_view) == Some(true);
        let (period, claimed) = &mut *self.0.lock();
        if *period < latest.period {
            (*period, *claimed) = (latest.period, HashSet::new());
        }
        has_changed && claimed.insert(id)
    }
}
