//! Which senders may use the own lane.
//!
//! - Keys of no signer share one small rate.
//! - The second half of the backlog is for light senders: the fuller it is, the less a sender may
//!   have used the lane recently. Floods therefore never fill it, however many accounts they use.
//! - A request that does not succeed adds to its signer's *debt*. The debt counts as recent use, and
//!   its limit bounds what rejected requests add to the log.

use std::collections::BTreeMap;

use vidalia_ledger::KeyRole;
use vidalia_types::{AccountId, OperatorId, TokenBucket};

use super::{Refusal, volumes::Volumes};

pub(super) const UNKNOWN_KEY_BYTES_PER_SECOND: u64 = 256;
pub(super) const UNKNOWN_KEY_BURST_BYTES: u64 = 64 * 1024;
/// Interval at which recent use halves and debts fall.
const DECAY_INTERVAL_MS: u64 = 1_000;
/// Recent use below this is forgotten, so one transfer counts for four intervals.
const MIN_RECENT_BYTES: u64 = 8;
/// The bits of the recent use that is allowed while the backlog is half full.
const HALF_BACKLOG_BITS: usize = 32;
/// A debt falls by the lane's equal share of the ordering rate, divided by this.
const DEBT_RATE_DIVISOR: u64 = 100;
/// The limit of a debt, in seconds of that share.
const MAX_DEBT_SECONDS: u64 = 30;
/// A successful request repays this multiple of its bytes.
const REPAYMENT_FACTOR: u64 = 2;
/// Recent use up to which a recovery key or a revocation ignores its account's debt.
const RECOVERY_KEY_BYTES: u64 = 512;

/// The owner of a request's key, according to the last executed block.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Sender {
    /// Each role counts separately, so that a stolen signing key cannot delay its replacement.
    Account(AccountId, KeyRole),
    /// The signing key in a removal of a delegate, which that delegate must not be able to delay.
    Revocation(AccountId),
    /// Anyone, with a submission or a lock that this party and all others have authorized. It has
    /// its own debt, so that a holder of the signed deal cannot delay the account's requests.
    Keyless(AccountId),
    Operator(OperatorId),
    /// The key is not a current key of the signer that the request names.
    Unknown,
}

/// The constant limits of the own lane in one epoch.
#[derive(Clone, Copy, Default)]
pub(super) struct LaneCapacity {
    pub backlog_bytes: usize,
    /// The lane's equal share of the ordering rate.
    pub bytes_per_second: u64,
}

impl LaneCapacity {
    /// Anyone can name a signer with an unknown key, so both values exceed what those keys may send.
    fn get_debt_rate_and_limit(self) -> (u64, u64) {
        (
            (self.bytes_per_second / DEBT_RATE_DIVISOR).max(2 * UNKNOWN_KEY_BYTES_PER_SECOND),
            (self.bytes_per_second.saturating_mul(MAX_DEBT_SECONDS))
                .max(8 * UNKNOWN_KEY_BURST_BYTES),
        )
    }
}

/// Only admitted or executed requests add entries.
pub(super) struct Quotas {
    pub volumes: Volumes,
    unknown_keys: TokenBucket,
    recent_bytes: BTreeMap<Sender, u64>,
    /// The debt of an account is stored under its signing key.
    debt_bytes: BTreeMap<Sender, u64>,
    now_ms: u64,
    decayed_ms: u64,
}

impl Default for Quotas {
    fn default() -> Self {
        Self {
            volumes: Volumes::default(),
            unknown_keys: TokenBucket::new(UNKNOWN_KEY_BYTES_PER_SECOND, UNKNOWN_KEY_BURST_BYTES),
            recent_bytes: BTreeMap::new(),
            debt_bytes: BTreeMap::new(),
            now_ms: 0,
            decayed_ms: 0,
        }
    }
}

impl Quotas {
    /// Concurrent callers may pass times that do not ascend.
    pub fn advance_time(&mut self, now_ms: u64, capacity: LaneCapacity) {
        self.now_ms = self.now_ms.max(now_ms);
        let interval_count = (self.now_ms - self.decayed_ms) / DECAY_INTERVAL_MS;
        if interval_count == 0 {
            return;
        }
        self.decayed_ms += interval_count * DECAY_INTERVAL_MS;
        self.recent_bytes.retain(|_, byte_count| {
            *byte_count >>= interval_count.min(u64::from(u64::BITS) - 1);
            *byte_count >= MIN_RECENT_BYTES
        });
        let repaid_bytes = interval_count.saturating_mul(capacity.get_debt_rate_and_limit().0);
        self.debt_bytes.retain(|_, byte_count| {
            *byte_count = byte_count.saturating_sub(repaid_bytes);
            *byte_count > 0
        });
    }

    /// Checks whether `sender` may add `byte_count` bytes to a lane with `free_bytes`. The last
    /// request may exceed those, so that the largest one fits.
    pub fn check_sender(
        &mut self,
        (sender, byte_count): (Sender, usize),
        free_bytes: usize,
        capacity: LaneCapacity,
    ) -> Result<(), Refusal> {
        let recent_bytes = self.recent_bytes.get(&sender).copied().unwrap_or(0);
        let signer = match sender {
            Sender::Unknown if !self.unknown_keys.try_take(self.now_ms, 0) => {
                return Err(Refusal::UnknownKeyRate);
            }
            Sender::Unknown => None,
            Sender::Account(_, KeyRole::Recovery) | Sender::Revocation(_)
                if recent_bytes + byte_count as u64 <= RECOVERY_KEY_BYTES =>
            {
                None
            }
            Sender::Account(id, _) | Sender::Revocation(id) => {
                self.volumes.check_account(id)?;
                Some(Sender::Account(id, KeyRole::Signing))
            }
            Sender::Keyless(id) => {
                self.volumes.check_account(id)?;
                Some(sender)
            }
            Sender::Operator(_) => Some(sender),
        };
        let debt_bytes = signer
            .and_then(|signer| self.debt_bytes.get(&signer).copied())
            .unwrap_or(0);
        let max_bytes = capacity.get_debt_rate_and_limit().1;
        let used_bits = (recent_bytes + debt_bytes).checked_ilog2().unwrap_or(0) as usize;
        if debt_bytes >= max_bytes {
            Err(Refusal::RejectedRequests {
                byte_count: debt_bytes,
                max_bytes,
            })
        } else if free_bytes == 0 {
            Err(Refusal::Overloaded)
        } else if free_bytes <= used_bits * capacity.backlog_bytes / (2 * HALF_BACKLOG_BITS) {
            Err(Refusal::SignerRate)
        } else {
            Ok(())
        }
    }

    pub fn charge_sender(&mut self, (sender, byte_count): (Sender, usize)) {
        *self.recent_bytes.entry(sender).or_default() += byte_count as u64;
        if sender == Sender::Unknown {
            self.unknown_keys.charge(byte_count);
        }
    }

    /// Records the execution of `byte_count` bytes from the own lane, whose debt `signer` bears.
    pub fn record_outcome(&mut self, signer: Sender, byte_count: usize, has_succeeded: bool) {
        if !has_succeeded {
            *self.debt_bytes.entry(signer).or_default() += byte_count as u64;
        } else if let Some(debt_bytes) = self.debt_bytes.get_mut(&signer) {
            *debt_bytes = debt_bytes.saturating_sub(REPAYMENT_FACTOR * byte_count as u64);
        }
    }
}
