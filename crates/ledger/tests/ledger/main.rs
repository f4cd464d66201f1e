//! Tests of the ledger through its public interface.

mod blocks;
mod counts;
mod deal_fuzz;
mod deal_workload;
mod deals;
mod delegates;
mod extensions;
mod fuzz;
mod genesis;
mod harness;
mod model;
mod model_deals;
mod model_registrar;
mod operations;
mod proofs;
mod queries;
mod redo;
mod registrar;
mod registrar_workload;
mod retired;
mod snapshots;
mod splits;
mod sync;
mod versions;
mod window;
mod workload;
