//! Bounds what the committed requests of one account add to the log over days. It counts the
//! requests of all lanes, so spreading them over operators gains nothing.

use std::collections::BTreeMap;

use vidalia_types::AccountId;

use super::Refusal;

/// The sustained rate, which is about 470 single transfers a second.
pub(super) const ACCOUNT_BYTES_PER_SECOND: u64 = 64 << 10;
/// The burst, which holds an import of over 10 million receipts.
pub(super) const ACCOUNT_BURST_BYTES: u64 = 4 << 30;

/// The committed bytes of each account beyond the sustained rate.
#[derive(Default)]
pub(super) struct Volumes {
    excess_bytes: BTreeMap<AccountId, u64>,
    block_second: u64,
}

impl Volumes {
    /// Records the committed `requests`, as signers and lengths, of a block with `timestamp_ms`.
    pub fn record_block(&mut self, timestamp_ms: u64, requests: &[(AccountId, usize)]) {
        let previous_second = std::mem::replace(&mut self.block_second, timestamp_ms / 1_000);
        let elapsed_seconds = self.block_second.saturating_sub(previous_second);
        if elapsed_seconds > 0 {
            let earned_bytes = elapsed_seconds.saturating_mul(ACCOUNT_BYTES_PER_SECOND);
            self.excess_bytes.retain(|_, byte_count| {
                *byte_count = byte_count.saturating_sub(earned_bytes);
                *byte_count > 0
            });
        }
        for &(account, byte_count) in requests {
            *self.excess_bytes.entry(account).or_default() += byte_count as u64;
        }
    }

    pub fn check_account(&self, account: AccountId) -> Result<(), Refusal> {
        match self.excess_bytes.get(&account) {
            Some(ACCOUNT_BURST_BYTES..) => Err(Refusal::AccountVolume {
                bytes_per_second: ACCOUNT_BYTES_PER_SECOND,
                burst_bytes: ACCOUNT_BURST_BYTES,
            }),
            _ => Ok(()),
        }
    }
}
