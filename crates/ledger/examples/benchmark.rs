//! Times genesis, loading, execution, proofs and a snapshot on one ledger.
//!
//! The first command writes the state, so that the memory of the second excludes the generator's:
//!
//!     cargo run --release -p vidalia-ledger --example benchmark -- --directory DIR --genesis
//!     cargo run --release -p vidalia-ledger --example benchmark -- --directory DIR

#[path = "../tests/ledger/blocks.rs"]
mod blocks;

use std::{
    collections::HashMap,
    error::Error,
    path::PathBuf,
    sync::Arc,
    time::{Duration, Instant},
};

use clap::Parser;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use vidalia_devnet_state::write_test_state;
use vidalia_ledger::{Ledger, LedgerContext, LedgerReader, discard_snapshots};
use vidalia_storage::DiskFileSystem;
use vidalia_types::{limits::FORMAT_VERSION, *};

use blocks::{START_MS, build_block, build_checkpoint, build_test_genesis, encode_request};

const BLOCK_INTERVAL_MS: u64 = 100;
const QUERY_COUNT: u32 = 10_000;

#[derive(Parser)]
struct Options {
    #[arg(long)]
    directory: PathBuf,
    /// Only replaces the state in `directory`. Each run needs this first, with the same sizes.
    #[arg(long)]
    genesis: bool,
    #[arg(long, default_value_t = 1_000_000)]
    receipts: u64,
    /// As for `vidalia devnet`. A tenth of the transfers is then of old receipts.
    #[arg(long)]
    active_receipts: Option<u64>,
    #[arg(long, default_value_t = 25_000)]
    accounts: u32,
    #[arg(long, default_value_t = 470)]
    terms_bytes: u32,
    /// Transfers in each block; blocks are 100 ms apart.
    #[arg(long, default_value_t = 3_000)]
    block_size: usize,
    /// Blocks for each distribution. 700 fill the result window and all views.
    #[arg(long, default_value_t = 700)]
    blocks: usize,
    #[arg(long, default_value_t = ProtocolVersion::NEWEST.0)]
    protocol_version: u8,
}

/// Generates valid transfers without reading the ledger, which would warm its cache lines.
struct TransferGenerator {
    rng: ChaCha8Rng,
    test_state: TestState,
    keys: Vec<PublicKey>,
    versions: HashMap<u32, u32>,
}

impl TransferGenerator {
    /// A skewed receipt has a rank with probability proportional to `1 / rank`, at a scattered id.
    fn choose_receipt(&mut self, is_skewed: bool) -> u64 {
        let (first_recent, stride) = (
            self.test_state.get_first_recent_id(),
            self.test_state.get_old_stride(),
        );
        let old_count = first_recent.div_ceil(stride);
        let count = old_count + self.test_state.receipt_count - first_recent;
        let position = match is_skewed {
            true => (count as f64).powf(self.rng.random()) as u64 * 2_654_435_761 % count,
            false => self.rng.random_range(0..count),
        };
        (position.checked_sub(old_count)).map_or(position * stride, |offset| first_recent + offset)
    }

    fn generate_request(&mut self, now_ms: u64, is_skewed: bool) -> Vec<u8> {
        let id = self.choose_receipt(is_skewed);
        let next_version = self.versions.entry(id as u32).or_default();
        let version = std::mem::replace(next_version, *next_version + 1);
        let get_holder = |version| {
            AccountId(((id + 7_919 * u64::from(version)) % self.keys.len() as u64) as u32)
        };
        let receipt = VersionedReceipt {
            id: ReceiptId(id),
            version,
        };
        let body = RequestBody {
            format_version: FORMAT_VERSION,
            signer: Signer::Account(get_holder(version)),
            expires_at_ms: now_ms + 30_000,
            nonce: 0,
            operations: vec![Operation::Transfer {
                receipt,
                to: get_holder(version + 1),
            }],
        };
        encode_request(&self.keys[get_holder(version).0 as usize], &body)
    }
}

