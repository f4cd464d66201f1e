//! The restart of a halted registry by an endorsed document (`docs/protocol/restart.md`).

mod draft;
mod endorsement;
mod error;
mod files;
mod local_chain;
mod record;
mod stopped_operator;

pub use draft::draft_restart;
pub use error::RestartError;
pub use files::{
    BlockSummary, Endorsement, OperatorReport, RestartFile, TimeReset, UNKNOWN_HEIGHT,
};
pub use record::read_restart_record;
pub(crate) use record::write_restart_record;
pub use stopped_operator::StoppedOperator;
