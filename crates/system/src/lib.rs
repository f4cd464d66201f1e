//! What an operator and a client both need from the operating system: text files, their atomic
//! replacement, and the signals that stop a process.

pub mod files;
pub mod output_file;
pub mod secret_variables;
pub mod shutdown;
