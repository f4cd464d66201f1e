//! Times uniform updates of 32-byte records on one core, with a root after each block: first with
//! the default stored levels, then after each of two halvings of their limit.
//!
//!     cargo run --release -p vidalia-merkle --example updates -- RECORD_COUNT [RECENT_STATE_COUNT]

mod workload;

use std::{convert::Infallible, time::Instant};

use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use vidalia_merkle::RecordTree;
use workload::*;

fn main() -> Result<(), &'static str> {
    let argument = std::env::args().nth(1).and_then(|text| text.parse().ok());
    let record_count = argument
        .filter(|count| *count >= BLOCK_SIZES[1])
        .ok_or("expected a RECORD_COUNT of at least 60000")?;
    let Ok(mut tree) = RecordTree::build(record_count, record_count, CHUNK_LEVEL, |_, records| {
        records.fill(Value([1; 32]));
        Ok::<_, Infallible>(())
    });
    let state_count = std::env::args().nth(2).and_then(|text| text.parse().ok());
    tree.keep_recent_states(state_count.unwrap_or(0));
    let mut rng = ChaCha8Rng::seed_from_u64(0);
    for _ in 0..3 {
        let resident_bytes = read_resident_bytes().ok_or("cannot read VmRSS")?;
        print!("{:.2} GB resident", resident_bytes as f64 / 1e9);
        for block_size in BLOCK_SIZES {
            let blocks = generate_indexes(&mut rng, record_count, block_size);
            let start = Instant::now();
            blocks
                .iter()
                .for_each(|block| update_block(&mut tree, block));
            let rate = UPDATE_COUNT as f64 / start.elapsed().as_secs_f64();
            print!("; blocks of {block_size}: {rate:.0} updates/s");
        }
        println!();
        tree.halve_level_limit();
    }
    Ok(())
}
