//! One rate for all peers together, with a guaranteed share for each.

use vidalia_types::TokenBucket;

use crate::RateLimiter;

/// A key may proceed while all keys together are within the total rate, or it is within its share.
/// So `k` busy keys get the larger of the total rate and `k` shares, and cannot starve another key.
#[derive(Clone, Debug)]
pub struct SharedRateLimiter<K> {
    total: TokenBucket,
    /// `total` with twice the burst. It limits the debt that shares cause there to one second.
    debt_limit: TokenBucket,
    shares: RateLimiter<K>,
    share_burst: usize,
}

impl<K: Ord + Copy> SharedRateLimiter<K> {
    /// Returns a limiter whose rates each have a burst of one second.
    pub fn new(total_per_second: u64, share_per_second: u64) -> Self {
        Self {
            total: TokenBucket::new(total_per_second, total_per_second),
            debt_limit: TokenBucket::new(total_per_second, total_per_second.saturating_mul(2)),
            shares: RateLimiter::new(share_per_second, share_per_second),
            share_burst: share_per_second as usize,
        }
    }

    /// Returns whether `key` may proceed. If the total rate allows that, the debt of its share is
    /// cancelled, so that using spare capacity does not cost a key its later guarantee.
    pub fn check_budget(&mut self, now_ms: u64, key: K) -> bool {
        if self.shares.try_take(now_ms, key, 0) {
            return true;
        }
        let has_spare_capacity = self.total.try_take(now_ms, 0);
        if has_spare_capacity {
            self.shares.reset_bucket(&key);
            self.shares.charge_tokens(now_ms, key, self.share_burst);
        }
        has_spare_capacity
    }

    /// Takes `tokens` from the total and from the share of `key`, whatever their balances.
    pub fn charge_tokens(&mut self, now_ms: u64, key: K, tokens: usize) {
        self.shares.charge_tokens(now_ms, key, tokens);
        if self.debt_limit.try_take(now_ms, tokens) && !self.total.try_take(now_ms, tokens) {
            self.total.charge(tokens);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keep_share_of_key_that_has_used_spare_capacity() {
        let mut limiter = SharedRateLimiter::new(5_000, 100);
        for now_ms in 0..10_000 {
            assert!(limiter.check_budget(now_ms, 0));
            limiter.charge_tokens(now_ms, 0, 4);
        }
        limiter.charge_tokens(10_000, 1, 10_000);
        assert!(limiter.check_budget(10_100, 0));
    }

    #[test]
    fn grant_total_rate_or_all_shares_and_recover_within_seconds() {
        for (key_count, expected_rate) in [(1, 5_000), (33, 5_000), (75, 7_500)] {
            let (mut limiter, mut taken) = (SharedRateLimiter::new(5_000, 100), vec![0; key_count]);
            for (now_ms, key) in
                (0..100_000).flat_map(|ms| (0..key_count).map(move |key| (ms, key)))
            {
                if limiter.check_budget(now_ms, key) {
                    limiter.charge_tokens(now_ms, key, 10);
                    taken[key] += 10;
                }
            }
            let rate = taken.iter().sum::<usize>() / 100;
            assert!(
                (expected_rate..expected_rate + 200).contains(&rate),
                "{key_count}: {rate}"
            );
            assert!(taken.iter().all(|tokens| *tokens >= 100 * 100));
            assert!(limiter.total.try_take(101_100, 0));
        }
    }
}
