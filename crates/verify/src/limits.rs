//! The bounds within which a checkpoint or a block is current.

/// Longest time since the end of its period for which a checkpoint is current.
pub const MAX_CHECKPOINT_AGE_MS: u64 = 30_000;

/// Longest time by which the end of a current checkpoint's period may be ahead of the local clock.
pub const MAX_CLOCK_SKEW_MS: u64 = 2_000;

/// Greatest age of the block of a block proof without a nonce.
pub const MAX_BLOCK_AGE_MS: u64 = 2_000;
