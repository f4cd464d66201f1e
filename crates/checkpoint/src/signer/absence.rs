//! What the shares of recent periods say about the members that checkpoints depend on.

use vidalia_types::{Now, ShareAbsence};

use super::{MISSING_SHARE_TIMEOUT_MS, ThresholdSigner};
use crate::{schedule::PERIOD_RETRY_MS, store::ALL_PERIODS};

impl ThresholdSigner {
    /// Evaluates the newest period that was sealed here at least `MISSING_SHARE_TIMEOUT_MS` ago, and
    /// the later ones. Times count from the local seal, so a late commit does not affect the result.
    pub fn find_share_absence(&self, now: Now) -> ShareAbsence {
        let (mut senders, mut is_checkpoint_late) = (0, false);
        let mut slots = (self.store.slots.range(ALL_PERIODS).rev()).map(|(_, slot)| slot);
        let expired = slots.find(|slot| {
            senders |= slot.collection.senders & !slot.collection.conflicting_senders;
            is_checkpoint_late |= slot.is_late(now.monotonic_ms);
            let sealed_ms = slot.late_from_ms.map(|ms| ms - PERIOD_RETRY_MS);
            sealed_ms.is_some_and(|ms| now.monotonic_ms >= ms + MISSING_SHARE_TIMEOUT_MS)
        });
        let Some((slot, active)) = expired.zip(self.active.as_ref()) else {
            return ShareAbsence::default();
        };
        let absent = (0..active.keys.committee.members.len())
            .filter(|index| senders >> index & 1 == 0 || active.period_signers.is_suspect(*index));
        ShareAbsence {
            is_checkpoint_late,
            is_checkpoint_overdue: slot.signature.is_none(),
            absent_members: absent.fold(0, |members, index| members | 1 << index),
        }
    }
}