fn run_timed<T>(name: &str, run: impl FnOnce() -> T) -> T {
    let start = Instant::now();
    let value = run();
    println!("{name}: {:.2?}", start.elapsed());
    print_memory();
    value
}

fn print_memory() {
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    let memory = status.lines().find_map(|line| line.strip_prefix("VmRSS:"));
    println!("  resident: {}", memory.unwrap_or("unknown").trim());
}

fn time_query(name: &str, mut run_query: impl FnMut()) {
    let start = Instant::now();
    (0..QUERY_COUNT).for_each(|_| run_query());
    println!("{name}: {:.2?}", start.elapsed() / QUERY_COUNT);
}

/// Returns the checkpoints and the last block's request ids. The time includes `seal_periods`.
fn time_execution(
    options: &Options,
    ledger: &mut Ledger,
    generator: &mut TransferGenerator,
    is_skewed: bool,
) -> (Vec<Checkpoint>, Vec<RequestId>) {
    let (mut durations, mut checkpoints, mut request_ids) = (Vec::new(), Vec::new(), Vec::new());
    let mut seal_durations = Vec::new();
    for _ in 0..options.blocks {
        let now_ms = ledger.get_position().timestamp_ms.max(START_MS) + BLOCK_INTERVAL_MS;
        let requests: Vec<_> = (0..options.block_size)
            .map(|_| generator.generate_request(now_ms, is_skewed))
            .collect();
        let (block, batches) = build_block(ledger, now_ms, &requests, 30);
        let start = Instant::now();
        if let Some(sealed) = ledger.seal_periods(now_ms) {
            seal_durations.push(start.elapsed());
            checkpoints.push(build_checkpoint(sealed));
        }
        let record = ledger.execute_block(&block, BlockHash::default(), &batches);
        durations.push(start.elapsed());
        let outcomes = record.expect("transfers write no terms").outcomes;
        assert!(
            outcomes
                .iter()
                .all(|outcome| *outcome == Some(Outcome::Committed))
        );
        request_ids = batches
            .iter()
            .flat_map(|batch| batch.iterate_requests().map(|(id, _)| *id))
            .collect();
    }
    durations.sort();
    let block_size = options.block_size as u32;
    println!(
        "{} transfer: mean {} ns, in the median block {} ns; slowest block {:.1?}",
        if is_skewed { "skewed" } else { "uniform" },
        (durations.iter().sum::<Duration>() / options.blocks as u32 / block_size).as_nanos(),
        (durations[durations.len() / 2] / block_size).as_nanos(),
        durations[durations.len() - 1],
    );
    seal_durations.sort();
    if let Some(maximum) = seal_durations.last() {
        let median = seal_durations[seal_durations.len() / 2];
        println!("  seal_periods: median {median:.2?}, maximum {maximum:.2?}");
    }
    print_memory();
    (checkpoints, request_ids)
}

fn time_proofs(
    options: &Options,
    reader: &LedgerReader,
    checkpoints: &[Checkpoint],
    request_ids: &[RequestId],
) {
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    for (age, checkpoint) in checkpoints.iter().rev().enumerate().step_by(30).take(2) {
        time_query(&format!("receipt proof at age {age}"), || {
            let id = ReceiptId(rng.random_range(0..options.receipts));
            reader
                .prove_receipt(checkpoint, id)
                .expect("the view is recent");
        });
        time_query(&format!("account proof at age {age}"), || {
            let id = AccountId(rng.random_range(0..options.accounts));
            reader
                .prove_account(checkpoint, id)
                .expect("the view is recent");
        });
    }
    time_query("acknowledgment", || {
        let id = &request_ids[rng.random_range(0..request_ids.len())];
        assert!(
            reader
                .build_acknowledgment(id, BlsSignature::default())
                .is_some()
        );
    });
    time_query("lookup of an unknown request", || {
        assert!(
            reader
                .find_result_height(&RequestId(rng.random()))
                .is_none()
        );
    });
}

