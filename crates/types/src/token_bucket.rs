//! Rate limiting.

/// A token bucket that may go into debt, so that one item larger than the burst can pass.
#[derive(Clone, Debug)]
pub struct TokenBucket {
    tokens_per_second: i64,
    max_millitokens: i64,
    millitokens: i64,
    updated_ms: u64,
}

impl TokenBucket {
    /// Returns a full bucket that holds at most `burst` tokens.
    pub fn new(tokens_per_second: u64, burst: u64) -> Self {
        let max_millitokens = i64::try_from(burst)
            .unwrap_or(i64::MAX)
            .saturating_mul(1_000);
        Self {
            tokens_per_second: i64::try_from(tokens_per_second).unwrap_or(i64::MAX),
            max_millitokens,
            millitokens: max_millitokens,
            updated_ms: 0,
        }
    }

    fn compute_millitokens(&self, now_ms: u64) -> i64 {
        let elapsed_ms = now_ms.saturating_sub(self.updated_ms) as i64;
        let refill = elapsed_ms.saturating_mul(self.tokens_per_second);
        (self.millitokens.saturating_add(refill)).min(self.max_millitokens)
    }

    pub fn is_full(&self, now_ms: u64) -> bool {
        self.compute_millitokens(now_ms) == self.max_millitokens
    }

    /// Returns whether the balance at `now_ms` is lower than `try_take` of one token can leave it.
    pub fn has_debt(&self, now_ms: u64) -> bool {
        self.compute_millitokens(now_ms) <= -1_000
    }

    /// Returns the whole tokens that the last `try_take` or `charge` has left.
    pub fn get_balance(&self) -> usize {
        usize::try_from(self.millitokens / 1_000).unwrap_or(0)
    }

    /// Takes `tokens` if the balance at `now_ms` is positive.
    pub fn try_take(&mut self, now_ms: u64, tokens: usize) -> bool {
        (self.millitokens, self.updated_ms) = (self.compute_millitokens(now_ms), now_ms);
        let is_available = self.millitokens > 0;
        if is_available {
            self.charge(tokens);
        }
        is_available
    }

    /// Takes `tokens` whatever the balance, for a cost that is known only afterwards.
    pub fn charge(&mut self, tokens: usize) {
        self.millitokens -= tokens as i64 * 1_000;
    }
}
