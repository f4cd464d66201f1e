//! The signed states at which the chain has halted. They outlast pruning and rebuilds.
//!
//! A quorum that restores machine snapshots continues from an old block, and signs that block's state
//! for the periods up to the restore. That checkpoint contradicts each of the lost blocks, so it shows
//! the fork to their holders when no block of that time is left.

use borsh::{BorshDeserialize, BorshSerialize};
use vidalia_crypto::{SignatureScheme, VerifyingKey};
use vidalia_types::{
    BlsPublicKey, CHECKPOINT_DST, Checkpoint, Exclusions, Height, Period, Queue, StateSummary,
    build_checkpoint_message,
};

use crate::value_file::StoredValue;

/// Most halts that are kept; the shortest one is dropped first.
const MAX_HALT_COUNT: usize = 256;

/// A `state` that was still the latest one at the end of the later period of `checkpoint`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct HaltProof {
    pub checkpoint: Checkpoint,
    pub state: StateSummary,
}

/// The exchange that precedes each request of a running operator for snapshots. From peer version 3.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum HaltMessage {
    /// Asks for the last halt below this height.
    Request(Height),
    Proof(Box<HaltProof>),
}

impl HaltProof {
    /// Returns the number of periods without a block.
    fn count_periods(&self) -> u64 {
        let block_period = Period::from_timestamp(self.state.timestamp_ms);
        self.checkpoint.period.0.saturating_sub(block_period.0)
    }

    /// Returns whether the chain of `local`, which has `exclusions`, had a higher block by then.
    pub(crate) fn contradicts_state(&self, local: &StateSummary, exclusions: &Exclusions) -> bool {
        self.state.registry_id == local.registry_id
            && self.state.height < local.height
            && self.checkpoint.period >= Period::from_timestamp(local.timestamp_ms)
            && !exclusions.contains_period(self.checkpoint.period)
            && !exclusions.has_exclusion_above(self.state.height)
    }

    pub(crate) fn verify_signature(
        &self,
        scheme: &dyn SignatureScheme,
        group_key: &BlsPublicKey,
    ) -> bool {
        let Checkpoint {
            period,
            root,
            signature,
        } = &self.checkpoint;
        let message = build_checkpoint_message(*period, root);
        *root == self.state.compute_root()
            && VerifyingKey::parse(group_key)
                .is_ok_and(|key| scheme.verify(&[&key], CHECKPOINT_DST, &message, signature))
    }
}

/// The proof with the latest period for each height.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct HaltProofs(Vec<HaltProof>);

impl StoredValue for HaltProofs {
    const FILE_NAME: &'static str = "halts.public";
    const FORMAT_VERSION: u32 = 1;
    const QUEUE: Queue = Queue::Secrets;
}

impl HaltProofs {
    /// Returns whether `proof` shows a period without a block that no stored proof reaches.
    pub fn lacks_proof(&self, proof: &HaltProof) -> bool {
        let stored = (self.0.iter()).find(|stored| stored.state.height == proof.state.height);
        proof.count_periods() > 0
            && stored.is_none_or(|stored| stored.checkpoint.period < proof.checkpoint.period)
    }

    pub fn insert_proof(&mut self, proof: HaltProof) {
        (self.0).retain(|stored| stored.state.height != proof.state.height);
        self.0.insert(0, proof);
        (self.0).sort_by_key(|proof| std::cmp::Reverse(proof.count_periods()));
        self.0.truncate(MAX_HALT_COUNT);
    }

    /// Drops the proofs of excluded periods, so that none shows a jump that a reset has undone.
    pub fn remove_excluded_proofs(&mut self, exclusions: &Exclusions) {
        (self.0).retain(|proof| !exclusions.contains_period(proof.checkpoint.period));
    }

    /// Returns the last halt below `height` in which block time has jumped over `unix_ms`.
    pub fn find_time_jump(&self, height: Height, unix_ms: u64) -> Option<&HaltProof> {
        (self.0.iter())
            .filter(|proof| proof.state.height < height && proof.state.timestamp_ms <= unix_ms)
            .max_by_key(|proof| proof.state.height)
            .filter(|proof| unix_ms < proof.checkpoint.period.get_end_ms())
    }

    /// Returns the last halt below `height`, other than one of blocks that `exclusions` declare lost.
    pub fn find_proof(&self, height: Height, exclusions: &Exclusions) -> Option<&HaltProof> {
        (self.0.iter())
            .filter(|proof| proof.state.height < height)
            .filter(|proof| !exclusions.contains_period(proof.checkpoint.period))
            .max_by_key(|proof| proof.checkpoint.period)
    }
}

#[cfg(test)]
mod tests {
    use vidalia_storage::StorageResult;
    use vidalia_types::{BlsSignature, Exclusion, StateRoot, limits::PERIOD_MS};

    use super::*;

    /// Returns an unsigned proof for `period` of a block at `height` in `block_period`.
    fn build_proof(height: u64, block_period: u64, period: u64) -> HaltProof {
        let template = StateSummary::deserialize(&mut &[1; 512][..]).unwrap();
        HaltProof {
            checkpoint: Checkpoint {
                period: Period(period),
                root: StateRoot([2; 32]),
                signature: BlsSignature([3; 48]),
            },
            state: StateSummary {
                height: Height(height),
                timestamp_ms: block_period * PERIOD_MS,
                ..template
            },
        }
    }

    #[test]
    fn write_and_read_file_of_format_version_1() -> StorageResult<()> {
        let expected = include_bytes!("../../vidalia/tests/fixtures/halts.public");
        crate::value_file::check_format(HaltProofs(vec![build_proof(4, 5, 6)]), expected)
    }

    #[test]
    fn contradict_only_a_higher_block_up_to_the_signed_period() {
        let proof = build_proof(10, 5, 9);
        let has_conflict = |(height, period), exclusions: &[Exclusion]| {
            let local = build_proof(height, period, 0).state;
            proof.contradicts_state(&local, &Exclusions(exclusions.to_vec()))
        };
        let states = [(11, 5), (11, 9), (11, 10), (10, 5)];
        assert_eq!(
            states.map(|state| has_conflict(state, &[])),
            [true, true, false, false]
        );
        let reset = Exclusion {
            height: Height(10),
            timestamp_ms: 6 * PERIOD_MS,
            periods: Period(8)..Period(11),
        };
        assert!(!has_conflict((12, 6), &[reset]));
    }

    #[test]
    fn keep_the_longest_halts_and_find_the_last_below_a_height() {
        let (mut proofs, longest) = (HaltProofs::default(), build_proof(1, 0, 5));
        proofs.insert_proof(longest);
        assert!(!proofs.lacks_proof(&build_proof(1, 0, 4)));
        assert!(!proofs.lacks_proof(&build_proof(2, 6, 6)));
        for height in 2..1_000 {
            proofs.insert_proof(build_proof(height, 10 * height, 10 * height + 1));
        }
        assert_eq!(proofs.0.len(), MAX_HALT_COUNT);
        let find_height = |height| {
            let proof = proofs.find_proof(Height(height), &Exclusions::default());
            proof.map(|proof| proof.state.height.0)
        };
        assert_eq!([1, 5, 999].map(find_height), [None, Some(1), Some(998)]);
    }
}
