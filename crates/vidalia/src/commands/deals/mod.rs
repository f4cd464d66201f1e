//! `deal`, `delegate` and `consent`.

pub mod deal;
pub mod delegate;
mod duration;
mod text;
