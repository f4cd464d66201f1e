//! The properties that a run must keep.

use std::fmt::Debug;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Property {
    /// An acknowledged request is never lost or reordered, and has one outcome.
    Promise1,
    /// Honest operators report the same root for the same height.
    Promise2,
    /// The group signs one root per period.
    Promise3,
    /// Checkpoints verify under the original key, and they and their proofs match committed state.
    Promise4,
    /// With at most `f` faulty operators and a healthy network, each period is signed in time.
    Promise5,
    /// No honest operator sends conflicting votes or shares.
    Consistency,
    /// A vote or share is durable before it is sent.
    Durability,
    /// After the faults, every request is answered and every operator signs again.
    Recovery,
    /// A live proof includes every write that was acknowledged before its fetch.
    Freshness,
    /// No process ends by itself, rebuilds without cause or exceeds a limit.
    Operation,
}

/// A broken property.
#[derive(Clone, Debug, thiserror::Error)]
#[error("{property:?} is broken: {detail}")]
pub struct Violation {
    pub property: Property,
    pub detail: String,
}

impl Property {
    pub(crate) fn build_violation(self, detail: String) -> Violation {
        Violation {
            property: self,
            detail,
        }
    }

    /// Fails unless `actual` is `expected`; `describe` names the value.
    pub(crate) fn require_equal<T: PartialEq + Debug>(
        self,
        expected: T,
        actual: T,
        describe: impl FnOnce() -> String,
    ) -> Result<(), Violation> {
        if expected == actual {
            return Ok(());
        }
        Err(self.build_violation(format!(
            "{} is {actual:?}, expected {expected:?}",
            describe()
        )))
    }
}
