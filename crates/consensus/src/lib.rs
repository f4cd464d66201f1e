//! Lanes and ordering for one epoch, without I/O.
//!
//! Every operator broadcasts batches of requests on its own lane. A stable leader orders their
//! digests with chained two-phase HotStuff (Malkhi and Nayak, "HotStuff-2", eprint 2023/397).
//! Only [`safety`] decides what may be signed; every other module serves liveness.
//! `docs/protocol/consensus.md` specifies the protocol.
#![warn(
    clippy::disallowed_types,
    clippy::disallowed_methods,
    clippy::float_arithmetic,
    clippy::unwrap_used
)]

mod abbreviation;
mod backoff;
mod bounded_list;
mod certificate;
mod chain;
mod checkpoint_pacer;
mod context;
mod deadline_budget;
mod engine;
mod execution_delay;
mod handover_votes;
mod lanes;
mod latency;
mod leader;
mod leader_monitor;
mod limits;
mod message;
mod omission;
mod ordering;
mod pacemaker;
mod peers;
mod probe;
mod progress;
mod proposal;
mod relays;
pub mod safety;
mod timing;
mod unreported_limit;
mod voter;
mod work_delay;

pub use certificate::verify_certificate;
pub use chain::{CommittedBlock, VotedBlock};
pub use context::{Action, LocalOperator};
pub use engine::{Consensus, ConsensusStatus, EpochStart, LaneClosure};
pub use lanes::{LaneOutcome, VerifiedBatches, sign_batch};
pub use limits::{ChainLimits, MAX_UNEXECUTED_BLOCKS, compute_batch_limit, compute_request_weight};
pub use message::*;
pub use progress::Progress;
pub use proposal::{Abbreviation, Opening, Proposal};
