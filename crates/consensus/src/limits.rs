//! The limits of the uncommitted chain.

/// How far consensus follows a commit by itself, before it relies on catch-up.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ChainLimits {
    /// Distance to a known commit beyond which an operator stops voting.
    pub max_uncommitted_blocks: u64,
    /// Most blocks kept without a vote while a distant commit is known. Beyond it each new highest
    /// block replaces the lowest, which is fetched again later.
    pub max_unvoted_blocks: usize,
}

impl Default for ChainLimits {
    fn default() -> Self {
        Self {
            max_uncommitted_blocks: 32,
            max_unvoted_blocks: 128,
        }
    }
}
