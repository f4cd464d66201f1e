//! The restart document, the block that stands for it in the chain, and the periods that it
//! excludes (`docs/protocol/restart.md`).

use std::{fmt, io, ops::Range};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{
    Block, BlockHash, Epoch, Height, OperatorId, Period, QuorumCertificate, RegistryId, Round,
    SealedPeriods, View, VoteData, encode,
    limits::{MAX_BACKLOG_PERIODS, MAX_EXPIRY_MS, PERIOD_MS},
};

/// The bits of a view above these count the restarts of its epoch.
pub(crate) const VIEW_BITS: u32 = 48;

/// A consensus epoch: the part of `epoch` after its restart `number`, or before any if that is 0.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
)]
pub struct RestartId {
    pub epoch: Epoch,
    pub number: u16,
}

impl RestartId {
    pub fn from_epoch(epoch: Epoch) -> Self {
        Self { epoch, number: 0 }
    }

    /// Returns the id that no restart of `epoch` exceeds.
    pub fn from_epoch_end(epoch: Epoch) -> Self {
        let number = u16::MAX;
        Self { epoch, number }
    }

    pub fn from_view(epoch: Epoch, view: View) -> Self {
        let number = (view.0 >> VIEW_BITS) as u16;
        Self { epoch, number }
    }
}

impl fmt::Display for RestartId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "restart {} of epoch {}", self.number, self.epoch)
    }
}

/// What a quorum of administrators endorses so that a halted registry continues from a block.
#[derive(
    Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(deny_unknown_fields)]
pub struct RestartDocument {
    pub registry_id: RegistryId,
    pub epoch: Epoch,
    /// From 1 in each epoch. An operator endorses one document for each number.
    pub number: u16,
    pub base_height: Height,
    pub base_hash: BlockHash,
    /// The timestamp of the base block, or an earlier one to reset block time.
    pub timestamp_ms: u64,
    /// The height up to which signed blocks above the base are lost, or 0.
    pub lost_height: Height,
    /// Never signed again, because they were signed on lost blocks or ahead of time.
    pub excluded_periods: Range<Period>,
    /// `Block::activates` of the restart block. Documents of release 0.2.0 lack it.
    #[serde(default)]
    pub activates: bool,
    /// Whether the base is a final block that awaits its handover. The document then adds no block,
    /// and only lets the members sign that handover under `number`.
    #[serde(default)]
    pub is_base_final: bool,
}

impl RestartDocument {
    pub fn get_id(&self) -> RestartId {
        let (epoch, number) = (self.epoch, self.number);
        RestartId { epoch, number }
    }

    /// Returns the restart block. Nobody votes in a round with index 0, so only endorsements commit
    /// it. Its parent needs no votes, and their signature field holds the remaining fields.
    pub fn build_block(&self) -> Block {
        let mut parent = QuorumCertificate::default();
        (parent.data.height, parent.data.block_hash) = (self.base_height, self.base_hash);
        let fields = encode(&(&self.excluded_periods, self.lost_height));
        parent.votes.signature.0[..fields.len()].copy_from_slice(&fields);
        Block {
            epoch: self.epoch,
            round: Round {
                view: View(u64::from(self.number) << VIEW_BITS),
                index: 0,
            },
            height: self.base_height.get_next(),
            timestamp_ms: self.timestamp_ms,
            proposer: OperatorId(0),
            parent,
            is_final: self.is_base_final,
            activates: self.activates,
            batches: Vec::new(),
        }
    }

    /// Returns the hash of the restart block, which covers every field.
    pub fn compute_hash(&self) -> BlockHash {
        self.build_block().compute_hash(&self.registry_id)
    }

    /// Returns the vote of an endorsement. It commits the restart block, or else the final base.
    pub fn build_vote(&self) -> VoteData {
        let block = self.build_block();
        match self.is_base_final {
            true => {
                VoteData::from_last_block(block.round.get_next(), self.base_height, self.base_hash)
            }
            false => VoteData::from_last_block(block.round, block.height, self.compute_hash()),
        }
    }

