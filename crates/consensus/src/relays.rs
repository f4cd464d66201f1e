//! The blocks that members relay to each other, beside the leader.

use std::sync::Arc;

use vidalia_types::{Block, BlockHash};

pub(crate) struct Relays {
    /// Until when each member gets the proposals that this operator receives.
    pub expiries_ms: Vec<u64>,
    pub next_renewal_ms: u64,
    /// The block of the highest round that each member has relayed.
    pub blocks: Vec<Option<(BlockHash, Arc<Block>)>>,
}

impl Relays {
    pub fn new(member_count: usize) -> Self {
        Self {
            expiries_ms: vec![0; member_count],
            next_renewal_ms: 0,
            blocks: vec![None; member_count],
        }
    }
}
