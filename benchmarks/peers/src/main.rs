//! Compares Vidalia with published crates. `docs/performance.md` has the results.

mod consensus;
mod report;
mod shares;
mod signatures;
mod tree;

use clap::Parser;
use commonware_allocator::mimalloc::{Config, MiMalloc};

/// The allocator of commonware's own benchmarks.
#[global_allocator]
static ALLOCATOR: MiMalloc = MiMalloc::new(Config::DEFAULT);

const MEMBER_COUNT: usize = 100;
const FAULTY_COUNT: usize = 33;
const QUORUM: usize = MEMBER_COUNT - FAULTY_COUNT;

#[derive(Parser)]
enum Command {
    /// Updates per second, reopen time and memory of QMDB and the state tree, on one core.
    Tree(tree::Options),
    /// One run of `tree`, which needs its own process to measure memory.
    #[command(hide = true)]
    TreeRun(tree::RunOptions),
    /// CPU time to recover a threshold signature when 33 of 100 shares are invalid.
    Shares(shares::Options),
    /// CPU time to verify a request signature in a batch.
    Signatures(signatures::Options),
    /// Longest commit gap of 100 validators with 33 frozen, in simulated time.
    Consensus(consensus::Options),
}

fn main() -> anyhow::Result<()> {
    match Command::parse() {
        Command::Tree(options) => tree::compare_stores(&options),
        Command::TreeRun(options) => tree::run_store(&options),
        Command::Shares(options) => shares::compare_recovery(&options),
        Command::Signatures(options) => signatures::compare_verifiers(&options),
        Command::Consensus(options) => consensus::compare_protocols(&options),
    }
}