    /// Returns the Unix time before which the restarted registry signs no period.
    pub fn get_resumption_ms(&self) -> u64 {
        let periods = &self.excluded_periods;
        match periods.contains(&Period::from_timestamp(self.timestamp_ms)) {
            true => periods.end.0.saturating_mul(PERIOD_MS),
            false => self.timestamp_ms,
        }
    }

    /// Returns whether the document declares the loss of a signed block at `height` in `period`,
    /// for an operator whose last committed block is in `committed_period`.
    pub fn covers_lost_block(
        &self,
        committed_period: Period,
        height: Height,
        period: Period,
    ) -> bool {
        (self.base_height.get_next()..=self.lost_height).contains(&height)
            && self.excluded_periods.contains(&committed_period)
            && self.excluded_periods.contains(&period)
    }
}

/// What the state keeps of a restart block that excludes periods.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Exclusion {
    pub height: Height,
    pub timestamp_ms: u64,
    pub periods: Range<Period>,
}

impl Round {
    /// Returns whether this is the round of a restart block.
    pub fn is_restart(self) -> bool {
        self.index == 0 && self.view.0 >> VIEW_BITS > 0
    }
}

impl Block {
    pub fn get_restart_id(&self) -> RestartId {
        RestartId::from_view(self.epoch, self.round.view)
    }

    /// Returns what this block excludes, if it is a restart block with excluded periods.
    pub fn find_exclusion(&self) -> Option<Exclusion> {
        let mut bytes = (self.round.is_restart()).then_some(&self.parent.votes.signature.0[..])?;
        let periods: Range<Period> = BorshDeserialize::deserialize(&mut bytes).ok()?;
        (!periods.is_empty()).then_some(Exclusion {
            height: self.height,
            timestamp_ms: self.timestamp_ms,
            periods,
        })
    }
}

/// The exclusions of all restarts, by ascending height.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Exclusions(pub Vec<Exclusion>);

/// The entries have no count and extend to the end of the input, so an empty list has no bytes.
impl BorshSerialize for Exclusions {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        self.0
            .iter()
            .try_for_each(|exclusion| exclusion.serialize(writer))
    }
}

impl BorshDeserialize for Exclusions {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (mut bytes, mut exclusions) = (Vec::new(), Vec::new());
        reader.read_to_end(&mut bytes)?;
        let mut remaining = bytes.as_slice();
        while !remaining.is_empty() {
            exclusions.push(Exclusion::deserialize(&mut remaining)?);
        }
        Ok(Self(exclusions))
    }
}

impl Exclusions {
    /// All periods before a restart block count too: lost blocks may have forked below its base.
    fn iterate_ranges(&self) -> impl Iterator<Item = Range<Period>> {
        (self.0.iter()).flat_map(|exclusion| {
            [
                Period(0)..Period::from_timestamp(exclusion.timestamp_ms),
                exclusion.periods.clone(),
            ]
        })
    }

    /// Returns whether `period` gets no more shares.
    pub fn contains_period(&self, period: Period) -> bool {
        self.iterate_ranges()
            .any(|periods| periods.contains(&period))
    }

    /// Returns whether a request with `expires_at_ms` may have executed in an excluded period.
    #[inline]
    pub fn contains_expiry(&self, expires_at_ms: u64) -> bool {
        self.0.iter().any(|Exclusion { periods, .. }| {
            periods.start.0 <= expires_at_ms / PERIOD_MS
                && expires_at_ms.saturating_sub(MAX_EXPIRY_MS) / PERIOD_MS < periods.end.0
        })
    }

    /// Returns whether a deal that is valid during `interval_ms` may have executed in lost blocks, or
    /// may have ended before a reset of block time.
    pub fn overlaps_interval(&self, interval_ms: Range<u64>) -> bool {
        self.0.iter().any(|exclusion| {
            interval_ms.start <= exclusion.timestamp_ms
                || (interval_ms.start / PERIOD_MS < exclusion.periods.end.0
                    && exclusion.periods.start.0 <= interval_ms.end / PERIOD_MS)
        })
    }

