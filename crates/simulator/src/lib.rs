//! Seeded simulation, Byzantine behaviors and promise checkers for the Vidalia cores.
//!
//! [`run_scenario`] drives production replicas, their disks, the network and clients from one event
//! queue, so equal scenarios give equal traces. `docs/simulator.md` describes faults and checks.
#![warn(
    clippy::disallowed_types,
    clippy::disallowed_methods,
    clippy::float_arithmetic,
    clippy::unwrap_used
)]

mod byzantine;
mod checker;
mod cluster;
mod compound_faults;
mod cost;
mod fault;
mod fault_file;
mod generator;
mod hardware;
mod load_report;
mod load_test;
mod scenario;
mod schedule;
mod scheme;
mod stages;

pub use byzantine::{ByzantineCore, FaultReport, STEERING_WINDOW_MS, forge_stale_block_proof};
pub use checker::{Property, Violation};
pub use cluster::{
    CallCounts, Cluster, Delivery, Disks, Envelope, RunReport, SimulationError, get_delay_ms,
    run_load_test, run_scenario,
};
pub use compound_faults::draw_fault_file;
pub use fault::*;
pub use fault_file::FaultFileError;
pub use hardware::Hardware;
pub use load_report::*;
pub use load_test::*;
pub use scenario::*;
pub use schedule::{FIRST_MEMBERSHIP_SEED, run_schedule};
pub use stages::STAGE_NAMES;