fn time_listings(options: &Options, reader: &LedgerReader) {
    let mut rng = ChaCha8Rng::seed_from_u64(2);
    time_query("20 holdings", || {
        let account = AccountId(rng.random_range(0..options.accounts));
        reader
            .list_holdings(account, ReceiptId(0), 20)
            .expect("the account exists");
    });
    time_query("100 receipts of a site, from a serial", || {
        let first =
            reader.find_issued_receipts(SiteId(0), rng.random_range(0..options.receipts), 1);
        let first = first.expect("the files are intact")[0];
        reader
            .list_site_receipts(SiteId(0), first, 100)
            .expect("site 0 exists");
    });
}

fn read_written_bytes() -> Option<u64> {
    let counters = std::fs::read_to_string("/proc/self/io").ok()?;
    let count = counters
        .lines()
        .find_map(|line| line.strip_prefix("wchar: "));
    count?.parse().ok()
}

/// Writes the snapshot of the last of `checkpoints`, and returns that.
fn time_snapshot(
    reader: &LedgerReader,
    checkpoints: &[Checkpoint],
) -> Result<Checkpoint, Box<dyn Error>> {
    let checkpoint = *checkpoints.last().ok_or("a period needs 20 blocks")?;
    let initial_bytes = read_written_bytes();
    run_timed("snapshot", || reader.write_snapshot(&checkpoint))?;
    if let Some((before, after)) = initial_bytes.zip(read_written_bytes()) {
        println!("  written: {} kB", (after - before) / 1_000);
    }
    Ok(checkpoint)
}

fn main() -> Result<(), Box<dyn Error>> {
    let options = Options::parse();
    let directory = Arc::new(DiskFileSystem::open(&options.directory)?);
    let mut genesis = build_test_genesis(options.receipts, options.accounts, options.terms_bytes)
        .with_protocol_version(ProtocolVersion(options.protocol_version));
    genesis.parameters.max_requests_per_second =
        options.block_size as u64 * 1_000 / BLOCK_INTERVAL_MS;
    genesis.parameters.receipt_capacity = genesis.parameters.receipt_capacity.max(options.receipts);
    let test_state = genesis.test_state.as_mut().ok_or("no test state")?;
    test_state.active_receipt_count = options.active_receipts;
    let test_state = *test_state;
    let context = LedgerContext {
        genesis: Arc::new(genesis),
        data: directory.clone(),
        bulk: directory,
    };
    if options.genesis {
        discard_snapshots(&context)?;
        return Ok(run_timed("genesis", || {
            write_test_state(&context, |_, _| {})
        })?);
    }
    let mut ledger = run_timed("load", || Ledger::load(&context))?
        .ok_or("no snapshot: run with --genesis first")?;
    let reader = ledger.get_reader();
    let accounts = (0..).map_while(|id| reader.get_account(AccountId(id)));
    let mut generator = TransferGenerator {
        rng: ChaCha8Rng::seed_from_u64(0),
        test_state,
        keys: accounts.map(|account| account.key).collect(),
        versions: HashMap::new(),
    };
    let (checkpoints, _) = time_execution(&options, &mut ledger, &mut generator, true);
    time_snapshot(&reader, &checkpoints)?;
    let (checkpoints, _) = time_execution(&options, &mut ledger, &mut generator, false);
    time_snapshot(&reader, &checkpoints)?;
    run_timed("holdings index, which the next transfers maintain", || {
        reader.prepare_holdings()
    });
    let (checkpoints, request_ids) = time_execution(&options, &mut ledger, &mut generator, false);
    drop(generator);
    time_listings(&options, &reader);
    time_proofs(&options, &reader, &checkpoints, &request_ids);
    let checkpoint = time_snapshot(&reader, &checkpoints)?;
    drop((reader, ledger));
    let loaded = run_timed("load with a full window", || Ledger::load(&context))?;
    assert_eq!(
        loaded.map(|ledger| ledger.get_state_root()),
        Some(checkpoint.root)
    );
    Ok(())
}
