//! Tests of the `vidalia` binary, in which every operator is a process.

mod administration;
mod admission;
mod archive;
mod bad_input;
mod consortium;
mod device;
mod devnet;
mod erasure;
mod faulty_operator;
mod formats;
mod founding;
mod harness;
mod http_api;
mod import;
mod keys;
mod main_job;
mod parameters;
mod process;
mod proofs;
mod read_budget;
mod rebuild;
mod recovery;
mod runbook;
mod serving_state;
mod spreadsheets;
mod trader;
