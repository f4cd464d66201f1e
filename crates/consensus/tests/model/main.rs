//! Exhaustive search of the consensus safety rules at four operators, one of them Byzantine.
//!
//! The Byzantine operator leads every view, signs everything and controls the network, so it has
//! no state: a quorum is any two honest operators. Complaints are non-binding, so an operator may
//! enter a later view at any time.
//! `journal/measurements/model-check.md` has the bounds and invariants.

mod cancellation;
mod restart;
mod restore;
mod safety;
mod search;
mod state;
mod steps;

pub use search::{Counterexample, search_states};
pub use state::Violation;

/// The bounds of a search.
#[derive(Clone, Debug)]
pub struct Model {
    pub epoch_count: u8,
    pub view_count: u8,
    /// Openings use the indices from this one to the protocol's last opening index.
    pub first_index: u8,
    pub last_index: u8,
    /// Most blocks that have a vote and no certificate.
    pub max_uncertified_blocks: usize,
    /// Most power losses between a decision, its write and its message.
    pub restart_count: u8,
    /// Most lost disks. One operator at a time has an incomplete vote log.
    pub wipe_count: u8,
    /// Whether an operator with an empty disk replaces operator 0 in epoch 1. Only it loses its disk.
    pub has_newcomer: bool,
    pub mutation: Option<Mutation>,
}

/// A deliberate error in the rules, which the search must refute.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mutation {
    /// A quorum is two operators of four.
    SmallerQuorum,
    /// Voters ignore their lock.
    NoLock,
    /// A certificate commits its parent whatever their rounds.
    NonConsecutiveCommit,
    /// A message leaves before its state is durable.
    SendBeforeWrite,
    /// An operator with an empty disk votes at once.
    NoFence,
    /// The fence is the round of the highest reported certificate, not two rounds later.
    ShortFence,
    /// An operator votes above its fence without waiting for a commit there.
    NoAbstention,
    /// An opening needs no quorum of `NewView` messages.
    NoNewViewCertificate,
    /// Descendants of a final block are executed.
    DescendantsExecuted,
    /// An epoch switch ends abstention.
    SwitchEndsAbstention,
    /// A newcomer passes its fence with the final block, whatever its round.
    FinalBlockPassesFence,
    /// A newcomer takes its fence from `f + 1` replies.
    FenceFromMinority,
    /// The fence of a newcomer outlasts its process, and not only a rebuild of its state.
    FenceOutlastsProcess,
}
