//! What both binaries share: exit statuses, output, logging, probes and the founding steps.

pub mod arguments;
pub mod failure;
pub mod founding;
pub mod logging;
pub mod output;
pub mod probe;
pub mod secrets;

/// Shared by both binaries. The C library returns the scratch memory of each batch verification
/// to the kernel, and pays page faults for the next one (`journal/measurements/one-machine.md`).
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;
