//! Fills the gaps of the local history: blocks with their execution records, and checkpoints.

mod ancestry;
mod anchor_survey;
mod blocks;
mod blocks_tree;
mod checkpoint_survey;
mod checkpoints;
mod event;
mod former_sources;
mod gap;
mod lost_checkpoints;
mod pacing;
mod page;
mod requirement;
mod selection;
mod source;
mod survey;
mod unwritten_records;

pub(crate) use ancestry::ExpectedBlock;
pub(crate) use blocks::BlockBackfill;
pub(crate) use checkpoints::CheckpointBackfill;
pub(crate) use event::BackfillEvent;
pub(crate) use former_sources::FormerSources;
pub(crate) use lost_checkpoints::may_be_lost;
pub(crate) use source::{
    decode_list, read_checkpoints, read_execution_hashes, read_history_end, read_history_start,
    read_page, read_retained_heights, read_retained_periods,
};
pub(crate) use survey::{Context, Survey};
