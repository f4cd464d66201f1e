//! Keeps the secrets of a process out of core dumps, which would outlast their erasure.

use std::io;

use rustix::process::{Resource, Rlimit, setrlimit};

/// Call this before the process reads or generates a secret.
pub fn disable_core_dumps() -> io::Result<()> {
    // Linux ignores `Resource::Core` when `core_pattern` pipes dumps to a handler.
    #[cfg(target_os = "linux")]
    rustix::process::set_dumpable_behavior(rustix::process::DumpableBehavior::NotDumpable)?;
    let limit = Rlimit {
        current: Some(0),
        maximum: Some(0),
    };
    Ok(setrlimit(Resource::Core, limit)?)
}
