//! The commands of the `vidalia` binary.

pub mod commands;
