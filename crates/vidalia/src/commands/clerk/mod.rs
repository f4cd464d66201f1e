//! The commands of a warehouse (`docs/clerk.md`).

pub mod accounts;
pub mod export;
pub mod import;
pub mod totals;
