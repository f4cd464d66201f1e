//! Faults of processes, disks and membership, and the local cluster of `run`.

mod disk;
pub mod injector;
mod replacement;
pub mod run;
mod statistics;
mod throttle;
mod timeline;
