//! `deal`, `delegate`, `consent` and `registrar`.

pub mod deal;
pub mod delegate;
pub mod duration;
pub mod registrar;
mod text;
