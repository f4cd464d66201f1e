//! Protocol limits. Changing one changes the format version.

/// Version of the request, state, proof and genesis formats.
pub const FORMAT_VERSION: u8 = 1;
/// Length of a checkpoint period.
pub const PERIOD_MS: u64 = 2_000;
/// Time from the end of a period by which it is signed: 5 s from its start.
pub const MAX_CHECKPOINT_LAG_MS: u64 = 5_000 - PERIOD_MS;
/// Largest difference between two correct clocks. A vote waits until the block's timestamp is at
/// most this far ahead of the voter's clock.
pub const MAX_CLOCK_OFFSET_MS: u64 = 250;
/// A certified block's timestamp is at most this far ahead of any correct clock.
pub const MAX_CLOCK_LEAD_MS: u64 = 2 * MAX_CLOCK_OFFSET_MS;
/// Largest committee; a signer bitmap is a `u128`.
pub const MAX_OPERATORS: usize = 128;
/// Largest encoded request, sized for a dealing to `MAX_OPERATORS` recipients.
pub const MAX_REQUEST_BYTES: usize = 192 * 1024;
/// Most operations in one request.
pub const MAX_OPERATIONS: usize = 255;
/// Most receipts that one split creates.
pub const MAX_SPLIT_PARTS: usize = 64;
/// Longest terms text.
pub const MAX_TERMS_BYTES: usize = 4_096;
/// Largest receipt quantity, so that every JSON parser reads it exactly.
pub const MAX_QUANTITY: u64 = (1 << 53) - 1;
/// Longest time between a block's timestamp and the expiry of a request that it executes.
pub const MAX_EXPIRY_MS: u64 = 60_000;
/// Largest batch payload.
pub const MAX_BATCH_BYTES: usize = 256 * 1024;
/// Most batches in one block.
pub const MAX_BLOCK_BATCHES: usize = 512;
/// Largest total payload of one block.
pub const MAX_BLOCK_BYTES: usize = 12 * 1024 * 1024;
/// Largest peer message.
pub const MAX_MESSAGE_BYTES: usize = 16 * 1024 * 1024;
/// Number of most recent checkpoints against which an operator serves proofs.
pub const PROOF_PERIOD_COUNT: u64 = 32;
/// Number of most recent periods that are still signed after an outage.
pub const MAX_BACKLOG_PERIODS: u64 = 150;
/// Most sites in a registry.
pub const MAX_SITES: usize = 4_096;
/// Longest site name.
pub const MAX_SITE_NAME_BYTES: usize = 256;
/// Most pairs of commodity and unit that are outstanding at one site.
pub const MAX_SITE_TOTALS: usize = 256;
