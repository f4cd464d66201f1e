//! The results of the backfill's jobs.

use std::ops::Range;

use vidalia_types::{Checkpoint, Height, OperatorId, Period};

use super::{
    ancestry::Mismatch, page::Page, selection::Selection, unwritten_records::UnwrittenRecords,
};
use crate::{Item, SignedState};

pub(crate) enum BackfillEvent {
    Blocks(BlockEvent),
    Checkpoints(CheckpointEvent),
}

pub(crate) enum BlockEvent {
    GapsListed {
        gaps: Vec<Range<Height>>,
        /// The gap to fill next.
        selected: Option<Box<Selection>>,
        /// The heights at which the log has the expected block, or none.
        compared_heights: Vec<Height>,
        /// Whether an unavailable archive has kept records from getting their frontiers.
        should_add_frontiers: bool,
    },
    /// The part of a gap below a proved record, or below this signed state; `None` without either.
    AnchorVerified(Option<Box<(Selection, Option<SignedState>)>>),
    /// The page that a peer sent for an item; `None` if it is invalid.
    Verified(OperatorId, Item, Option<Box<Page>>),
    /// The valid page for an item, or else an `ExpectedBlock`, differs from a stored block.
    Mismatch(Mismatch, Option<Item>),
    /// The disk has too little free space for these records.
    WriteDeferred(UnwrittenRecords),
    Written,
}

pub(crate) enum CheckpointEvent {
    Scanned {
        /// The period after the highest one that has a checkpoint or is in a gap.
        end: Period,
        /// The ranges without a checkpoint that the scan has passed.
        gaps: Vec<Range<Period>>,
        unscanned: Option<Range<Period>>,
    },
    Verified {
        /// By descending period.
        checkpoints: Vec<Checkpoint>,
        invalid_peers: Vec<OperatorId>,
    },
    Written,
}
