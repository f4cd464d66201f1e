//! One rate for each sender.

use std::collections::BTreeMap;

use vidalia_types::TokenBucket;

/// Interval at which full buckets are dropped.
const CLEANUP_INTERVAL_MS: u64 = 1_000;

/// A token bucket for each key. Only keys that have recently taken tokens use memory.
#[derive(Clone, Debug)]
pub struct RateLimiter<K> {
    full_bucket: TokenBucket,
    buckets: BTreeMap<K, TokenBucket>,
    next_cleanup_ms: u64,
}

impl<K: Ord> RateLimiter<K> {
    /// Returns a limiter that gives each key `tokens_per_second`, and at most `burst` at once.
    pub fn new(tokens_per_second: u64, burst: u64) -> Self {
        Self {
            full_bucket: TokenBucket::new(tokens_per_second, burst),
            buckets: BTreeMap::new(),
            next_cleanup_ms: 0,
        }
    }

    fn get_bucket(&mut self, now_ms: u64, key: K) -> &mut TokenBucket {
        if now_ms >= self.next_cleanup_ms {
            self.next_cleanup_ms = now_ms + CLEANUP_INTERVAL_MS;
            self.buckets.retain(|_, bucket| !bucket.is_full(now_ms));
        }
        (self.buckets.entry(key)).or_insert_with(|| self.full_bucket.clone())
    }

    /// Takes `tokens` from `key` if its balance is positive. The balance may become negative.
    pub fn try_take(&mut self, now_ms: u64, key: K, tokens: usize) -> bool {
        self.get_bucket(now_ms, key).try_take(now_ms, tokens)
    }

    /// Refills the bucket of `key`.
    pub(crate) fn reset_bucket(&mut self, key: &K) {
        self.buckets.remove(key);
    }

    /// Takes `tokens` from `key` whatever its balance, for a cost that is known only afterwards.
    pub fn charge_tokens(&mut self, now_ms: u64, key: K, tokens: usize) {
        let bucket = self.get_bucket(now_ms, key);
        if !bucket.try_take(now_ms, tokens) {
            bucket.charge(tokens);
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    #[test]
    fn limit_flooding_key_without_refusing_key_within_its_rate() {
        for seed in 0..50 {
            let mut rng = ChaCha8Rng::seed_from_u64(seed);
            let (mut limiter, mut taken) = (RateLimiter::new(1_000, 500), 0);
            for now_ms in (0..10_000).step_by(10) {
                for _ in 0..5 {
                    let tokens = rng.random_range(10..=200);
                    taken += tokens * usize::from(limiter.try_take(now_ms, "flooding", tokens));
                }
                assert!(limiter.try_take(now_ms, "steady", 10), "seed {seed}");
            }
            assert!((10_400..=10_700).contains(&taken), "seed {seed}: {taken}");
        }
    }

    #[test]
    fn drop_idle_keys_and_keep_debts() {
        let mut limiter = RateLimiter::new(1_000, 500);
        (1..1_000).for_each(|key| limiter.charge_tokens(0, key, 100));
        limiter.charge_tokens(0, 0, 5_000);
        assert!(!limiter.try_take(4_000, 0, 1));
        assert_eq!(limiter.buckets.len(), 1);
    }
}
