//! Exhaustive search of the consensus safety rules at four operators, one of them Byzantine.
//!
//! The Byzantine operator leads every view, signs everything and controls the network, so it has
//! no state: a quorum is any two honest operators. Complaints are non-binding, so an operator may
//! enter a later view at any time. `docs/simulator.md` lists the bounds and the invariants.

mod restart;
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
}
