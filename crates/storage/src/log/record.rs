//! What callers append to the log, and what they get back after a restart.

use std::{collections::BTreeMap, ops::Range, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use vidalia_types::{
    Block, Checkpoint, ExecutionRecord, Height, ParsedBatch, Period, QuorumCertificate,
    SafetyState, SealedPeriods,
};

/// Number of `Sealed` records, and of checkpoints, that recovery returns.
const RECENT_RECORD_COUNT: usize = 256;

/// Most uncommitted batches of the operator's own lane that the log keeps.
pub const MAX_OWN_BATCHES: usize = 64;

/// One record of the log. A crash keeps a prefix of the unsynced records.
#[derive(Clone, Debug)]
pub enum Record {
    /// Replaces the previous safety state. Append it after the block of its vote.
    Safety(SafetyState),
    /// Batches that a later block will probably name, so that its vote has little left to write.
    /// If `is_own`, the last `MAX_OWN_BATCHES` that have not committed are kept and recovered.
    Batches {
        batches: Vec<Arc<ParsedBatch>>,
        is_own: bool,
    },
    /// A block with the batches that it names. It is kept until its height is committed.
    Voted {
        block: Arc<Block>,
        batches: Vec<Arc<ParsedBatch>>,
    },
    /// Ignored unless its height is above the last committed one. Heights may jump.
    Committed {
        block: Arc<Block>,
        batches: Vec<Arc<ParsedBatch>>,
        certificate: Option<QuorumCertificate>,
    },
    /// Replaces a different record of the same height.
    Executed(ExecutionRecord),
    Sealed(SealedPeriods),
    Checkpoint(Checkpoint),
    /// The execution records of these heights came from a diverged state. They read as absent
    /// and count as a gap until `LogMaintenance::add_history` supplies them, or `Executed` records
    /// replace them in ascending order.
    Diverged(Range<Height>),
}

/// A block and its batches in block order.
pub(super) type BlockWithBatches = (Arc<Block>, Vec<Arc<ParsedBatch>>);

/// The state of the log when it was opened. All of it is durable.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Recovered {
    pub safety: Option<SafetyState>,
    /// Blocks above `last_height`, in the order of their records.
    pub voted: Vec<BlockWithBatches>,
    /// The own batches that no committed block names, in the order of their records.
    pub own_batches: Vec<Arc<ParsedBatch>>,
    /// The last committed height, or 0.
    pub last_height: Height,
    /// The most recent records, oldest first.
    pub sealed: Vec<SealedPeriods>,
    /// The most recent checkpoints, by ascending period.
    pub checkpoints: Vec<Checkpoint>,
    /// Synced records were lost. If the last vote or its block may be among them, the log has
    /// durably set `is_vote_log_incomplete` in `safety`.
    pub is_damaged: bool,
}

/// The effect of all earlier records, with which each segment starts.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(super) struct Summary {
    pub(super) last_height: Height,
    pub(super) last_executed_height: Height,
    pub(super) safety: Option<SafetyState>,
    pub(super) sealed: Vec<SealedPeriods>,
    pub(super) checkpoints: BTreeMap<Period, Checkpoint>,
    pub(super) diverged: Vec<Range<Height>>,
}

impl Summary {
    pub(super) fn add_execution(&mut self, record: &ExecutionRecord) {
        let height = record.digest.record.height;
        self.last_executed_height = self.last_executed_height.max(height);
        for heights in &mut self.diverged {
            if heights.start == height {
                heights.start = height.get_next().min(heights.end);
            }
        }
    }

    /// Adds `sealed` and returns true, unless it is already present.
    pub(super) fn add_sealed(&mut self, sealed: SealedPeriods) -> bool {
        let is_new = !self.sealed.contains(&sealed);
        if is_new {
            // After a reset of block time, the checkpoints ahead of it would evict every new one.
            if (self.sealed.last())
                .is_some_and(|last| last.height < sealed.height && last.last > sealed.last)
            {
                self.checkpoints.retain(|period, _| *period <= sealed.last);
            }
            self.sealed.push(sealed);
            if self.sealed.len() > RECENT_RECORD_COUNT {
                self.sealed.remove(0);
            }
        }
        is_new
    }

    /// Adds `checkpoint` and returns true, unless it is already present.
    pub(super) fn add_checkpoint(&mut self, checkpoint: Checkpoint) -> bool {
        let is_new = self.checkpoints.insert(checkpoint.period, checkpoint) != Some(checkpoint);
        if self.checkpoints.len() > RECENT_RECORD_COUNT {
            self.checkpoints.pop_first();
        }
        is_new
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keep_new_checkpoints_after_a_reset_of_block_time() {
        let (mut summary, (root, signature)) = (Summary::default(), Default::default());
        for (period, height) in (1_000..1_300)
            .chain(10..12)
            .map(Period)
            .zip((1..).map(Height))
        {
            summary.add_sealed(SealedPeriods {
                first: period,
                last: period,
                height,
                root,
            });
            summary.add_checkpoint(Checkpoint {
                period,
                root,
                signature,
            });
        }
        assert_eq!(
            Vec::from_iter(summary.checkpoints.into_keys()),
            [10, 11].map(Period)
        );
    }
}
