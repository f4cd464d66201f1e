//! Failover between operators, as specified in `docs/protocol/clients.md`.
//!
//! [`Pool`] and [`Attempts`] are the policy. They have no I/O and no clock: every time is a
//! monotonic one in milliseconds. The JavaScript and Python packages replay its test vectors.

pub(crate) mod driver;
mod policy;
mod pool;

pub use policy::{Attempts, CallResult, Plan, WRITE_WAIT_MS};
pub(crate) use pool::retain_if_any;
pub use pool::{Pool, Traffic};
