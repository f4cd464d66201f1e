//! The limits of catch-up.

/// Page sizes, on which all operators agree, and the bound on fetched batches.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CatchUpLimits {
    /// A page ends at the first commit certificate from this many blocks on.
    pub min_page_blocks: u64,
    /// Most blocks of a page. They fit the lane channel even if each has `MAX_BLOCK_BATCHES`.
    pub max_page_blocks: u64,
    /// Batches are fetched only for this many blocks above the executed height.
    pub fetch_window_blocks: u64,
}

impl Default for CatchUpLimits {
    fn default() -> Self {
        Self {
            min_page_blocks: 48,
            max_page_blocks: 200,
            fetch_window_blocks: 32,
        }
    }
}
