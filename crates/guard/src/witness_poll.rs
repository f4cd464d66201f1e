//! The state of the rules in `witness`.

use vidalia_types::{Round, Tally};

use crate::SignedBlock;

/// The answers of one committee.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct WitnessPoll {
    /// For each member that has answered, the signed block of its last confirmation.
    pub answers: Tally<Option<SignedBlock>>,
    /// The monotonic time at which `f + 1` members had answered.
    pub threshold_ms: Option<u64>,
    /// No forgotten vote of a later round is part of a certificate. Set once the operator may vote.
    pub fence: Option<Round>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) enum Confirmation {
    #[default]
    Confirmed,
    /// Without a poll until consensus has started.
    Unconfirmed(Option<WitnessPoll>),
}

impl WitnessPoll {
    /// Returns whether `f + 1` members have confirmed with a signed block that satisfies `is_match`.
    pub fn has_confirmers(&self, is_match: impl Fn(&SignedBlock) -> bool) -> bool {
        let count = (self.answers).count_matching(|block| block.as_ref().is_some_and(&is_match));
        count.has_honest_member()
    }
}
