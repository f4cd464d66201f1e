//! What the backfill remembers about each gap among the blocks.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use vidalia_types::{Height, OperatorId};

use super::{
    requirement::{Requirement, is_claim},
    survey::{Context, Survey},
};

pub(super) struct Gap {
    pub(super) requirement: Requirement,
    /// The earliest time of the next turn, or 0 before the first.
    pub(super) next_turn_ms: u64,
    /// The members whose last answer lacks the block before `requirement.stored_end`.
    pub(super) deniers: BTreeSet<OperatorId>,
    /// Whether a former operator has sent a page since the last turn without any page.
    pub(super) has_former_provider: bool,
    /// The number of surveys for an anchor in this gap.
    pub(super) anchor_survey_count: usize,
}

impl Gap {
    pub(super) fn is_denied_by_all(&self, context: &Context) -> bool {
        !self.has_former_provider
            && (context.committee.members.iter()).all(|member| self.deniers.contains(&member.id))
    }

    /// Takes the claims in `holders`, which were asked for the block before `end`.
    pub(super) fn record_denials(&mut self, holders: &Survey<Height>, end: Height) {
        for (member, starts) in holders.responses.iterate_values() {
            if is_claim(starts, end) {
                self.deniers.remove(&member);
            } else {
                self.deniers.insert(member);
            }
        }
    }
}

/// Returns the `listed` gaps by lowest height, with what is `known` about them.
pub(super) fn update_gaps(
    mut known: BTreeMap<Height, Gap>,
    mut listed: Vec<Range<Height>>,
) -> BTreeMap<Height, Gap> {
    listed.sort_by_key(|gap| std::cmp::Reverse(gap.start));
    let update_gap = |Range { start, end }| {
        // What a quorum lacked holds for each part of a gap, but not for one that has grown.
        let contains_end = |gap: &Gap| end <= gap.requirement.stored_end;
        let enclosing = known
            .range(..=start)
            .next_back()
            .filter(|(_, gap)| contains_end(gap));
        let requirement =
            enclosing.map_or(Requirement::new(end), |(_, gap)| gap.requirement.clone());
        let mut gap = known.remove(&start).filter(contains_end).unwrap_or(Gap {
            requirement,
            next_turn_ms: 0,
            deniers: BTreeSet::new(),
            has_former_provider: false,
            anchor_survey_count: 0,
        });
        if std::mem::replace(&mut gap.requirement.stored_end, end) != end {
            gap.deniers.clear();
        }
        (start, gap)
    };
    listed.into_iter().map(update_gap).collect()
}
