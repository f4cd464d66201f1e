//! The queries and bulk transfers of a holder (`docs/trader.md`).

pub mod history;
pub mod holdings;
pub mod transfer_file;
