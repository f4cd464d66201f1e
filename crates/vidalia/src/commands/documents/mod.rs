//! Proof files: how they are fetched, stored, verified and printed.

pub mod files;
pub mod prove;
pub mod text;
pub mod verify;
