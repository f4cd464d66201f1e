//! Faults of processes, disks and membership, and the local cluster of `run`.

pub mod disk;
pub mod injector;
pub mod replacement;
pub mod run;
mod statistics;
mod throttle;
mod timeline;
