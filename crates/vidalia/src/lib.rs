//! The commands of the `vidalia` binary.

pub mod commands;
pub mod key_file;
