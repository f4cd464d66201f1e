//! Policies toward peers of which `f` may be Byzantine: whom to ask for data, whom to ignore, and
//! how much work each may cause. All are sans-I/O; time is a parameter.
#![warn(
    clippy::disallowed_types,
    clippy::disallowed_methods,
    clippy::float_arithmetic,
    clippy::unwrap_used
)]

mod fetcher;
mod rate_limiter;
mod retry_budget;
mod score;
mod send_queue;
mod shared_rate;
mod uplink;
mod window;

pub use fetcher::{FetchLimits, Fetcher, Verdict};
pub use rate_limiter::RateLimiter;
pub use score::{MIN_BAN_MS, PeerScore};
pub use send_queue::{FRAME_LIFETIME, Frame, RECEIVE_TIMEOUT, SendQueue};
pub use shared_rate::SharedRateLimiter;
pub use uplink::{UplinkController, UplinkLimits};
