//! The commands of a warehouse (`docs/clerk.md`).

pub mod accounts;
mod cancellations;
pub mod export;
pub mod import;
pub mod issued_numbers;
mod issuer;
pub mod totals;