    /// Returns whether a signed state at `height` in `period` may be one of lost blocks.
    pub fn is_lost_state(&self, height: Height, period: Period) -> bool {
        (self.0.iter())
            .any(|exclusion| height >= exclusion.height && exclusion.periods.contains(&period))
    }

    /// Returns the last run of the periods of `sealed` that are not excluded. A state from before an
    /// exclusion has none: the idle periods that it has sealed may lie after a reset of block time.
    pub fn restrict_periods(&self, mut sealed: SealedPeriods) -> Option<SealedPeriods> {
        if self.has_exclusion_above(sealed.height) {
            return None;
        }
        // A reset excludes only this many periods before a jump, also if it ends in an exclusion.
        let min_first = Period(sealed.last.0.saturating_sub(MAX_BACKLOG_PERIODS - 1));
        while let Some(periods) = self
            .iterate_ranges()
            .find(|periods| periods.contains(&sealed.last))
        {
            sealed.last = Period(periods.start.0.checked_sub(1)?);
            sealed.first = sealed.first.max(min_first);
        }
        let ends = self.iterate_ranges().map(|periods| periods.end);
        sealed.first = (ends.filter(|end| *end <= sealed.last)).fold(sealed.first, Period::max);
        (sealed.first <= sealed.last).then_some(sealed)
    }

    /// Returns whether a restart with excluded periods follows the block at `height`. That block may
    /// be ahead of time, and the group may have signed a lost block of the same height.
    pub fn has_exclusion_above(&self, height: Height) -> bool {
        self.0.last().is_some_and(|last| height < last.height)
    }

    /// Limits `timestamp_ms`, of the block at `height`, to the time of each later restart. The
    /// results never decrease with the height, so a binary search may use them.
    pub fn clamp_timestamp(&self, height: Height, timestamp_ms: u64) -> u64 {
        let later = self.0.iter().filter(|exclusion| exclusion.height > height);
        later.fold(timestamp_ms, |min_ms, exclusion| {
            min_ms.min(exclusion.timestamp_ms)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_exclusions(ranges: &[(u64, u64)]) -> Exclusions {
        let documents = ranges.iter().map(|&(start, end)| RestartDocument {
            number: 1,
            excluded_periods: Period(start)..Period(end),
            ..RestartDocument::default()
        });
        Exclusions(Vec::from_iter(
            documents.filter_map(|document| document.build_block().find_exclusion()),
        ))
    }

    #[test]
    fn seal_last_run_of_periods_outside_all_exclusions() {
        let exclusions = build_exclusions(&[(20, 30), (10, 20), (40, 41)]);
        for (first, last, expected) in [
            (5, 9, Some((5, 9))),
            (5, 29, Some((5, 9))),
            (10, 29, None),
            (5, 30, Some((30, 30))),
            (5, 40, Some((30, 39))),
            (42, 50, Some((42, 50))),
        ] {
            let (first, last, (height, root)) =
                (Period(first), Period(last), (Height(1), Default::default()));
            let actual = exclusions.restrict_periods(SealedPeriods {
                first,
                last,
                height,
                root,
            });
            assert_eq!(
                actual.map(|sealed| (sealed.first.0, sealed.last.0)),
                expected
            );
        }
    }

    #[test]
    fn seal_no_period_with_a_state_from_before_an_exclusion() {
        let sealed = SealedPeriods {
            first: Period(5),
            last: Period(9),
            height: Height(0),
            root: Default::default(),
        };
        assert!(
            build_exclusions(&[(10, 20)])
                .restrict_periods(sealed)
                .is_none()
        );
    }

    #[test]
    fn exclude_each_expiry_that_a_block_of_an_excluded_period_accepts() {
        let exclusions = build_exclusions(&[(100, 102)]);
        let expiries_ms = [
            199_999,
            200_001,
            203_999 + MAX_EXPIRY_MS,
            204_000 + MAX_EXPIRY_MS,
        ];
        let actual = expiries_ms.map(|expiry_ms| exclusions.contains_expiry(expiry_ms));
        assert_eq!(actual, [false, true, true, false]);
    }
}
