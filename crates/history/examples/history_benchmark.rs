//! Measures the cost of indexing and the time of each query, on a log of random transfers.

#[path = "../tests/common/mod.rs"]
mod common;

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use clap::Parser;
use common::{TestLog, build_request, build_transfer};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use vidalia_history::{HistoryIndex, IndexSettings, read_changes};
use vidalia_storage::{DiskFileSystem, FileSystem};
use vidalia_types::{
    Height, Outcome, ReceiptId, RequestId,
    queries::{ChangeFilter, PageQuery, get_first_cursor},
};

/// A block at 30,000 transfers per second.
const BLOCK_TRANSFERS: u32 = 3_000;

#[derive(Parser)]
struct Options {
    #[arg(long, default_value_t = 80_000_000)]
    receipts: u64,
    #[arg(long, default_value_t = 2_000)]
    blocks: u32,
}

fn time_query(name: &str, mut run_query: impl FnMut(usize)) {
    let mut durations = Vec::from_iter((0..200).map(|index| {
        let started_at = Instant::now();
        run_query(index);
        started_at.elapsed()
    }));
    durations.sort();
    println!(
        "{name}: p50 {:.2?}, p99 {:.2?}",
        durations[100], durations[198]
    );
}

fn main() {
    let options = Options::parse();
    let temporary = tempfile::tempdir().unwrap();
    let directories = ["log", "index"]
        .map(|name| Arc::new(DiskFileSystem::open(temporary.path().join(name)).unwrap()));
    let mut log = TestLog::open(directories[0].clone());
    let index = HistoryIndex::open(
        log.log.get_reader(),
        directories[1].clone(),
        IndexSettings::new(u64::MAX),
    )
    .unwrap();
    let (mut rng, mut samples, mut steps) = (ChaCha8Rng::seed_from_u64(1), Vec::new(), Vec::new());
    for block in 0..options.blocks {
        let mut requests = Vec::new();
        for nonce in block * BLOCK_TRANSFERS..(block + 1) * BLOCK_TRANSFERS {
            let receipt = rng.random_range(0..options.receipts);
            let (request, id) = build_request(nonce, vec![build_transfer(receipt, 2)]);
            samples.extend(requests.is_empty().then_some((ReceiptId(receipt), id)));
            requests.push((request, Some(Outcome::Committed)));
        }
        log.append_block(&requests);
        let started_at = Instant::now();
        while !index.run_maintenance().unwrap() {}
        steps.push(started_at.elapsed());
    }
    let transfer_count = options.blocks * BLOCK_TRANSFERS;
    let names = directories[1].list_files().unwrap();
    let get_length = |name: &String| {
        directories[1]
            .open_file(name)
            .unwrap()
            .unwrap()
            .get_length()
            .unwrap()
    };
    println!(
        "{transfer_count} transfers: {:?} each, syncs included; longest step {:.2?}; {} runs of {} bytes",
        steps.iter().sum::<Duration>() / transfer_count,
        steps.iter().max().unwrap(),
        names.len(),
        names.iter().map(get_length).sum::<u64>(),
    );
    time_queries(&log, &index, &samples);
}

/// `samples` has one transfer of each block.
fn time_queries(log: &TestLog, index: &HistoryIndex, samples: &[(ReceiptId, RequestId)]) {
    let get_sample = |index: usize| samples[index * samples.len() / 200];
    time_query("result of a request", |sample| {
        assert!(
            index
                .find_request(&get_sample(sample).1)
                .unwrap()
                .result
                .is_some()
        )
    });
    let mut change_count = 0;
    time_query("changes of a receipt", |sample| {
        change_count += index
            .read_receipt_changes(get_sample(sample).0, PageQuery::default(), None)
            .unwrap()
            .changes
            .len();
    });
    println!("  {change_count} changes in 200 answers");
    time_query("1,000 changes of the feed", |sample| {
        let height = Height(1 + sample as u64 * log.height.0 / 200);
        let query = PageQuery {
            cursor: Some(get_first_cursor(height)),
            limit: Some(1_000),
        };
        assert_eq!(
            read_changes(&log.log.get_reader(), query, ChangeFilter::default(), None)
                .unwrap()
                .changes
                .len(),
            1_000
        );
    });
}
