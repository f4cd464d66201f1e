//! Times each step of key generation on one thread, with honest and with faulty dealers.
//!
//! `cargo run --release -p vidalia-dealing --features testing --example dealing_benchmark -- [operator_count]`

use std::{env, error::Error, time::Instant};

use rand_chacha::ChaCha20Rng;
use rand_core::SeedableRng;
use vidalia_dealing::{
    AcceptedDealing, DealingContext, DealingError, DecryptionKey,
    byzantine::{ChunkMagnitude, create_out_of_range_dealing},
    combine_dealings, create_dealing, decrypt_share, verify_dealing,
};
use vidalia_types::{Epoch, OperatorId, RegistryId, get_fault_limit, get_quorum};

const REPEAT_COUNT: usize = 3;

/// Calls `step` with each index below `run_count`, prints the durations and returns the results.
fn measure_step<T>(
    label: &str,
    run_count: usize,
    mut step: impl FnMut(usize) -> Result<T, DealingError>,
) -> Result<Vec<T>, DealingError> {
    let (mut durations, mut results) = (Vec::new(), Vec::new());
    for index in 0..run_count {
        let start = Instant::now();
        results.push(step(index)?);
        durations.push(start.elapsed());
    }
    durations.sort();
    let [minimum, median, maximum] =
        [0, run_count / 2, run_count - 1].map(|index| durations[index]);
    println!("{label:<52} min {minimum:>8.1?}  median {median:>8.1?}  max {maximum:>8.1?}");
    Ok(results)
}

fn accept_dealings(dealings: &[Vec<u8>]) -> Vec<AcceptedDealing<'_>> {
    let accept_dealing = |index: usize| AcceptedDealing {
        dealer_index: index,
        bytes: &dealings[index],
    };
    (0..dealings.len()).map(accept_dealing).collect()
}

fn main() -> Result<(), Box<dyn Error>> {
    let operator_count = env::args().nth(1).map_or(Ok(100), |text| text.parse())?;
    let (threshold, fault_limit) = (get_quorum(operator_count), get_fault_limit(operator_count));
    let rng = &mut ChaCha20Rng::seed_from_u64(0);
    let get_id = |index: usize| OperatorId(index as u16);
    let keys: Vec<_> = (0..operator_count)
        .map(|_| DecryptionKey::generate(rng))
        .collect();
    let get_recipient = |index| (get_id(index), keys[index].get_encryption_key(get_id(index)));
    let recipients: Vec<_> = (0..operator_count).map(get_recipient).collect();

    let context = &measure_step("create context", REPEAT_COUNT, |_| {
        DealingContext::new(RegistryId([0; 32]), Epoch(1), 0, threshold, &recipients)
    })?[0];
    let mut dealings = measure_step("create one dealing", threshold, |index| {
        Ok(create_dealing(context, get_id(index), None, rng))
    })?;
    measure_step("verify one dealing", threshold, |index| {
        verify_dealing(context, get_id(index), &dealings[index], None)
    })?;
    let accepted = accept_dealings(&dealings);
    measure_step("combine dealings", REPEAT_COUNT, |_| {
        combine_dealings(context, &accepted)
    })?;

    for (faulty_count, magnitude) in [
        (0, ChunkMagnitude::Provable),
        (1, ChunkMagnitude::Provable),
        (fault_limit, ChunkMagnitude::Provable),
        (fault_limit, ChunkMagnitude::SearchLimit),
    ] {
        let faulty_count = faulty_count.min(fault_limit);
        for (index, dealing) in dealings.iter_mut().enumerate().take(faulty_count) {
            *dealing =
                create_out_of_range_dealing(context, get_id(index), None, &[0], magnitude, rng);
            if magnitude == ChunkMagnitude::Provable {
                verify_dealing(context, get_id(index), dealing, None)?;
            }
        }
        let accepted = accept_dealings(&dealings);
        let sharing = combine_dealings(context, &accepted)?;
        let label = format!("decrypt share, {faulty_count} faulty dealers ({magnitude:?})");
        measure_step(&label, REPEAT_COUNT, |_| {
            decrypt_share(context, &accepted, &sharing, 0, &keys[0])
        })?;
    }
    let byte_count = dealings[0].len();
    println!("{operator_count} operators, threshold {threshold}, {byte_count} bytes per dealing");
    Ok(())
}
